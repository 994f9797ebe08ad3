package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.EventRecorder;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.TransactTimes;
import com.rivanne.matching.RetryGuard.Decision;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;

/** The admission of the current cluster version. Owned by the shard's event loop. */
final class RequestAdmission extends Admission {
  private final ReferenceAdmission references;
  private final RetryGuard retryGuard;
  private final TransactTimes transactTimes;
  private final RequestIndex requests;
  private final EventRecorder recorder;
  private final int shardId;
  // The highest trading day of an ordinary request, or -1 while orders are refused.
  private int maxOrdinaryDay;
  // Whether the shard has archived days, or rejections that its history lacks.
  private boolean hasRecordsOutsideHistory;

  private enum Screening {
    PASSED,
    ANSWERED,
    PENDING
  }

  RequestAdmission(ShardComponents shard) {
    super(shard);
    requests = history.getRequests();
    recorder = history.getRecorder();
    shardId = history.getShard();
    references = new ReferenceAdmission(shard);
    retryGuard = new RetryGuard(shard, references);
    transactTimes = history.getDays().getTransactTimes();
  }

  @Override
  void startBatch(int flags) {
    super.startBatch(flags);
    if (diskFull) {
      engine.getAuctions().postponeUncrosses();
    }
    history.getDays().getInstrumentIdBounds().setEnabled(true);
    days.getIdReuseDays().startBatch(true, days.getOpenDay());
  }

  @Override
  void startRequests() {
    maxOrdinaryDay = diskFull || isWaitingForLedger() ? -1 : days.getOpenDay();
    hasRecordsOutsideHistory = days.hasRecordsOutsideHistory() || references.hasRejections();
  }

  /** See {@link ShardState#reportRecordedResult}. */
  Lookup reportRecordedResult(OrderRequest request, ResultListener results) {
    Lookup lookup = findResultOutsideLog(request);
    if (lookup == Lookup.PENDING) {
      return lookup;
    }
    Decision decision = retryGuard.findRecordedDecision(request, lookup);
    if (decision == Decision.NEW
        || decision == Decision.REFERENCE_REJECTION
        || retryGuard.needsLogEntry(request, lookup, decision)) {
      return Lookup.ABSENT;
    }
    retryGuard.reportResult(results);
    return Lookup.FOUND;
  }

  /** See {@link ShardState#needsLogEntry}. */
  boolean needsLogEntry(OrderRequest request) {
    Lookup lookup = findResultOutsideLog(request);
    return lookup != Lookup.PENDING
        && retryGuard.needsLogEntry(
            request, lookup, retryGuard.findRecordedDecision(request, lookup));
  }

  private Lookup findResultOutsideLog(OrderRequest request) {
    return markets.validateReferences(request, shardId) == Reason.NONE
        ? requests.findResultOutsideLog(request)
        : Lookup.ABSENT;
  }

  @Override
  boolean applyRequest(RequestRecord record, ResultListener listener) {
    OrderRequest request = record.getRequest();
    ResultListener results = trackRequest(request, listener);
    boolean inOrder = streams.isInOrder(record);
    Reason referenceError = markets.validateReferences(request, shardId);
    Lookup lookup = referenceError == Reason.NONE ? requests.findResult(request) : Lookup.ABSENT;
    if (!inOrder
        || referenceError != Reason.NONE
        || lookup != Lookup.ABSENT
        || !isOrdinary(request)) {
      Screening screening = screenRequest(record, inOrder, referenceError, lookup, results);
      if (screening != Screening.PASSED) {
        startRequests();
        return screening == Screening.ANSWERED;
      }
    } else {
      days.trackIdReuse(request);
    }
    long usedUpIdCount = recorder.getUsedUpIdCount();
    if (!engine.decideRequest(request, sessions.registerSession(record), results)) {
      return false;
    }
    if (recorder.getUsedUpIdCount() != usedUpIdCount) {
      references.onUsedUpId(request);
    }
    if (!engine.hasRefusedRequest()) {
      streams.advanceStream(record);
    }
    return true;
  }

  @Override
  boolean resumeOrder(RequestRecord record, ResultListener listener) {
    return super.resumeOrder(record, trackRequest(record.getRequest(), listener));
  }

  private ResultListener trackRequest(OrderRequest request, ResultListener listener) {
    return retryGuard.isTracked(request) ? retryGuard.trackRequest(request, listener) : listener;
  }

  /**
   * Returns true only if {@link #screenRequest} would only track its ID and pass {@code request},
   * given that it is in order, has valid references and has an unused ID.
   */
  private boolean isOrdinary(OrderRequest request) {
    return request.getTradingDay() <= maxOrdinaryDay
        && (maxOrdinaryDay == 1
            || !request.hasOriginalId()
            || (request.getTradingDay() == maxOrdinaryDay
                && request.getDaySource() != DaySource.UNKNOWN))
        && !request.isDatedByTransactTime()
        && !request.hasOptionsOrExtension()
        && !isSelfNamingCancel(request)
        && !(hasRecordsOutsideHistory
            && (days.matchesRecordOutsideHistory(request)
                || references.repeatsRejectedRequest(request, Lookup.ABSENT)));
  }

  /**
   * Answers a request that must not reach the engine. Duplicate detection precedes every refusal,
   * because "busy" claims that nothing was done.
   */
  private Screening screenRequest(
      RequestRecord record,
      boolean inOrder,
      Reason referenceError,
      Lookup lookup,
      ResultListener results) {
    OrderRequest request = record.getRequest();
    if (lookup == Lookup.PENDING) {
      return Screening.PENDING;
    }
    Decision decision = Decision.REFERENCE_REJECTION;
    if (referenceError == Reason.NONE) {
      transactTimes.addRequest(request);
      decision = retryGuard.decideRequest(request, lookup);
    }
    switch (decision) {
      case NEW -> {
        return screenNewRequest(record, inOrder, lookup, results);
      }
      case PENDING -> {
        return Screening.PENDING;
      }
      case REFERENCE_REJECTION -> {
        if (references.answerRequest(request, referenceError, inOrder, results)) {
          advanceStream(record, inOrder);
        }
      }
      case REPEAT, UNDECIDABLE -> {
        retryGuard.recordDecision(request, lookup, decision);
        retryGuard.reportResult(results);
        // Behind an undecidable request, those that require it are refused.
        advanceStream(record, inOrder && decision == Decision.REPEAT);
      }
    }
    return Screening.ANSWERED;
  }

  private Screening screenNewRequest(
      RequestRecord record, boolean inOrder, Lookup lookup, ResultListener results) {
    OrderRequest request = record.getRequest();
    Reason refusal = findRefusal(request, request.mayEnterOrder(), inOrder);
    if (refusal != Reason.NONE) {
      // Not final, so the stream does not advance and the same sequence may be sent again.
      results.onResult(refusal, OrderIds.NONE, 0);
      return Screening.ANSWERED;
    }
    days.trackIdReuse(request);
    if (isPremature(request)) {
      rejectFutureRequest(request, lookup, results);
    } else if (request.isResolveOnly() || isSelfNamingCancel(request)) {
      days.recordUsedUpOwnId(request);
      engine.useUpOwnId(request, results);
    } else {
      // From cluster version 6 on, the retry guard has checked this.
      return request.isDatedByTransactTime() && !days.hasVersion6Rules()
          ? refuseIfFound(engine.findAmbiguousOriginal(request), results)
          : Screening.PASSED;
    }
    streams.advanceStream(record);
    return Screening.ANSWERED;
  }

  private static Screening refuseIfFound(Lookup ambiguous, ResultListener results) {
    if (ambiguous == Lookup.FOUND) {
      results.onResult(Reason.TRADING_DAY_REQUIRED, OrderIds.NONE, 0);
      return Screening.ANSWERED;
    }
    return ambiguous == Lookup.PENDING ? Screening.PENDING : Screening.PASSED;
  }

  @Override
  boolean isPremature(OrderRequest request) {
    return days.isFuture(request.getTradingDay()) && !request.isDatedByTransactTime();
  }
}
