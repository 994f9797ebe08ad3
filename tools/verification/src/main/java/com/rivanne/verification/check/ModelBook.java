package com.rivanne.verification.check;

import com.rivanne.client.Report;
import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.verification.check.ModelOrder.Liquidity;
import com.rivanne.verification.event.Restriction;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A naive order book for one instrument, written from docs/firms/matching.md and
 * docs/firms/auctions.md.
 */
final class ModelBook {
  // Each in priority order.
  private final List<ModelOrder> bids = new ArrayList<>();
  private final List<ModelOrder> asks = new ArrayList<>();
  private final Map<RequestKey, ModelOrder> ordersByKey = new HashMap<>();
  private final Map<Long, ModelOrder> ordersById = new HashMap<>();
  private long nextFillSequence;
  // The phase and the band of the request that is being applied.
  private boolean collecting;
  private @Nullable Restriction band;

  ModelBook(long firstFillSequence) {
    nextFillSequence = firstFillSequence;
  }

  /**
   * Returns the order that the accepted request with {@code key} created, replaced or cancelled.
   */
  @Nullable ModelOrder findOrder(RequestKey key) {
    return ordersByKey.get(key);
  }

  @Nullable ModelOrder findOrder(long orderId) {
    return ordersById.get(orderId);
  }

  boolean hasRestingOrder(Predicate<Request> scope) {
    return Stream.concat(bids.stream(), asks.stream()).anyMatch(order -> scope.test(order.terms));
  }

  Report cancelOrder(ModelOrder order, long epoch, CancelCause cause) {
    getQueue(order.terms.side()).remove(order);
    return order.cancelRemainder(epoch, cause);
  }

  boolean wouldTrade(Request request) {
    return streamCrossedOrders(request).findFirst().isPresent();
  }

  /** Returns a limit sell's quantity times the price of its first fill, or 0 for any other case. */
  long computeLimitSellValue(Request terms) {
    if (terms.price() == null || terms.side() != Side.SELL || terms.postOnly()) {
      return 0;
    }
    if (terms.action() == Action.REPLACE) {
      ModelOrder original = findOrder(RequestKey.ofOriginal(terms));
      if (original == null || terms.quantity() <= original.filledQuantity) {
        return 0;
      }
    }
    List<ModelOrder> reachable = selectReachable(terms, streamCrossedOrders(terms)).toList();
    return reachable.isEmpty() || isKilled(terms, reachable.stream())
        ? 0
        : Prices.toUnits(reachable.getFirst().getPrice()) * terms.quantity();
  }

  /** Returns whether a limit order reaches a resting order that the band should have cancelled. */
  boolean tradesOutsideBand(Request request, Restriction restriction) {
    return request.price() != null
        && streamCrossedOrders(request)
            .anyMatch(resting -> restriction.compareToBand(resting.getPrice()) != 0);
  }

  /** Returns whether a replace keeps a day limit order's price and does not raise its quantity. */
  boolean isReduction(Request request) {
    ModelOrder order =
        request.action() == Action.REPLACE ? findOrder(RequestKey.ofOriginal(request)) : null;
    return order != null
        && order.getOpenQuantity() > 0
        && order.terms.clientOrderId().equals(request.originalClientOrderId())
        && !order.isAuctionOnly()
        && order.terms.side() == request.side()
        && order.getPrice().compareTo(request.price()) == 0
        && request.quantity() <= order.terms.quantity();
  }

  boolean isBestOrder(ModelOrder order) {
    return getQueue(order.terms.side()).indexOf(order) == 0;
  }

  /** Returns whether the book is crossed or has an order that can rest only in an auction. */
  boolean needsUncross() {
    return Stream.concat(bids.stream(), asks.stream()).anyMatch(ModelOrder::isAuctionOnly)
        || (!bids.isEmpty() && wouldTrade(bids.getFirst().terms));
  }

  /** Ends an auction, and returns its reports. */
  List<Report> uncrossOrders(long referencePrice, long epoch) {
    ExpectedAuction auction = new ExpectedAuction();
    Stream.concat(bids.stream(), asks.stream())
        .forEach(
            order ->
                auction.addOrder(
                    order.terms.side(), Prices.toUnits(order.getPrice()), order.getOpenQuantity()));
    ExpectedAuction.PriceInterval interval = auction.findPriceInterval();
    long price = interval == null ? Prices.NONE : interval.findNearestPrice(referencePrice);
    List<Report> reports = new ArrayList<>();
    for (long volume = interval == null ? 0 : auction.computeVolume(price);
        volume > 0;
        nextFillSequence++) {
      long quantity =
          Math.min(bids.getFirst().getOpenQuantity(), asks.getFirst().getOpenQuantity());
      for (List<ModelOrder> queue : List.of(bids, asks)) {
        reports.add(
            queue
                .getFirst()
                .applyFill(
                    epoch, Prices.toDecimal(price), quantity, nextFillSequence, Liquidity.AUCTION));
        queue.removeIf(order -> order.getOpenQuantity() == 0);
      }
      volume -= quantity;
    }
    for (ModelOrder order :
        Stream.concat(bids.stream(), asks.stream()).filter(ModelOrder::isAuctionOnly).toList()) {
      reports.add(cancelOrder(order, epoch, CancelCause.UNFILLED));
    }
    return reports;
  }

  /** Returns whether a fill-or-kill order could be filled if no band were in force. */
  boolean canFillWithoutBand(Request terms) {
    return terms.timeInForce() == TimeInForce.FOK
        && !isKilled(terms, selectReachable(terms, streamCrossedOrders(terms)));
  }

  /** Applies a request that no rule rejects, and returns its reports. */
  List<Report> applyRequest(
      Request request,
      long newOrderId,
      long epoch,
      @Nullable Restriction bandInForce,
      boolean inAuction) {
    collecting = inAuction;
    band = bandInForce;
    ModelOrder order =
        request.action() == Action.NEW
            ? new ModelOrder(newOrderId, request)
            : Objects.requireNonNull(findOrder(RequestKey.ofOriginal(request)));

    ordersByKey.put(RequestKey.of(request), order);
    ordersById.put(order.orderId, order);
    if (request.action() == Action.NEW) {
      return enterOrder(order, ReportKind.ACCEPTED, epoch);
    }
    List<ModelOrder> queue = getQueue(order.terms.side());
    if (request.action() == Action.CANCEL) {
      return List.of(cancelOrder(order, epoch, CancelCause.REQUESTED));
    }
    boolean keepsPriority =
        order.getPrice().compareTo(request.price()) == 0
            && request.quantity() <= order.terms.quantity();
    order.terms = request;
    if (request.quantity() <= order.filledQuantity) {
      order.status = OrderStatus.CANCELLED;
    } else if (keepsPriority) {
      return List.of(order.reportTerms(ReportKind.REPLACED, epoch));
    }
    queue.remove(order);
    return enterOrder(order, ReportKind.REPLACED, epoch);
  }

  private List<Report> enterOrder(ModelOrder order, ReportKind kind, long epoch) {
    Request terms = order.terms;
    List<Report> reports = new ArrayList<>(List.of(order.reportTerms(kind, epoch)));
    if (collecting) {
      if (order.getOpenQuantity() > 0) {
        insertOrder(order);
      }
      return reports;
    }
    SelfTradePrevention mode = terms.selfTradePrevention();
    if (isKilled(terms, streamCrossedOrders(terms))) {
      reports.add(order.cancelRemainder(epoch, CancelCause.UNFILLED));
    } else if (isKilled(terms, streamTradableOrders(terms))) {
      reports.add(order.cancelRemainder(epoch, CancelCause.PRICE_BAND));
    } else if (isKilled(terms, selectReachable(terms, streamTradableOrders(terms)))) {
      reports.add(order.cancelRemainder(epoch, CancelCause.SELF_TRADE));
    }
    List<ModelOrder> oppositeQueue = getQueue(terms.side().getOpposite());
    int cancelledCount = 0;
    while (order.getOpenQuantity() > 0 && streamTradableOrders(terms).findAny().isPresent()) {
      ModelOrder resting = oppositeQueue.getFirst();
      if (!mayTrade(terms, resting)) {
        if (mode != SelfTradePrevention.CANCEL_INCOMING) {
          reports.add(cancelledCount++, cancelOrder(resting, epoch, CancelCause.SELF_TRADE));
        }
        if (mode != SelfTradePrevention.CANCEL_RESTING) {
          reports.add(order.cancelRemainder(epoch, CancelCause.SELF_TRADE));
        }
        continue;
      }
      long quantity = Math.min(order.getOpenQuantity(), resting.getOpenQuantity());
      reports.add(
          resting.applyFill(epoch, resting.getPrice(), quantity, nextFillSequence, Liquidity.NONE));
      reports.add(
          order.applyFill(
              epoch, resting.getPrice(), quantity, nextFillSequence, Liquidity.AGGRESSOR));
      nextFillSequence++;
      if (resting.getOpenQuantity() == 0) {
        oppositeQueue.removeFirst();
      }
    }
    if (order.getOpenQuantity() > 0) {
      if (terms.type() == OrderType.LIMIT && terms.timeInForce() == TimeInForce.DAY) {
        insertOrder(order);
      } else {
        reports.add(
            order.cancelRemainder(
                epoch, wouldTrade(terms) ? CancelCause.PRICE_BAND : CancelCause.UNFILLED));
      }
    }
    return reports;
  }

  private static boolean mayTrade(Request terms, ModelOrder resting) {
    return terms.selfTradePrevention() == SelfTradePrevention.NONE
        || resting.terms.firm() != terms.firm();
  }

  private static Stream<ModelOrder> selectReachable(Request terms, Stream<ModelOrder> orders) {
    return terms.selfTradePrevention() == SelfTradePrevention.CANCEL_RESTING
        ? orders.filter(resting -> mayTrade(terms, resting))
        : orders.takeWhile(resting -> mayTrade(terms, resting));
  }

  private Stream<ModelOrder> streamTradableOrders(Request terms) {
    return streamCrossedOrders(terms)
        .takeWhile(resting -> band == null || band.compareToBand(resting.getPrice()) == 0);
  }

  private static boolean isKilled(Request terms, Stream<ModelOrder> available) {
    return terms.timeInForce() == TimeInForce.FOK
        && available.mapToLong(ModelOrder::getOpenQuantity).sum() < terms.quantity();
  }

  private void insertOrder(ModelOrder order) {
    List<ModelOrder> queue = getQueue(order.terms.side());
    long index =
        queue.stream()
            .takeWhile(
                other ->
                    other.terms.price() == null
                        || (order.terms.price() != null && isAtOrBetter(other, order.getPrice())))
            .count();
    queue.add((int) index, order);
  }

  private Stream<ModelOrder> streamCrossedOrders(Request request) {
    BigDecimal limit = request.price();
    return getQueue(request.side().getOpposite()).stream()
        .takeWhile(resting -> limit == null || isAtOrBetter(resting, limit));
  }

  private static boolean isAtOrBetter(ModelOrder resting, BigDecimal price) {
    int comparison = resting.getPrice().compareTo(price);
    return resting.terms.side() == Side.BUY ? comparison >= 0 : comparison <= 0;
  }

  private List<ModelOrder> getQueue(Side side) {
    return side == Side.BUY ? bids : asks;
  }
}
