package com.rivanne.matching;

import com.rivanne.history.EventRecorder;
import com.rivanne.history.HistoryDays;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a request with valid references is new, for every interface and every source of
 * its day. Owned by the shard's event loop. {@link #decideRequest} applies these rules in order:
 *
 * <ol>
 *   <li>A final result lasts until the day that recorded it is archived.
 *   <li>A request executes under an earlier day's ID only if it names its day, has other terms, or
 *       its session has confirmed that use's result.
 *   <li>A cancel or replace applies only to an order that existed when it was created.
 *   <li>If the shard cannot tell, the request is refused. {@link #recordDecision} keeps a later
 *       confirmation from letting the same request pass.
 * </ol>
 *
 * <p>An archived request counts only if its hash is stored. A bound on the archived IDs would
 * refuse random and restarting IDs for good.
 *
 * <p>Entries of cluster version 5 replay without the second and third rule.
 */
final class RetryGuard {
  enum Decision {
    /** No attempt has a result, and none can have had one. */
    NEW,
    /** {@link #reportResult} gives a final result. */
    REPEAT,
    /** {@link ReferenceAdmission} has the rejection. */
    REFERENCE_REJECTION,
    /** {@link #reportResult} gives the answer, and the request's stream must not advance. */
    UNDECIDABLE,
    /** A search is unfinished. */
    PENDING
  }

  private final HistoryDays historyDays;
  private final RequestIndex requests;
  private final EventRecorder recorder;
  private final Markets markets;
  private final TradingDays days;
  private final ReferenceAdmission references;
  private final LateChanges lateChanges;
  private final UnconfirmedRequests unconfirmedRequests;
  private final UnnumberedRequests unnumberedRequests;
  private final IdRejections idRejections;
  private final ResultListener trackingListener = this::trackResult;
  private OrderRequest trackedRequest = new OrderRequest();
  private long initialUsedUpIdCount;
  private ResultListener nextListener = ResultListener.DISCARD;
  // The answer of the last decision.
  private Reason reason = Reason.NONE;
  private long resultValue;
  private int resultDay;

  RetryGuard(ShardComponents shard, ReferenceAdmission references) {
    this.references = references;
    ShardHistory history = shard.history;
    historyDays = history.getDays();
    requests = history.getRequests();
    recorder = history.getRecorder();
    markets = shard.markets;
    days = shard.days;
    lateChanges = new LateChanges(shard);
    unconfirmedRequests = shard.unconfirmedRequests;
    unnumberedRequests = shard.unnumberedRequests;
    idRejections = days.getIdRejections();
  }

  /**
   * Decides a request of a log entry, and changes no replicated state.
   *
   * @param lookup what {@code findResult} has just returned for {@code request}
   */
  Decision decideRequest(OrderRequest request, Lookup lookup) {
    Decision recorded = findRecordedDecision(request, lookup);
    if (recorded != Decision.NEW || !days.hasVersion6Rules() || request.isDatedByCaller()) {
      return recorded;
    }
    Lookup doubt =
        mayRepeatEarlierRequest(request) ? Lookup.FOUND : lateChanges.findLaterOrder(request);
    return switch (doubt) {
      case ABSENT -> Decision.NEW;
      case PENDING -> Decision.PENDING;
      case FOUND -> setAnswer(Decision.UNDECIDABLE, Reason.TRADING_DAY_REQUIRED, OrderIds.NONE, 0);
    };
  }

  /** The first rule of {@link #decideRequest}, which a leader may also apply outside its log. */
  Decision findRecordedDecision(OrderRequest request, Lookup lookup) {
    if (references.repeatsRejectedRequest(request, lookup)) {
      return Decision.REFERENCE_REJECTION;
    }
    Reason dayError = findDayError(request, lookup);
    int prematureDay =
        days.getPrematureRequests().findRecordedDay(request, request.getTradingDay());
    if (prematureDay != RejectionTable.NOT_REJECTED
        && !days.mayRepeatEarlierDay(request, lookup, dayError)) {
      Decision decision = dayError == Reason.NONE ? Decision.REPEAT : Decision.UNDECIDABLE;
      return setAnswer(decision, Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, prematureDay);
    }
    IdRejections.Rejection stored = findStoredRejection(request, lookup);
    if (stored != null) {
      return setAnswer(Decision.REPEAT, stored.reason(), OrderIds.NONE, stored.resultDay());
    }
    if (dayError != Reason.NONE) {
      return setAnswer(Decision.UNDECIDABLE, dayError, OrderIds.NONE, 0);
    }
    if (lookup == Lookup.ABSENT
        || (request.isDatedByCaller() && days.isFuture(request.getTradingDay()))) {
      return Decision.NEW;
    }
    return setAnswer(
        Decision.REPEAT,
        requests.getFoundReason(),
        requests.getFoundOrderId(),
        requests.getFoundDay());
  }

  /** Call after {@link Decision#REPEAT} or {@link Decision#UNDECIDABLE}. */
  void reportResult(ResultListener results) {
    results.onResult(reason, resultValue, resultDay);
  }

  /** Stores what later attempts need in order to get the answer of the last decision again. */
  void recordDecision(OrderRequest request, Lookup lookup, Decision decision) {
    if (decision == Decision.UNDECIDABLE) {
      if (needsRefusalRecord(request, lookup)) {
        unconfirmedRequests.addRefusal(request);
      }
      return;
    }
    if (findStoredRejection(request, lookup) != null) {
      return;
    }
    if (days.needsRejectionRecord(request, lookup)) {
      days.recordUsedIdRejection(request, lookup);
    }
    days.recordChangeRejection(request, lookup);
    if (needsIdRejection(request, lookup)) {
      idRejections.addRejection(
          request, requests.getFoundReason(), requests.getFoundDay(), days.getOpenDay());
    }
  }

  /** Returns whether only a log entry may give the answer of {@link #findRecordedDecision}. */
  boolean needsLogEntry(OrderRequest request, Lookup lookup, Decision decision) {
    if (decision == Decision.UNDECIDABLE && needsRefusalRecord(request, lookup)) {
      return true;
    }
    return lookup == Lookup.FOUND
        && (historyDays.getTransactTimes().isUncovered(request)
            || (isNumbered(request) && !days.isFirstResult(lookup))
            || (decision == Decision.REPEAT
                && findStoredRejection(request, lookup) == null
                && (days.needsRejectionRecord(request, lookup)
                    || needsIdRejection(request, lookup))));
  }

  /** Returns whether {@link #trackRequest} must get {@code request}. */
  boolean isTracked(OrderRequest request) {
    return (request.hasExtension() || unnumberedRequests.isRecording(request))
        && days.hasVersion6Rules();
  }

  /**
   * Applies the confirmations in {@code request}, and returns the listener that must get its result
   * in place of {@code results}.
   */
  ResultListener trackRequest(OrderRequest request, ResultListener results) {
    if (isNumbered(request)) {
      unconfirmedRequests.applyConfirmations(request);
    }
    trackedRequest = request;
    initialUsedUpIdCount = recorder.getUsedUpIdCount();
    nextListener = results;
    return trackingListener;
  }

  /** Returns why the history cannot decide {@code request}, or {@link Reason#NONE}. */
  private Reason findDayError(OrderRequest request, Lookup lookup) {
    Reason archiveError = days.checkArchivedDays(request, lookup);
    // A closed day's rejection states that day's order, which would hide a live one.
    return archiveError == Reason.NONE
            && (days.isRejectionUnrecordable(request, lookup)
                || (days.isUnrecordedChangeRejection(request, lookup)
                    && markets.findOriginalOrder(request) != OrderStore.NONE))
        ? Reason.TRADING_DAY_REQUIRED
        : archiveError;
  }

  private boolean needsIdRejection(OrderRequest request, Lookup lookup) {
    return isIdRejection(lookup)
        && !isNumbered(request)
        && idRejections.needsRecord(request, requests.getFoundReason(), days.getOpenDay());
  }

  private boolean isIdRejection(Lookup lookup) {
    return lookup == Lookup.FOUND && days.hasVersion6Rules() && !days.isFirstResult(lookup);
  }

  /** Returns the rejection that {@code request} got before a later request reused its ID. */
  private IdRejections.@Nullable Rejection findStoredRejection(
      OrderRequest request, Lookup lookup) {
    IdRejections.Rejection stored =
        lookup == Lookup.FOUND ? idRejections.findUndatedRejection(request) : null;
    return stored != null
            && (!days.isFirstResult(lookup) || stored.precedes(request, requests.getFoundSendDay()))
        ? stored
        : null;
  }

  /**
   * Returns whether a request with a new transact time may be the retry of an earlier request that
   * the search of the retained days cannot select.
   */
  private boolean mayRepeatEarlierRequest(OrderRequest request) {
    return days.getOpenDay() > 1
        && historyDays.mayBeRebuiltRetry(request)
        && (hasExpiringRecord(request) || unnumberedRequests.containsRequest(request));
  }

  /**
   * Returns whether a record that a confirmation or an archiving removes may be of its original.
   */
  private boolean hasExpiringRecord(OrderRequest request) {
    return references.hasRejectionOfAnotherInterface(request)
        || (historyDays.mightHaveIdBefore(days.getOpenDay(), request, request.getClientOrderId())
            && (unconfirmedRequests.mightRepeatClosedDay(request)
                || idRejections.mightContainRequest(request)));
  }

  /**
   * Returns whether a refused request may be a retry by evidence that can expire, whatever refused
   * it. One that is refused only for its transact time or its delay may be sent again.
   */
  private boolean needsRefusalRecord(OrderRequest request, Lookup lookup) {
    if (!historyDays.mayBeRebuiltRetry(request)) {
      return false;
    }
    return (lookup == Lookup.FOUND
            && (requests.getFoundDay() < historyDays.getRequestDay(request)
                || requests.getFoundDay() <= historyDays.getUpgradeDay()))
        || hasExpiringRecord(request);
  }

  private Decision setAnswer(Decision decision, Reason newReason, long newValue, int newDay) {
    reason = newReason;
    resultValue = newValue;
    resultDay = newDay;
    return decision;
  }

  private boolean isNumbered(OrderRequest request) {
    return days.hasVersion6Rules() && UnconfirmedRequests.isNumbered(request);
  }

  private void trackResult(Reason resultReason, long orderId, int tradingDay) {
    if (tradingDay > 0 && trackedRequest.getFirm() > 0) {
      boolean isOfOpenDay = tradingDay == days.getOpenDay();
      boolean usesUpId = isOfOpenDay && usesUpOriginalId(resultReason);
      if (!isNumbered(trackedRequest)) {
        unnumberedRequests.addRequest(trackedRequest, usesUpId, days.getOpenDay());
      } else if (isOfOpenDay || unconfirmedRequests.containsRefusal(trackedRequest)) {
        // Any other result of a closed day adds nothing to what that day has recorded.
        unnumberedRequests.addNumberedFirm(trackedRequest.getFirm());
        unconfirmedRequests.addRequest(trackedRequest);
        if (usesUpId) {
          unconfirmedRequests.addUsedUpId(trackedRequest);
        }
      }
    }
    nextListener.onResult(resultReason, orderId, tradingDay);
  }

  /** An ID that only earlier days have used gives {@code order_not_live}, and is used up too. */
  private boolean usesUpOriginalId(Reason resultReason) {
    return trackedRequest.hasOriginalId()
        && !trackedRequest.hasTerms()
        && trackedRequest.getExpectedOrderId() == OrderIds.NONE
        && (resultReason == Reason.UNKNOWN_ORDER
            || recorder.getUsedUpIdCount() > initialUsedUpIdCount);
  }
}
