package com.rivanne.matching;

import com.rivanne.history.HistoryDays;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.TransactTimes;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Timestamps;

/**
 * Finds whether a cancel or replace that names neither a day nor an order ID may be older than the
 * live order under its original ID. Cluster version 6. Owned by the shard's event loop.
 *
 * <p>Two transact times of one firm are compared with each other. A transact time is compared with
 * the shard's clock only if no retained day had the original ID, and only if the two clocks agree.
 */
final class LateChanges {
  private static final long MILLISECOND_US = 1_000;
  private static final long SECOND_US = 1_000_000;

  private final ShardHistory history;
  private final HistoryDays historyDays;
  private final RequestIndex requests;
  private final Markets markets;
  private final MatchingEngine engine;
  private final TradingDays days;
  private final UnnumberedRequests unnumberedRequests;

  LateChanges(ShardComponents shard) {
    history = shard.history;
    historyDays = history.getDays();
    requests = history.getRequests();
    markets = shard.markets;
    engine = shard.engine;
    days = shard.days;
    unnumberedRequests = shard.unnumberedRequests;
  }

  /** Returns {@link Lookup#FOUND} if {@code request} may mean another order than the live one. */
  Lookup findLaterOrder(OrderRequest request) {
    // Within one day an ID names one order.
    if (days.getOpenDay() == 1
        || !request.hasOriginalId()
        || request.getExpectedOrderId() != OrderIds.NONE
        || request.isResolveOnly()
        || Admission.isSelfNamingCancel(request)) {
      return Lookup.ABSENT;
    }
    Lookup ambiguous =
        request.isDatedByTransactTime() ? engine.findAmbiguousOriginal(request) : Lookup.ABSENT;
    if (ambiguous != Lookup.ABSENT
        || !mayPrecedeOpen(request)
        || markets.findOriginalOrder(request) == OrderStore.NONE) {
      return ambiguous;
    }
    // The engine rejects a request that means a closed day's order.
    return switch (requests.findClosedOriginal(request)) {
      case FOUND -> Lookup.ABSENT;
      case PENDING -> Lookup.PENDING;
      case ABSENT -> compareWithOrder(request);
    };
  }

  /** Returns false only if {@link #compareWithOrder} would find nothing. Needs no search. */
  private boolean mayPrecedeOpen(OrderRequest request) {
    if (request.getTransactTimeUs() == Timestamps.NONE) {
      // A session's day may be outdated, but that matters only if its firm reuses IDs.
      return !days.getIdReuseDays().hasOnlyNewIds(request.getFirm(), days.getOpenDay())
          && (!isOfOpenDay(request)
              || (request.getDaySource() == DaySource.UNKNOWN && mightHaveEarlierUse(request)));
    }
    if (!isOfOpenDay(request)) {
      return true;
    }
    return (mightHaveEarlierUse(request) || !followsOpenByClock(request))
        && (historyDays.getTransactTimes().mightHaveLaterTime(request)
            || unnumberedRequests.mightHaveOriginalOn(request, days.getOpenDay())
            || historyDays.getUpgradeDay() == days.getOpenDay());
  }

  private Lookup compareWithOrder(OrderRequest request) {
    long timeUs = getLatestCreationTimeUs(request);
    Lookup laterOrder = requests.findLaterOriginal(request, timeUs, Long.MAX_VALUE);
    if (timeUs == Timestamps.NONE) {
      // Each attempt of an undated request carries the day of its gateway.
      return laterOrder == Lookup.ABSENT && request.getDaySource() == DaySource.UNKNOWN
          ? findEarlierUse(request)
          : laterOrder;
    }
    if (laterOrder != Lookup.FOUND || !agreesWithClock(request)) {
      return laterOrder;
    }
    Lookup earlierUse = findEarlierUse(request);
    if (earlierUse != Lookup.ABSENT || (isOfOpenDay(request) && followsOpenByClock(request))) {
      return earlierUse;
    }
    return requests.findLaterOriginal(request, timeUs, days.getOpenTimeUs());
  }

  /** A transact time in whole seconds or milliseconds stands for all of that interval. */
  private long getLatestCreationTimeUs(OrderRequest request) {
    long timeUs = request.getTransactTimeUs();
    if (timeUs <= days.getOpenTimeUs() || timeUs % MILLISECOND_US != 0 || !isOfOpenDay(request)) {
      return timeUs;
    }
    return timeUs + (timeUs % SECOND_US == 0 ? SECOND_US : MILLISECOND_US) - 1;
  }

  private Lookup findEarlierUse(OrderRequest request) {
    if (!mightHaveEarlierUse(request)) {
      return Lookup.ABSENT;
    }
    // Nearly every random ID may be archived, so that must not stop a cancel or a timed replace.
    return request.getAction() == Action.REPLACE
            && request.getTransactTimeUs() == Timestamps.NONE
            && historyDays.mightHaveArchivedId(request, request.getOriginalClientOrderId())
        ? Lookup.FOUND
        : requests.findReusedOriginal(request);
  }

  private boolean mightHaveEarlierUse(OrderRequest request) {
    return historyDays.mightHaveIdBefore(
        days.getOpenDay(), request, request.getOriginalClientOrderId());
  }

  private boolean isOfOpenDay(OrderRequest request) {
    return historyDays.getRequestDay(request) == days.getOpenDay();
  }

  private boolean followsOpenByClock(OrderRequest request) {
    return agreesWithClock(request)
        && request.getTransactTimeUs() > TransactTimes.computeBoundUs(days.getOpenTimeUs());
  }

  private boolean agreesWithClock(OrderRequest request) {
    long timeUs = request.getTransactTimeUs();
    return timeUs <= TransactTimes.computeBoundUs(history.getTimeUs())
        && history.getTimeUs() <= TransactTimes.computeBoundUs(timeUs);
  }
}
