package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.history.TransactTimes;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;

/** The admission of the current cluster version. Owned by the shard's event loop. */
final class RequestAdmission extends Admission {
  private final ReferenceAdmission references;
  private final RetryGuard retryGuard;
  private final TransactTimes transactTimes;
  private final RequestIndex requests;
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
    shardId = history.getShard();
    references = new ReferenceAdmission(shard);
    retryGuard = new RetryGuard(shard);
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
    Lookup lookup =
        markets.validateReferences(request, shardId) == Reason.NONE
            ? requests.findResultOutsideLog(request)
            : Lookup.ABSENT;
    if (lookup == Lookup.PENDING) {
      return lookup;
    }
    return !needsLogEntry(request, lookup)
            && !references.repeatsRejectedRequest(request, lookup)
            && reportDecision(request, lookup, results)
        ? Lookup.FOUND
        : Lookup.ABSENT;
  }

  /** See {@link ShardState#needsLogEntry}. */
  boolean needsLogEntry(OrderRequest request) {
    return markets.validateReferences(request, shardId) == Reason.NONE
        && needsLogEntry(request, requests.findResultOutsideLog(request));
  }

  private boolean needsLogEntry(OrderRequest request, Lookup lookup) {
    return lookup == Lookup.FOUND
        && (transactTimes.isUncovered(request)
            || (isTracked(request) && !days.isFirstResult(lookup))
            || (days.needsRejectionRecord(request, lookup)
                && findDayError(request, lookup) == Reason.NONE));
  }

  @Override
  boolean applyRequest(RequestRecord record, ResultListener listener) {
    OrderRequest request = record.getRequest();
    ResultListener results =
        isTracked(request) ? retryGuard.trackRequest(request, listener) : listener;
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
    if (!engine.decideRequest(request, sessions.registerSession(record), results)) {
      return false;
    }
    if (!engine.hasRefusedRequest()) {
      streams.advanceStream(record);
    }
    return true;
  }

  private boolean isTracked(OrderRequest request) {
    return request.hasExtension()
        && days.hasVersion6Rules()
        && UnconfirmedRequests.isNumbered(request);
  }

  /**
   * Returns true only if {@link #screenRequest} would only track its ID and pass {@code request},
   * given that it is in order, has valid references and has an unused ID.
   */
  private boolean isOrdinary(OrderRequest request) {
    return request.getTradingDay() <= maxOrdinaryDay
        && (request.getTradingDay() == maxOrdinaryDay
            || maxOrdinaryDay == 1
            || !request.hasOriginalId())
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
    if (referenceError == Reason.NONE) {
      transactTimes.addRequest(request);
    }
    if (referenceError != Reason.NONE || references.repeatsRejectedRequest(request, lookup)) {
      if (references.answerRequest(request, referenceError, inOrder, results)) {
        advanceStream(record, inOrder);
      }
      return Screening.ANSWERED;
    }
    Reason refusal = findRefusal(request, request.mayEnterOrder(), inOrder);
    if (reportDecision(request, lookup, results)) {
      // Behind a request that only an archive can decide, those that require it are refused.
      if (findDayError(request, lookup) == Reason.NONE) {
        advanceStream(record, inOrder);
        if (days.needsRejectionRecord(request, lookup)) {
          days.recordUsedIdRejection(request, lookup);
        }
        days.recordChangeRejection(request, lookup);
      }
      return Screening.ANSWERED;
    }
    if (refusal != Reason.NONE) {
      // Not final, so the stream does not advance and the same sequence may be sent again.
      results.onResult(refusal, OrderIds.NONE, 0);
      return Screening.ANSWERED;
    }
    Lookup doubt = days.hasVersion6Rules() ? retryGuard.findDoubt(request) : Lookup.ABSENT;
    if (doubt != Lookup.ABSENT) {
      return refuseIfFound(doubt, results);
    }
    days.trackIdReuse(request);
    if (isPremature(request)) {
      rejectFutureRequest(request, lookup, results);
    } else if (request.isResolveOnly() || isSelfNamingCancel(request)) {
      days.recordUsedUpOwnId(request);
      engine.useUpOwnId(request, results);
    } else {
      return request.isDatedByTransactTime()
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

  /** A rejection is final only if its retry gets it again after an earlier day is archived. */
  @Override
  Reason findDayError(OrderRequest request, Lookup lookup) {
    Reason archiveError = days.checkArchivedDays(request, lookup);
    // A closed day's rejection states that day's order, which would hide a live one.
    return archiveError == Reason.NONE
            && (days.isRejectionUnrecordable(request, lookup)
                || (days.isUnrecordedChangeRejection(request, lookup)
                    && markets.findOriginalOrder(request) != OrderStore.NONE))
        ? Reason.TRADING_DAY_REQUIRED
        : archiveError;
  }

  @Override
  boolean isPremature(OrderRequest request) {
    return days.isFuture(request.getTradingDay()) && !request.isDatedByTransactTime();
  }
}
