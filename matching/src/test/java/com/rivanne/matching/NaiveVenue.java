package com.rivanne.matching;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The matching rules over plain lists, for requests whose terms are valid. */
final class NaiveVenue {
  // In time priority.
  private final List<Order> restingOrders = new ArrayList<>();
  private final Map<Key, Decision> decisions = new LinkedHashMap<>();
  private final Map<Integer, Long> fillCounts = new HashMap<>();
  private final List<Fill> fills = new ArrayList<>();

  record Key(int firm, int instrumentId, String clientOrderId) {}

  /** {@code content} is null for an ID that a cancel used up; {@code order} unless accepted. */
  record Decision(String content, Reason reason, Order order) {}

  /** One side of a trade. */
  record Fill(
      Key key, long sequence, Side side, long price, long quantity, long remainingQuantity) {}

  static final class Order {
    Key key;
    OrderRequest terms;
    long filledQuantity;
    OrderStatus status;

    long getRemainingQuantity() {
      return terms.getQuantity() - filledQuantity;
    }
  }

  Map<Key, Decision> getDecisions() {
    return decisions;
  }

  List<Fill> takeFills() {
    List<Fill> taken = List.copyOf(fills);
    fills.clear();
    return taken;
  }

  Reason submitRequest(OrderRequest request) {
    Key key =
        new Key(
            request.getFirm(), request.getInstrumentId(), request.getClientOrderId().toString());
    Decision decision = decisions.get(key);
    if (decision == null) {
      decision = decideRequest(key, request);
      decisions.put(key, decision);
    }
    boolean conflicting =
        decision.content() != null && !decision.content().equals(request.toString());
    return conflicting ? Reason.DUPLICATE_CLIENT_ORDER_ID : decision.reason();
  }

  private Decision decideRequest(Key key, OrderRequest request) {
    Key originalKey =
        new Key(key.firm(), key.instrumentId(), request.getOriginalClientOrderId().toString());
    Order order =
        request.getAction() == Action.NEW
            ? new Order()
            : restingOrders.stream()
                .filter(resting -> resting.key.equals(originalKey))
                .findAny()
                .orElse(null);
    Reason reason = Reason.NONE;
    if (order == null) {
      reason = decisions.containsKey(originalKey) ? Reason.ORDER_NOT_LIVE : Reason.UNKNOWN_ORDER;
      if (request.getAction() == Action.CANCEL) {
        decisions.putIfAbsent(
            originalKey, new Decision(null, Reason.CANCELLED_BEFORE_ARRIVAL, null));
      }
    } else if (request.getAction() == Action.REPLACE
        && request.getSide() != order.terms.getSide()) {
      reason = Reason.SIDE_MISMATCH;
    } else if (request.getAction() == Action.CANCEL
        || request.getQuantity() <= order.filledQuantity) {
      restingOrders.remove(order);
      order.status = OrderStatus.CANCELLED;
    } else if (request.isPostOnly() && !findCounterparties(request).isEmpty()) {
      reason = Reason.POST_ONLY_WOULD_TRADE;
    } else {
      applyTerms(order, key, request);
    }
    return new Decision(request.toString(), reason, reason == Reason.NONE ? order : null);
  }

  private void applyTerms(Order order, Key key, OrderRequest terms) {
    OrderRequest oldTerms = order.terms;
    order.key = key;
    order.terms = terms;
    if (oldTerms != null
        && terms.getPrice() == oldTerms.getPrice()
        && terms.getQuantity() <= oldTerms.getQuantity()) {
      return;
    }
    restingOrders.remove(order);
    restingOrders.add(order);
    boolean mayRest =
        terms.getOrderType() == OrderType.LIMIT && terms.getTimeInForce() == TimeInForce.DAY;
    order.status = mayRest ? OrderStatus.LIVE : OrderStatus.CANCELLED;
    List<Order> counterparties = findCounterparties(terms);
    long availableQuantity = counterparties.stream().mapToLong(Order::getRemainingQuantity).sum();
    if (terms.getTimeInForce() != TimeInForce.FOK || availableQuantity >= terms.getQuantity()) {
      counterparties.forEach(resting -> executeTrade(order, resting));
    }
    restingOrders.removeIf(resting -> resting.status != OrderStatus.LIVE);
  }

  private List<Order> findCounterparties(OrderRequest terms) {
    long sign = terms.getSide() == Side.BUY ? 1 : -1;
    long limit =
        terms.getOrderType() == OrderType.MARKET ? Long.MAX_VALUE : sign * terms.getPrice();
    return restingOrders.stream()
        .filter(resting -> resting.key.instrumentId() == terms.getInstrumentId())
        .filter(resting -> resting.terms.getSide() != terms.getSide())
        .filter(resting -> sign * resting.terms.getPrice() <= limit)
        .sorted(Comparator.comparingLong(resting -> sign * resting.terms.getPrice()))
        .toList();
  }

  private void executeTrade(Order incoming, Order resting) {
    long quantity = Math.min(incoming.getRemainingQuantity(), resting.getRemainingQuantity());
    if (quantity == 0) {
      return;
    }
    long sequence = fillCounts.merge(incoming.key.instrumentId(), 1L, Long::sum);
    long price = resting.terms.getPrice();
    for (Order order : List.of(incoming, resting)) {
      order.filledQuantity += quantity;
      long remainingQuantity = order.getRemainingQuantity();
      if (remainingQuantity == 0) {
        order.status = OrderStatus.FILLED;
      }
      fills.add(
          new Fill(order.key, sequence, order.terms.getSide(), price, quantity, remainingQuantity));
    }
  }
}
