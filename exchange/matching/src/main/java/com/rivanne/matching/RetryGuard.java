package com.rivanne.matching;

import com.rivanne.history.EventRecorder;
import com.rivanne.history.HistoryDays;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.TransactTimes;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Timestamps;

/**
 * Decides, for every source of the day, whether a request without a recorded result is certain to
 * be new, and to mean the order that it would change. Cluster version 6. Owned by the shard's event
 * loop.
 *
 * <p>A request that names its day is decided by that day alone. For any other, {@link
 * TransactTimes} and {@link TradingDays} have already looked for an earlier attempt in the history.
 * That leaves two doubts:
 *
 * <ul>
 *   <li>It has a new transact time, but the ID and the terms of a closed day's request whose result
 *       is {@linkplain UnconfirmedRequests unconfirmed}.
 *   <li>It is a cancel or replace that may be older than the live order under its original ID.
 * </ul>
 */
final class RetryGuard {
  private final HistoryDays historyDays;
  private final RequestIndex requests;
  private final EventRecorder recorder;
  private final Markets markets;
  private final TradingDays days;
  private final UnconfirmedRequests unconfirmedRequests;
  private final ResultListener trackingListener = this::trackResult;
  private OrderRequest trackedRequest = new OrderRequest();
  private long initialUsedUpIdCount;
  private ResultListener nextListener = ResultListener.DISCARD;

  RetryGuard(ShardComponents shard) {
    historyDays = shard.history.getDays();
    requests = shard.history.getRequests();
    recorder = shard.history.getRecorder();
    markets = shard.markets;
    days = shard.days;
    unconfirmedRequests = shard.unconfirmedRequests;
  }

  /**
   * Applies the confirmations in a numbered request, and returns the listener that must get its
   * result in place of {@code results}.
   */
  ResultListener trackRequest(OrderRequest request, ResultListener results) {
    unconfirmedRequests.applyConfirmations(request);
    trackedRequest = request;
    initialUsedUpIdCount = recorder.getUsedUpIdCount();
    nextListener = results;
    return trackingListener;
  }

  /**
   * Returns {@link Lookup#FOUND} if {@code request} must get {@code trading_day_required}. Call
   * only for a log entry, because a possible retry stays refused until the close.
   */
  Lookup findDoubt(OrderRequest request) {
    int openDay = days.getOpenDay();
    if (request.isDatedByCaller() || openDay == 1) {
      return Lookup.ABSENT;
    }
    if (historyDays.mayBeRebuiltRetry(request)
        && unconfirmedRequests.mightRepeatClosedDay(request)
        && historyDays.mightHaveIdBefore(openDay, request, request.getClientOrderId())) {
      unconfirmedRequests.addRefusal(request);
      return Lookup.FOUND;
    }
    return request.hasOriginalId()
            && request.getExpectedOrderId() == OrderIds.NONE
            && !request.isResolveOnly()
        ? findLaterOriginal(request)
        : Lookup.ABSENT;
  }

  /** Finds whether the live order under the original ID may be newer than {@code request}. */
  private Lookup findLaterOriginal(OrderRequest request) {
    if (!mayPrecedeOpen(request)
        || days.getIdReuseDays().hasOnlyNewIds(request.getFirm(), days.getOpenDay())
        || markets.findOriginalOrder(request) == OrderStore.NONE) {
      return Lookup.ABSENT;
    }
    // The engine rejects a request that means a closed day's order.
    return switch (requests.findClosedOriginal(request)) {
      case FOUND -> Lookup.ABSENT;
      case PENDING -> Lookup.PENDING;
      case ABSENT -> requests.findLaterOriginal(request, getDefaultTimeUs(request));
    };
  }

  /**
   * Returns the earliest transact time that may change an order of another interface. That is the
   * day's open, plus the tolerance for the firm's clock if an earlier day may have had the ID.
   */
  private long getDefaultTimeUs(OrderRequest request) {
    return historyDays.mightHaveIdBefore(
            days.getOpenDay(), request, request.getOriginalClientOrderId())
        ? TransactTimes.computeBoundUs(days.getOpenTimeUs())
        : days.getOpenTimeUs();
  }

  /** Within one day an ID names one order, so only an earlier day's request can mean another. */
  private boolean mayPrecedeOpen(OrderRequest request) {
    long transactTimeUs = request.getTransactTimeUs();
    return historyDays.getRequestDay(request) < days.getOpenDay()
        || (transactTimeUs != Timestamps.NONE
            && (transactTimeUs <= TransactTimes.computeBoundUs(days.getOpenTimeUs())
                || mayPrecedeReuse(request)));
  }

  /** Compares only the firm's own values, because its clock may be any amount ahead. */
  private boolean mayPrecedeReuse(OrderRequest request) {
    return historyDays.getTransactTimes().mightHaveLaterTime(request)
        && historyDays.mightHaveIdBefore(
            days.getOpenDay(), request, request.getOriginalClientOrderId());
  }

  private void trackResult(Reason reason, long orderId, int tradingDay) {
    // A result of a closed day adds nothing to what that day has recorded.
    if (tradingDay == days.getOpenDay() && trackedRequest.getFirm() > 0) {
      unconfirmedRequests.addRequest(trackedRequest);
      if (usesUpOriginalId(reason)) {
        unconfirmedRequests.addUsedUpId(trackedRequest);
      }
    }
    nextListener.onResult(reason, orderId, tradingDay);
  }

  /** An ID that only earlier days have used gives {@code order_not_live}, and is used up too. */
  private boolean usesUpOriginalId(Reason reason) {
    return trackedRequest.hasOriginalId()
        && !trackedRequest.hasTerms()
        && trackedRequest.getExpectedOrderId() == OrderIds.NONE
        && (reason == Reason.UNKNOWN_ORDER || recorder.getUsedUpIdCount() > initialUsedUpIdCount);
  }
}
