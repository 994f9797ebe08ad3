package com.rivanne.load.warmup;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** A naive order book of one instrument, for a {@link PrivateVenue}. */
final class PrivateMarket {
  private static final Comparator<Order> PRIORITY =
      Comparator.comparingLong(Order::getSignedPrice).thenComparingLong(order -> order.sequence);

  private final int shard;
  private final LongSupplier reportSequences;
  private final BiConsumer<ExecutionReport, ExecutionReport> fillListener;
  private final Map<RequestId, Result> resultsById = new HashMap<>();
  private final Map<RequestId, Order> restingOrdersById = new HashMap<>();
  private final NavigableSet<Order> bids = new TreeSet<>(PRIORITY);
  private final NavigableSet<Order> asks = new TreeSet<>(PRIORITY);
  private long fillSequence;

  /** {@code fillListener} gets the aggressive and the passive side, without sequence and epoch. */
  PrivateMarket(
      int shard,
      LongSupplier reportSequences,
      BiConsumer<ExecutionReport, ExecutionReport> fillListener) {
    this.shard = shard;
    this.reportSequences = reportSequences;
    this.fillListener = fillListener;
  }

  void clearResults() {
    resultsById.clear();
  }

  Result submitRequest(OrderRequest request) {
    return resultsById.computeIfAbsent(
        getRequestId(request, request.getClientOrderId()), _ -> applyRequest(request));
  }

  private Result applyRequest(OrderRequest request) {
    long sequence = reportSequences.getAsLong();
    Order order = new Order(request, sequence, OrderIds.createOrderId(shard, sequence));
    if (request.getAction() != Action.NEW) {
      Order original =
          restingOrdersById.get(getRequestId(request, request.getOriginalClientOrderId()));
      if (original == null) {
        return new Result(Reason.ORDER_NOT_LIVE, OrderIds.NONE);
      }
      removeOrder(original);
      order.orderId = original.orderId;
      order.remaining -= original.terms.getQuantity() - original.remaining;
    }
    matchOrder(order);
    if (order.remaining > 0 && request.getTimeInForce() == TimeInForce.DAY) {
      restingOrdersById.put(getRequestId(request, request.getClientOrderId()), order);
      getOrders(request.getSide()).add(order);
    }
    return new Result(Reason.NONE, order.orderId);
  }

  /** Treats FOK as IOC, which the verifier cannot distinguish. */
  private void matchOrder(Order order) {
    NavigableSet<Order> opposite = getOrders(order.terms.getSide().getOpposite());
    while (order.remaining > 0 && !opposite.isEmpty() && order.crossesOrder(opposite.first())) {
      Order passive = opposite.first();
      long quantity = Math.min(order.remaining, passive.remaining);
      fillSequence++;
      fillListener.accept(
          fillOrder(order, passive.terms.getPrice(), quantity).setAggressor(true),
          fillOrder(passive, passive.terms.getPrice(), quantity));
      if (passive.remaining == 0) {
        removeOrder(passive);
      }
    }
  }

  private ExecutionReport fillOrder(Order order, long price, long quantity) {
    order.remaining -= quantity;
    ExecutionReport report = new ExecutionReport();
    report.getClientOrderId().copyFrom(order.terms.getClientOrderId());
    return report
        .setKind(ReportKind.FILL)
        .setFirm(order.terms.getFirm())
        .setInstrumentId(order.terms.getInstrumentId())
        .setOrderId(order.orderId)
        .setSide(order.terms.getSide())
        .setPrice(price)
        .setQuantity(quantity)
        .setRemainingQuantity(order.remaining)
        .setFillSequence(fillSequence);
  }

  private NavigableSet<Order> getOrders(Side side) {
    return side == Side.BUY ? bids : asks;
  }

  private void removeOrder(Order order) {
    restingOrdersById.remove(getRequestId(order.terms, order.terms.getClientOrderId()));
    getOrders(order.terms.getSide()).remove(order);
  }

  private static RequestId getRequestId(OrderRequest request, ClientOrderId id) {
    return new RequestId(request.getFirm(), id);
  }

  private record RequestId(int firm, ClientOrderId id) {}

  record Result(Reason reason, long orderId) {}

  private static final class Order {
    final OrderRequest terms;
    final long sequence;
    long orderId;
    long remaining;

    Order(OrderRequest terms, long sequence, long orderId) {
      this.terms = terms;
      this.sequence = sequence;
      this.orderId = orderId;
      this.remaining = terms.getQuantity();
    }

    long getSignedPrice() {
      return terms.getSide() == Side.BUY ? -terms.getPrice() : terms.getPrice();
    }

    boolean crossesOrder(Order passive) {
      return terms.getOrderType() == OrderType.MARKET
          || getSignedPrice() + passive.getSignedPrice() <= 0;
    }
  }
}
