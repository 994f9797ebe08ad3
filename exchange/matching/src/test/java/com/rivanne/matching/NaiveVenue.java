package com.rivanne.matching;

import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The matching rules over plain lists, for requests whose terms are valid. */
final class NaiveVenue {
  // In time priority.
  private final List<Order> restingOrders = new ArrayList<>();
  private final Map<Key, Decision> decisions = new LinkedHashMap<>();
  private final Map<Integer, Long> fillCounts = new HashMap<>();
  private final List<Fill> fills = new ArrayList<>();
  private final List<Cancellation> cancellations = new ArrayList<>();
  private final Map<Integer, NaiveMarket> markets = new TreeMap<>();
  private final List<ShardCommand.SetFirmControl> firmControls = new ArrayList<>();
  private final Map<Integer, PriceBand> bands = new HashMap<>();
  // The orders outside the band that the current request cancels if it is accepted.
  private final List<Order> staleOrders = new ArrayList<>();
  private final Map<Integer, Long> lastPrices = new HashMap<>();
  private long ownerId;

  record Key(int firm, int instrumentId, String clientOrderId) {}

  /** {@code content} is null for an ID that a cancel used up; {@code order} unless accepted. */
  record Decision(String content, Reason reason, Order order) {}

  /** One side of a trade. */
  record Fill(
      Key key, long sequence, Side side, long price, long quantity, long remainingQuantity) {}

  record Cancellation(Key key, CancelCause cause, long quantity) {}

  static final class Order {
    long ownerId;
    Key key;
    OrderRequest terms;
    long filledQuantity;
    OrderStatus status;
    CancelCause cancelCause = CancelCause.NONE;

    long getRemainingQuantity() {
      return terms.getQuantity() - filledQuantity;
    }
  }

  NaiveVenue() {
    TestShard.INSTRUMENTS.forEach(
        instrument -> markets.put(instrument.id(), new NaiveMarket(instrument.tickSize())));
  }

  NaiveMarket getMarket(int instrumentId) {
    return markets.get(instrumentId);
  }

  void sealEpoch() {
    markets.forEach(
        (instrumentId, market) -> {
          if (market.countSeal()) {
            endAuction(instrumentId);
          }
        });
  }

  Map<Key, Decision> getDecisions() {
    return decisions;
  }

  List<Fill> takeFills() {
    List<Fill> taken = List.copyOf(fills);
    fills.clear();
    return taken;
  }

  List<Cancellation> takeCancellations() {
    List<Cancellation> taken = List.copyOf(cancellations);
    cancellations.clear();
    return taken;
  }

  /** Sets the cancel-on-disconnect session of later requests; 0 for none. */
  void setSession(long sessionId, int gracePeriodMs) {
    ownerId = sessionId == 0 ? 0 : SessionTable.computeOwnerId(sessionId, gracePeriodMs);
  }

  void applyCommand(ShardCommand command) {
    switch (command) {
      case ShardCommand.SetHalted(var ids, boolean halted) ->
          selectMarkets(ids).forEach(market -> market.setHalted(halted));
      case AuctionCommand auctionCommand -> applyAuctionCommand(auctionCommand);
      case ShardCommand.SetFirmControl control -> {
        firmControls.addFirst(control);
        cancelOrders(
            order -> getControl(order.terms, FirmControl.BLOCKED) != 0, CancelCause.FIRM_BLOCKED);
      }
      case ShardCommand.SetBand(var ids, var band) ->
          ids.forEach(
              id ->
                  bands.put(
                      id,
                      band != null && band.referencePrice() == Prices.NONE
                          ? band.withReferencePrice(lastPrices.getOrDefault(id, Prices.NONE))
                          : band));
      case ShardCommand.ExpireSessions(var ids) ->
          cancelOrders(order -> ids.contains(order.ownerId), CancelCause.DISCONNECT);
      default -> throw new IllegalArgumentException("the model lacks " + command);
    }
  }

  private void applyAuctionCommand(AuctionCommand command) {
    switch (command) {
      case AuctionCommand.StartAuctions(var ids, AuctionType type, long referencePrice) -> {
        for (NaiveMarket market : selectMarkets(ids)) {
          market.setReferences(referencePrice);
          market.startAuction(type);
        }
        cancelOrders(
            order -> !getMarket(order.key.instrumentId()).acceptsTimeInForce(order.terms),
            CancelCause.UNFILLED);
      }
      case AuctionCommand.EndAuctions(var auctions) -> {
        for (AuctionId auction : auctions) {
          NaiveMarket market = getMarket(auction.instrumentId());
          if (market.auction != null && market.auctionNumber == auction.number()) {
            market.extensible = false;
            market.remainingSealCount = 1;
            if (!market.halted) {
              endAuction(auction.instrumentId());
            }
          }
        }
      }
      case AuctionCommand.SetRanges(var ids, var ranges, long referencePrice) -> {
        for (NaiveMarket market : selectMarkets(ids)) {
          market.setReferences(referencePrice);
          market.ranges = ranges;
        }
      }
      case AuctionCommand.SetClosed(var ids, boolean closed) ->
          selectMarkets(ids).forEach(market -> market.closed = closed && market.auction == null);
      default -> throw new IllegalArgumentException("the model lacks " + command);
    }
  }

  private List<NaiveMarket> selectMarkets(List<Integer> instrumentIds) {
    return instrumentIds.stream().filter(markets::containsKey).map(markets::get).toList();
  }

  private void endAuction(int instrumentId) {
    NaiveMarket market = getMarket(instrumentId);
    List<NaiveAuction.Interest> interests =
        restingOrders.stream()
            .filter(order -> order.key.instrumentId() == instrumentId)
            .map(
                order ->
                    new NaiveAuction.Interest(
                        order.terms.getSide(),
                        order.terms.getPrice(),
                        order.getRemainingQuantity()))
            .toList();
    long price = NaiveAuction.findPrice(interests, market.referencePrice, market.tickSize);
    if (market.needsExtension(price)) {
      market.startTimer(false);
      return;
    }
    if (price != Prices.NONE) {
      for (long volume = NaiveAuction.computeVolume(interests, price); volume > 0; ) {
        volume -=
            executeTrade(
                findFirstOrder(instrumentId, Side.BUY),
                findFirstOrder(instrumentId, Side.SELL),
                price);
        restingOrders.removeIf(order -> order.status != OrderStatus.LIVE);
      }
      market.setReferences(price);
      bands.computeIfPresent(instrumentId, (_, band) -> band.withReferencePrice(price));
    }
    cancelOrders(
        order -> order.key.instrumentId() == instrumentId && !isDayLimit(order.terms),
        CancelCause.UNFILLED);
    market.closed = market.auction == AuctionType.CLOSING;
    market.auction = null;
    market.remainingSealCount = 0;
  }

  private Order findFirstOrder(int instrumentId, Side side) {
    long sign = side == Side.BUY ? -1 : 1;
    return restingOrders.stream()
        .filter(order -> order.key.instrumentId() == instrumentId && order.terms.getSide() == side)
        .min(
            Comparator.comparingLong(
                order ->
                    order.terms.getPrice() == Prices.NONE
                        ? Long.MIN_VALUE
                        : sign * order.terms.getPrice()))
        .orElseThrow();
  }

  private static boolean isDayLimit(OrderRequest terms) {
    return terms.getOrderType() == OrderType.LIMIT && terms.getTimeInForce() == TimeInForce.DAY;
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
        decision.content() != null && !decision.content().equals(formatContent(request));
    return conflicting ? Reason.DUPLICATE_CLIENT_ORDER_ID : decision.reason();
  }

  /** Flows expect only one order ID, which no order has, so that cannot make a conflict. */
  private static String formatContent(OrderRequest request) {
    return new OrderRequest()
        .copyFrom(request)
        .setTransactTimeUs(0)
        .setResolveOnly(false)
        .setExpectedOrderId(0)
        .toString();
  }

  private Decision decideRequest(Key key, OrderRequest request) {
    if (request.isResolveOnly()) {
      return new Decision(null, Reason.CANCELLED_BEFORE_ARRIVAL, null);
    }
    if (request.getAction() == Action.MASS_CANCEL) {
      cancelOrders(order -> isCovered(order, request), CancelCause.MASS_CANCEL);
      return new Decision(formatContent(request), Reason.NONE, null);
    }
    Reason violation = request.getAction() == Action.CANCEL ? Reason.NONE : checkControls(request);
    if (violation != Reason.NONE) {
      staleOrders.clear();
      return new Decision(formatContent(request), violation, null);
    }
    if (request.getAction() == Action.CANCEL
        && request.getOriginalClientOrderId().equals(request.getClientOrderId())) {
      return new Decision(null, Reason.CANCELLED_BEFORE_ARRIVAL, null);
    }
    Key originalKey = getOriginalKey(request);
    Order order = request.getAction() == Action.NEW ? new Order() : findOriginalOrder(request);
    Reason reason = Reason.NONE;
    if (order == null) {
      reason = decisions.containsKey(originalKey) ? Reason.ORDER_NOT_LIVE : Reason.UNKNOWN_ORDER;
      if (request.getAction() == Action.CANCEL && request.getExpectedOrderId() == 0) {
        decisions.putIfAbsent(
            originalKey, new Decision(null, Reason.CANCELLED_BEFORE_ARRIVAL, null));
      }
    } else if (request.getExpectedOrderId() != 0) {
      reason = Reason.ORDER_ID_MISMATCH;
    } else if (request.getAction() == Action.REPLACE
        && request.getSide() != order.terms.getSide()) {
      reason = Reason.SIDE_MISMATCH;
    } else if (request.getAction() == Action.CANCEL) {
      cancelOrder(order, CancelCause.REQUESTED);
    } else if (request.getQuantity() <= order.filledQuantity) {
      cancelStaleOrders();
      order.terms = request;
      restingOrders.remove(order);
      order.status = OrderStatus.CANCELLED;
    } else if (request.isPostOnly() && !findCounterparties(request).isEmpty()) {
      reason = Reason.POST_ONLY_WOULD_TRADE;
    } else {
      cancelStaleOrders();
      applyTerms(order, key, request);
    }
    staleOrders.clear();
    return new Decision(formatContent(request), reason, reason == Reason.NONE ? order : null);
  }

  private void cancelStaleOrders() {
    staleOrders.forEach(resting -> cancelOrder(resting, CancelCause.PRICE_BAND));
  }

  private static boolean isCovered(Order order, OrderRequest massCancel) {
    int scope = massCancel.getInstrumentId();
    return order.key.firm() == massCancel.getFirm()
        && (scope == order.key.instrumentId() || scope == TestShard.ALL_INSTRUMENTS)
        && massCancel.getCancelSide() != order.terms.getSide().getOpposite();
  }

  private Reason checkControls(OrderRequest request) {
    long maxQuantity = getControl(request, FirmControl.MAX_ORDER_QUANTITY);
    long maxValue = getControl(request, FirmControl.MAX_ORDER_VALUE);
    if (getControl(request, FirmControl.BLOCKED) != 0) {
      return Reason.FIRM_BLOCKED;
    }
    NaiveMarket market = getMarket(request.getInstrumentId());
    Order replaced = request.getAction() == Action.REPLACE ? findOriginalOrder(request) : null;
    if (market.checkPhase(request) != Reason.NONE && !isReduction(request)) {
      return market.checkPhase(request);
    } else if (replaced != null && !isDayLimit(replaced.terms)) {
      return Reason.NOT_ALLOWED_IN_PHASE;
    }
    PriceBand band = market.auction == null ? bands.get(request.getInstrumentId()) : null;
    boolean pricedThrough =
        request.getOrderType() == OrderType.LIMIT && isPricedThrough(request, band);
    if (!pricedThrough) {
      staleOrders.addAll(
          findCounterparties(request).stream()
              .filter(resting -> isPricedThrough(resting.terms, band))
              .toList());
    }
    if (maxQuantity != 0 && request.getQuantity() > maxQuantity) {
      return Reason.FIRM_QUANTITY_LIMIT;
    }
    long price = findValuationPrice(request);
    if (maxValue != 0 && price == Prices.NONE && market.auction != null) {
      return Reason.NO_REFERENCE_PRICE;
    }
    if (maxValue != 0 && price * request.getQuantity() > maxValue) {
      return Reason.FIRM_VALUE_LIMIT;
    }
    return pricedThrough && !isReduction(request) ? Reason.PRICE_BAND : Reason.NONE;
  }

  private long findValuationPrice(OrderRequest request) {
    NaiveMarket market = getMarket(request.getInstrumentId());
    boolean isLimit = request.getOrderType() == OrderType.LIMIT;
    if (isLimit && request.getSide() == Side.BUY) {
      return request.getPrice();
    }
    Order replaced = request.getAction() == Action.REPLACE ? findOriginalOrder(request) : null;
    if (market.auction != null) {
      long price =
          market.referencePrice == Prices.NONE && isLimit
              ? restingOrders.stream()
                  .filter(order -> order.key.instrumentId() == request.getInstrumentId())
                  .filter(order -> order.terms.getSide() == Side.BUY)
                  .mapToLong(order -> order.terms.getPrice())
                  .max()
                  .orElse(Prices.NONE)
              : market.referencePrice;
      boolean keepsPrice =
          replaced != null && request.getQuantity() <= replaced.terms.getQuantity();
      return Math.max(
          request.getPrice(), keepsPrice ? Math.min(price, replaced.terms.getPrice()) : price);
    }
    // A band limits the fills of a market order, but rejects a limit order whole.
    List<Order> crossed = isLimit ? findCounterparties(request) : findCounterpartiesInBand(request);
    List<Order> inRanges = selectInRanges(crossed);
    boolean mayJoinAuction =
        request.getTimeInForce() == TimeInForce.DAY
            && inRanges.size() < crossed.size()
            && !selectTradingOrders(
                    new OrderRequest()
                        .copyFrom(request)
                        .setSelfTradePrevention(SelfTradePrevention.NONE),
                    crossed)
                .isEmpty();
    long price = request.getPrice();
    if (mayJoinAuction && selectTradingOrders(request, inRanges).isEmpty()) {
      price = Math.max(price, market.referencePrice);
    }
    for (Order resting : selectTradingOrders(request, mayJoinAuction ? crossed : inRanges)) {
      price = Math.max(price, resting.terms.getPrice());
    }
    return price;
  }

  private List<Order> selectInRanges(List<Order> crossed) {
    return crossed.stream()
        .takeWhile(
            resting -> getMarket(resting.key.instrumentId()).isInRanges(resting.terms.getPrice()))
        .toList();
  }

  private boolean isReduction(OrderRequest request) {
    Order order = request.getAction() == Action.REPLACE ? findOriginalOrder(request) : null;
    return order != null
        && isDayLimit(order.terms)
        && request.getSide() == order.terms.getSide()
        && request.getPrice() == order.terms.getPrice()
        && request.getQuantity() <= order.terms.getQuantity();
  }

  /** Returns those of {@code crossed} with which {@code request} would trade. */
  private List<Order> selectTradingOrders(OrderRequest request, List<Order> crossed) {
    long unfilledQuantity = request.getQuantity();
    if (request.getAction() == Action.REPLACE) {
      Order original = findOriginalOrder(request);
      boolean replaceable = original != null && original.terms.getSide() == request.getSide();
      unfilledQuantity = replaceable ? unfilledQuantity - original.filledQuantity : 0;
    }
    List<Order> tradingOrders = new ArrayList<>();
    for (Order resting : removeSelfTrades(request, crossed).toList()) {
      if (unfilledQuantity > 0) {
        tradingOrders.add(resting);
      }
      unfilledQuantity -= resting.getRemainingQuantity();
    }
    return request.isPostOnly() || isKilled(request, tradingOrders.stream())
        ? List.of()
        : tradingOrders;
  }

  private static Stream<Order> removeSelfTrades(OrderRequest terms, List<Order> crossed) {
    Predicate<Order> isOfOtherFirm = resting -> resting.key.firm() != terms.getFirm();
    return switch (terms.getSelfTradePrevention()) {
      case NONE -> crossed.stream();
      case CANCEL_RESTING -> crossed.stream().filter(isOfOtherFirm);
      case CANCEL_INCOMING, CANCEL_BOTH -> crossed.stream().takeWhile(isOfOtherFirm);
    };
  }

  private static Key getOriginalKey(OrderRequest request) {
    return new Key(
        request.getFirm(),
        request.getInstrumentId(),
        request.getOriginalClientOrderId().toString());
  }

  private Order findOriginalOrder(OrderRequest request) {
    Key originalKey = getOriginalKey(request);
    return restingOrders.stream()
        .filter(resting -> resting.key.equals(originalKey))
        .findAny()
        .orElse(null);
  }

  private static boolean isOutside(long price, PriceBand band) {
    return band != null
        && band.referencePrice() != Prices.NONE
        && Math.abs(price - band.referencePrice()) * 10_000
            > band.referencePrice() * band.basisPoints();
  }

  private static boolean isPricedThrough(OrderRequest terms, PriceBand band) {
    return isOutside(terms.getPrice(), band)
        && (terms.getPrice() > band.referencePrice()) == (terms.getSide() == Side.BUY);
  }

  private List<Order> findCounterpartiesInBand(OrderRequest terms) {
    return findCounterparties(terms).stream()
        .takeWhile(
            resting -> !isOutside(resting.terms.getPrice(), bands.get(terms.getInstrumentId())))
        .toList();
  }

  private void moveBand(Order incoming) {
    int instrumentId = incoming.key.instrumentId();
    PriceBand band = bands.get(instrumentId);
    if (band != null && band.followsTrades()) {
      PriceBand moved = band.withReferencePrice(lastPrices.get(instrumentId));
      boolean restsAtLimit =
          incoming.status == OrderStatus.LIVE && incoming.terms.getOrderType() == OrderType.LIMIT;
      if (!restsAtLimit || !isPricedThrough(incoming.terms, moved)) {
        bands.put(instrumentId, moved);
      }
    }
  }

  private long getControl(OrderRequest request, FirmControl control) {
    return firmControls.stream()
        .filter(set -> set.control() == control && set.firms().contains(request.getFirm()))
        .mapToLong(ShardCommand.SetFirmControl::value)
        .findFirst()
        .orElse(0);
  }

  private void cancelOrders(Predicate<Order> filter, CancelCause cause) {
    restingOrders.stream().filter(filter).toList().forEach(order -> cancelOrder(order, cause));
  }

  private void cancelOrder(Order order, CancelCause cause) {
    order.cancelCause = cause;
    restingOrders.remove(order);
    order.status = OrderStatus.CANCELLED;
    cancellations.add(new Cancellation(order.key, cause, order.getRemainingQuantity()));
  }

  private void applyTerms(Order order, Key key, OrderRequest terms) {
    order.ownerId = ownerId;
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
    NaiveMarket market = getMarket(key.instrumentId());
    order.status = OrderStatus.LIVE;
    SelfTradePrevention mode = terms.getSelfTradePrevention();
    Predicate<Order> mayTrade =
        resting -> mode == SelfTradePrevention.NONE || resting.key.firm() != key.firm();
    List<Order> crossed = findCounterparties(terms);
    List<Order> inBand = findCounterpartiesInBand(terms);
    List<Order> counterparties = selectInRanges(inBand);
    long earlierFilledQuantity = order.filledQuantity;
    if (isKilled(terms, crossed.stream())) {
      cancelOrder(order, CancelCause.UNFILLED);
    } else if (isKilled(terms, inBand.stream())) {
      cancelOrder(order, CancelCause.PRICE_BAND);
    } else if (isKilled(terms, counterparties.stream())) {
      cancelOrder(order, CancelCause.UNFILLED);
    } else if (isKilled(terms, removeSelfTrades(terms, counterparties))) {
      cancelOrder(order, CancelCause.SELF_TRADE);
    }
    for (Order resting : counterparties) {
      if (order.status != OrderStatus.LIVE) {
        break;
      } else if (mayTrade.test(resting)) {
        executeTrade(order, resting, resting.terms.getPrice());
        continue;
      }
      if (mode != SelfTradePrevention.CANCEL_INCOMING) {
        cancelOrder(resting, CancelCause.SELF_TRADE);
      }
      if (mode != SelfTradePrevention.CANCEL_RESTING) {
        cancelOrder(order, CancelCause.SELF_TRADE);
      }
    }
    if (order.status == OrderStatus.LIVE && !inBand.equals(counterparties)) {
      market.startAuction(AuctionType.VOLATILITY);
      market.startTimer(true);
    }
    boolean mayRest = market.auction == null ? isDayLimit(terms) : market.acceptsTimeInForce(terms);
    if (order.status == OrderStatus.LIVE && !mayRest) {
      cancelOrder(
          order,
          crossed.equals(inBand) || market.auction != null
              ? CancelCause.UNFILLED
              : CancelCause.PRICE_BAND);
    }
    if (order.filledQuantity > earlierFilledQuantity) {
      moveBand(order);
    }
    restingOrders.removeIf(resting -> resting.status != OrderStatus.LIVE);
  }

  private static boolean isKilled(OrderRequest terms, Stream<Order> available) {
    return terms.getTimeInForce() == TimeInForce.FOK
        && available.mapToLong(Order::getRemainingQuantity).sum() < terms.getQuantity();
  }

  private List<Order> findCounterparties(OrderRequest terms) {
    if (getMarket(terms.getInstrumentId()).auction != null) {
      return List.of();
    }
    long sign = terms.getSide() == Side.BUY ? 1 : -1;
    long limit =
        terms.getOrderType() == OrderType.MARKET ? Long.MAX_VALUE : sign * terms.getPrice();
    return restingOrders.stream()
        .filter(resting -> resting.key.instrumentId() == terms.getInstrumentId())
        .filter(resting -> resting.terms.getSide() != terms.getSide())
        .filter(resting -> sign * resting.terms.getPrice() <= limit)
        .filter(resting -> !staleOrders.contains(resting))
        .sorted(Comparator.comparingLong(resting -> sign * resting.terms.getPrice()))
        .toList();
  }

  /** Returns the quantity. */
  private long executeTrade(Order incoming, Order resting, long price) {
    long quantity = Math.min(incoming.getRemainingQuantity(), resting.getRemainingQuantity());
    long sequence = fillCounts.merge(incoming.key.instrumentId(), 1L, Long::sum);
    getMarket(incoming.key.instrumentId()).referencePrice = price;
    lastPrices.put(incoming.key.instrumentId(), price);
    for (Order order : List.of(incoming, resting)) {
      order.filledQuantity += quantity;
      long remainingQuantity = order.getRemainingQuantity();
      if (remainingQuantity == 0) {
        order.status = OrderStatus.FILLED;
      }
      fills.add(
          new Fill(order.key, sequence, order.terms.getSide(), price, quantity, remainingQuantity));
    }
    return quantity;
  }
}
