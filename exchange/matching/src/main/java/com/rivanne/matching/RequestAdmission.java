package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.Lookup;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.TransactTimes;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.settlement.ShardEpochs;

/** The admission of the current cluster version. Owned by the shard's event loop. */
final class RequestAdmission implements Admission {
  private final ShardHistory history;
  private final ShardEpochs epochs;
  private final Markets markets;
  private final StreamTable streams;
  private final MatchingEngine engine;
  private final ReferenceAdmission references;
  private final SessionTable sessions;
  private final TradingDays days;
  private final TransactTimes transactTimes;
  private boolean diskFull;

  RequestAdmission(ShardComponents shard) {
    history = shard.history;
    epochs = shard.epochs;
    markets = shard.markets;
    streams = shard.streams;
    engine = shard.engine;
    references = new ReferenceAdmission(shard);
    sessions = shard.commands.getSessions();
    days = shard.days;
    transactTimes = history.getDays().getTransactTimes();
  }

  @Override
  public void startBatch(int flags) {
    diskFull = (flags & ShardEntries.DISK_FULL) != 0;
    history.getDays().getInstrumentIdBounds().setEnabled(true);
    days.getIdReuseDays().startBatch(true, days.getOpenDay());
  }

  /** See {@link ShardState#reportRecordedResult}. */
  Lookup reportRecordedResult(OrderRequest request, ResultListener results) {
    Lookup lookup =
        markets.validateReferences(request, history.getShard()) == Reason.NONE
            ? history.getRequests().findResultOutsideLog(request)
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
    return markets.validateReferences(request, history.getShard()) == Reason.NONE
        && needsLogEntry(request, history.getRequests().findResultOutsideLog(request));
  }

  private boolean needsLogEntry(OrderRequest request, Lookup lookup) {
    return lookup == Lookup.FOUND
        && (transactTimes.isUncovered(request)
            || (days.needsRejectionRecord(request, lookup)
                && findDayError(request, lookup) == Reason.NONE));
  }

  /** Duplicate detection precedes every refusal, because "busy" claims that nothing was done. */
  @Override
  public boolean applyRequest(RequestRecord record, ResultListener results) {
    OrderRequest request = record.getRequest();
    boolean inOrder = streams.isInOrder(record);
    Reason referenceError = markets.validateReferences(request, history.getShard());
    Lookup lookup =
        referenceError == Reason.NONE ? history.getRequests().findResult(request) : Lookup.ABSENT;
    if (lookup == Lookup.PENDING) {
      return false;
    }
    if (referenceError == Reason.NONE) {
      transactTimes.addRequest(request);
    }
    if (referenceError != Reason.NONE || references.repeatsRejectedRequest(request, lookup)) {
      if (references.answerRequest(request, referenceError, inOrder, results)) {
        advanceStream(record, inOrder);
      }
      return true;
    }
    Reason refusal = findRefusal(request, inOrder);
    if (reportDecision(request, lookup, results)) {
      // Behind a request that only an archive can decide, those that require it are refused.
      if (findDayError(request, lookup) == Reason.NONE) {
        advanceStream(record, inOrder);
        if (days.needsRejectionRecord(request, lookup)) {
          days.recordUsedIdRejection(request, lookup);
        }
      }
      return true;
    }
    if (refusal != Reason.NONE) {
      // Not final, so the stream does not advance and the same sequence may be sent again.
      results.onResult(refusal, OrderIds.NONE, 0);
      return true;
    }
    days.trackIdReuse(request);
    if (isPremature(request)) {
      rejectFutureRequest(request, lookup, results);
    } else if (request.isResolveOnly() || isSelfNamingCancel(request)) {
      engine.useUpOwnId(request, results);
    } else {
      Lookup ambiguous =
          request.isDatedByTransactTime() ? engine.findAmbiguousOriginal(request) : Lookup.ABSENT;
      if (ambiguous == Lookup.FOUND) {
        results.onResult(Reason.TRADING_DAY_REQUIRED, OrderIds.NONE, 0);
        return true;
      }
      if (ambiguous == Lookup.PENDING
          || !engine.decideRequest(request, sessions.registerSession(record), results)) {
        return false;
      }
    }
    advanceStream(record, inOrder);
    return true;
  }

  /**
   * Reports the result that earlier entries imply for {@code request}, or returns false. Changes
   * nothing.
   */
  private boolean reportDecision(OrderRequest request, Lookup lookup, ResultListener results) {
    Reason archiveError = findDayError(request, lookup);
    int rejectionDay =
        days.getPrematureRequests().findRecordedDay(request, request.getTradingDay());
    if (rejectionDay != RejectionTable.NOT_REJECTED
        && !days.mayRepeatEarlierDay(request, lookup, archiveError)) {
      results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, rejectionDay);
    } else if (archiveError != Reason.NONE) {
      results.onResult(archiveError, OrderIds.NONE, 0);
    } else if (lookup == Lookup.FOUND
        && !(isPremature(request) && request.getDaySource() == DaySource.CALLER)) {
      results.onResult(
          history.getRequests().getFoundReason(),
          history.getRequests().getFoundOrderId(),
          history.getRequests().getFoundDay());
    } else {
      return false;
    }
    return true;
  }

  /** A rejection is final only if its retry gets it again after an earlier day is archived. */
  private Reason findDayError(OrderRequest request, Lookup lookup) {
    Reason archiveError = days.checkArchivedDays(request, lookup);
    return archiveError == Reason.NONE && days.isRejectionUnrecordable(request, lookup)
        ? Reason.TRADING_DAY_REQUIRED
        : archiveError;
  }

  private void advanceStream(RequestRecord record, boolean inOrder) {
    if (inOrder) {
      streams.advanceStream(record);
    }
  }

  private void rejectFutureRequest(OrderRequest request, Lookup lookup, ResultListener results) {
    int openDay = history.getDays().getOpenDay();
    if (lookup == Lookup.ABSENT) {
      history.getRecorder().appendRejected(request, Reason.TRADING_DAY_NOT_OPEN);
    }
    days.getPrematureRequests().addRequest(request, request.getTradingDay(), openDay);
    results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, openDay);
  }

  private boolean isPremature(OrderRequest request) {
    return days.isFuture(request.getTradingDay()) && !request.isDatedByTransactTime();
  }

  private boolean isSelfNamingCancel(OrderRequest request) {
    return request.getAction() == Action.CANCEL
        && request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }

  private Reason findRefusal(OrderRequest request, boolean inOrder) {
    if (request.mayEnterOrder()) {
      if (epochs.isWindowFull()) {
        return Reason.SETTLEMENT_LAG;
      }
      if (diskFull) {
        return Reason.DISK_FULL;
      }
      if (engine.exceedsScanLimit(request)) {
        return Reason.RATE_LIMITED;
      }
    }
    if (isPremature(request) && !days.getPrematureRequests().hasCapacity(request.getFirm())) {
      return Reason.RATE_LIMITED;
    }
    return inOrder ? Reason.NONE : Reason.OUT_OF_ORDER;
  }
}
