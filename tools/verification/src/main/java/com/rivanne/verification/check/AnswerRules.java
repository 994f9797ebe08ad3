package com.rivanne.verification.check;

import com.rivanne.client.OrderQuery;
import com.rivanne.client.OrderState;
import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.verification.event.Event;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Says whether an answer is permitted in the current state of a book. Where several reasons for a
 * rejection apply, each is permitted.
 *
 * <p>A rejection uses up IDs but has no report, so its position among the accepted requests is not
 * known. It counts as possible from its send, and as certain from the first result or query that
 * shows the ID as used.
 */
final class AnswerRules {
  private final Instrument instrument;
  private final ModelBook book;
  private final ControlTimeline controls;
  private final Map<RequestKey, List<KeyUse>> usesByKey = new HashMap<>();
  private final Map<RequestKey, Long> firstObservationsNs = new HashMap<>();

  /** The rejection of {@code source} used a key, for which a query then gives {@code reason}. */
  private record KeyUse(RequestHistory source, Reason reason) {}

  AnswerRules(
      Instrument instrument,
      ModelBook book,
      ControlTimeline controls,
      List<RequestHistory> requests) {
    this.controls = controls;
    this.instrument = instrument;
    this.book = book;
    for (RequestHistory history : requests) {
      Request request = history.getRequest();
      Reason reason = history.getDecision().reason();
      long decidedNs = history.getDecision().timeNs();
      if (!history.isAccepted()) {
        firstObservationsNs.merge(RequestKey.of(request), decidedNs, Math::min);
      }
      if (history.isKeyOwner() && !history.isAccepted()) {
        addUse(RequestKey.of(request), new KeyUse(history, reason));
      }
      if (request.action() == Action.CANCEL && reason == Reason.UNKNOWN_ORDER) {
        addUse(
            RequestKey.ofOriginal(request), new KeyUse(history, Reason.CANCELLED_BEFORE_ARRIVAL));
        firstObservationsNs.merge(RequestKey.ofOriginal(request), decidedNs, Math::min);
      }
    }
  }

  /** Notes a rejection that {@code queried} found. Call it for all queries before any check. */
  void addObservation(Event.Queried queried) {
    OrderQuery query = queried.query();
    if (query.clientOrderId() != null
        && selectMatches(queried).stream()
            .anyMatch(match -> match.status() == OrderStatus.REJECTED)) {
      RequestKey key = new RequestKey(query.firm(), instrument.symbol(), query.clientOrderId());
      firstObservationsNs.merge(key, queried.timeNs(), Math::min);
    }
  }

  boolean permitsDecision(RequestHistory history) {
    RequestKey key = RequestKey.of(history.getRequest());
    Reason reason = history.getDecision().reason();
    long endNs = history.getDecision().timeNs();
    if (reason == Reason.CANCELLED_BEFORE_ARRIVAL) {
      return book.findOrder(key) == null && streamPossibleUses(key, endNs).anyMatch(reason::equals);
    }
    if (reason == Reason.DUPLICATE_CLIENT_ORDER_ID) {
      return book.findOrder(key) != null
          || streamPossibleUses(key, endNs).anyMatch(use -> use != Reason.CANCELLED_BEFORE_ARRIVAL);
    }
    // Whichever came first, a key's owner excludes any other use of the key.
    if (book.findOrder(key) != null || isUsedByOther(key, history)) {
      return false;
    }
    Set<Reason> reasons = findRejections(history);
    boolean isReduction = book.isReduction(history.getRequest());
    if (reason == Reason.PRICE_BAND) {
      return !isReduction
          && controls.findBands(history, false).stream()
              .anyMatch(band -> band.forbidsRequest(history.getRequest()));
    }
    if (!isReduction && violatesPhase(history, /* certainly= */ history.isAccepted())) {
      reasons.add(Reason.NOT_ALLOWED_IN_PHASE);
    }
    long sellValue =
        Math.max(
            book.computeLimitSellValue(history.getRequest()),
            controls.computeAuctionSellValue(history, /* certainly= */ history.isAccepted()));
    if (controls.exceedsValueLimit(history, sellValue, /* certainly= */ history.isAccepted())) {
      reasons.add(Reason.FIRM_VALUE_LIMIT);
    }
    return history.isAccepted()
        ? reasons.isEmpty()
            && !controls.requiresRejection(history, endNs, isReduction)
            && controls.findBands(history, true).stream()
                .noneMatch(band -> book.tradesOutsideBand(history.getRequest(), band))
        : reasons.contains(reason) || controls.explainsRejection(history, isReduction);
  }

  boolean permitsMatches(Event.Queried queried) {
    OrderQuery query = queried.query();
    String symbol = instrument.symbol();
    List<OrderState> matches = selectMatches(queried);
    if (query.instrument() != null && !query.instrument().equals(symbol)) {
      return matches.isEmpty();
    }
    if (query.clientOrderId() == null) {
      ModelOrder order = book.findOrder(query.orderId());
      return matches.equals(
          order == null || order.terms.firm() != query.firm()
              ? List.of()
              : List.of(order.getState()));
    }
    RequestKey key = new RequestKey(query.firm(), symbol, query.clientOrderId());
    ModelOrder order = book.findOrder(key);
    if (order != null) {
      return matches.equals(List.of(order.getState()));
    }
    return matches.isEmpty()
        ? !isCertainlyUsed(key, queried.sentNs())
        : streamPossibleUses(key, queried.timeNs())
            .map(
                reason ->
                    List.of(
                        new OrderState(
                            symbol,
                            0,
                            OrderStatus.REJECTED,
                            reason,
                            0,
                            0,
                            null,
                            null,
                            0,
                            null,
                            CancelCause.NONE)))
            .anyMatch(matches::equals);
  }

  /** The auctions of a record are opening auctions. */
  private boolean violatesPhase(RequestHistory history, boolean certainly) {
    Request request = history.getRequest();
    if (request.action() == Action.CANCEL) {
      return false;
    }
    ModelOrder target =
        request.action() == Action.REPLACE ? book.findOrder(RequestKey.ofOriginal(request)) : null;
    if (target != null && target.getOpenQuantity() > 0 && target.isAuctionOnly()) {
      return true;
    }
    if (request.postOnly() && book.needsUncross()) {
      return true;
    }
    return switch (request.timeInForce()) {
      case DAY -> false;
      case IOC, FOK -> book.needsUncross();
      case AT_OPEN -> !controls.isInAuction(history, !certainly);
      case AT_CLOSE -> true;
    };
  }

  private List<OrderState> selectMatches(Event.Queried queried) {
    return Objects.requireNonNull(queried.matches()).stream()
        .filter(match -> match.instrument().equals(instrument.symbol()))
        .map(
            match ->
                new OrderState(
                    match.instrument(),
                    match.orderId(),
                    match.status(),
                    match.reason(),
                    match.filledQuantity(),
                    0,
                    match.side(),
                    match.price(),
                    match.remainingQuantity(),
                    null,
                    match.cancelCause()))
        .toList();
  }

  private Set<Reason> findRejections(RequestHistory history) {
    Request request = history.getRequest();
    Set<Reason> reasons = EnumSet.noneOf(Reason.class);
    if (request.action() != Action.CANCEL) {
      addTermRejections(request, reasons);
    }
    if (request.action() != Action.NEW) {
      addTargetRejections(history, reasons);
    }
    return reasons;
  }

  /** Omits the upper limits of price, quantity and book size, which no recording approaches. */
  private void addTermRejections(Request request, Set<Reason> reasons) {
    BigDecimal price = request.price();
    if (request.quantity() < 1) {
      reasons.add(Reason.INVALID_QUANTITY);
    }
    if (price != null && price.signum() <= 0) {
      reasons.add(Reason.INVALID_PRICE);
    }
    if (price != null && Prices.toUnits(price) % instrument.tickSize() != 0) {
      reasons.add(Reason.PRICE_OFF_TICK);
    }
    if (request.postOnly() && !book.needsUncross() && book.wouldTrade(request)) {
      reasons.add(Reason.POST_ONLY_WOULD_TRADE);
    }
  }

  private void addTargetRejections(RequestHistory history, Set<Reason> reasons) {
    Request request = history.getRequest();
    RequestKey key = RequestKey.ofOriginal(request);
    ModelOrder target = book.findOrder(key);
    if (target == null) {
      // A cancel that finds a key unused uses it up, which excludes any other use at any time.
      boolean excluded = request.action() == Action.CANCEL && isUsedByOther(key, history);
      if (!excluded && !isCertainlyUsed(key, history.getStartNs())) {
        reasons.add(Reason.UNKNOWN_ORDER);
      }
      if (streamPossibleUses(key, history.getDecision().timeNs()).findAny().isPresent()) {
        reasons.add(Reason.ORDER_NOT_LIVE);
      }
    } else if (target.status != OrderStatus.LIVE
        || !target.terms.clientOrderId().equals(key.clientOrderId())) {
      reasons.add(Reason.ORDER_NOT_LIVE);
    } else if (request.action() == Action.REPLACE && request.side() != target.terms.side()) {
      reasons.add(Reason.SIDE_MISMATCH);
    } else if (request.quantity() <= target.filledQuantity) {
      // The order ends, so it cannot trade at any price.
      reasons.remove(Reason.POST_ONLY_WOULD_TRADE);
    }
  }

  private boolean isCertainlyUsed(RequestKey key, long timeNs) {
    return firstObservationsNs.getOrDefault(key, Long.MAX_VALUE) < timeNs;
  }

  private boolean isUsedByOther(RequestKey key, RequestHistory history) {
    return streamUses(key).anyMatch(use -> !use.source().equals(history));
  }

  private Stream<Reason> streamPossibleUses(RequestKey key, long timeNs) {
    return streamUses(key).filter(use -> use.source().getStartNs() < timeNs).map(KeyUse::reason);
  }

  private Stream<KeyUse> streamUses(RequestKey key) {
    return usesByKey.getOrDefault(key, List.of()).stream();
  }

  private void addUse(RequestKey key, KeyUse use) {
    usesByKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(use);
  }
}
