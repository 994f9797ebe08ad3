package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.Lookup;
import com.rivanne.history.ShardHistory;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.settlement.ShardEpochs;

/**
 * The admission of cluster versions 1 to 4. It only replays stored logs, so its results must never
 * change. Owned by the shard's event loop.
 */
final class LegacyRequestAdmission implements Admission {
  private final ShardComponents shard;
  private final ShardHistory history;
  private final ShardEpochs epochs;
  private final Markets markets;
  private final StreamTable streams;
  private final MatchingEngine engine;
  private final CommandProcessor commands;
  private final SessionTable sessions;
  private final TradingDays days;
  private boolean diskFull;
  private ShardRules rules = ShardRules.INITIAL;

  LegacyRequestAdmission(ShardComponents shard) {
    this.shard = shard;
    history = shard.history;
    epochs = shard.epochs;
    markets = shard.markets;
    streams = shard.streams;
    engine = shard.engine;
    commands = shard.commands;
    sessions = commands.getSessions();
    days = shard.days;
  }

  @Override
  public void startBatch(int flags) {
    diskFull = (flags & ShardEntries.DISK_FULL) != 0;
    rules = shard.getRules().withLegacyFlags(flags);
    history.getDays().getInstrumentIdBounds().setEnabled(rules.separatesIdBounds());
    days.getIdReuseDays().startBatch(rules.tracksIdReuse(), days.getOpenDay());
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
    Reason refusal = findRefusal(request, inOrder);
    if (reportDecision(request, lookup, results)) {
      boolean decidable = checkArchivedDays(request, lookup) == Reason.NONE;
      if (!rules.holdsUndecidableRequests() || decidable) {
        advanceStream(record, inOrder);
      }
      if (rules.hasPersistentRejections() && decidable) {
        days.recordUsedIdRejection(request, lookup);
      }
      return true;
    }
    if (referenceError == Reason.NONE && refusal == Reason.NONE) {
      days.trackIdReuse(request);
    }
    if (referenceError != Reason.NONE) {
      if (rules.refusesUnopenedReferences()
          && mustAwaitAddition(request, referenceError, inOrder)) {
        // Not final, because another attempt may arrive after the addition has finished.
        results.onResult(Reason.NO_LEADER, OrderIds.NONE, 0);
        return true;
      }
      // Only the send order keeps a delayed attempt from executing after the addition.
      boolean mayExecute =
          rules.hasPersistentRejections() && !inOrder && !streams.hasPassed(record);
      results.onResult(mayExecute ? Reason.OUT_OF_ORDER : referenceError, OrderIds.NONE, 0);
    } else if (refusal != Reason.NONE) {
      // Not final, so the stream does not advance and the same sequence may be sent again.
      results.onResult(refusal, OrderIds.NONE, 0);
      return true;
    } else if (days.isFuture(request.getTradingDay())) {
      rejectFutureRequest(request, lookup, results);
    } else if (rules.consumesOwnIds() && isSelfNamingCancel(request)) {
      engine.useUpOwnId(request, results);
    } else if (!engine.decideRequest(request, sessions.registerSession(record), results)) {
      return false;
    }
    advanceStream(record, inOrder);
    return true;
  }

  /**
   * Reports the result that earlier entries imply for {@code request}, or returns false. Changes
   * nothing.
   */
  private boolean reportDecision(OrderRequest request, Lookup lookup, ResultListener results) {
    Reason archiveError = checkArchivedDays(request, lookup);
    int rejectionDay =
        days.getPrematureRequests().findRecordedDay(request, request.getTradingDay());
    if (rejectionDay != RejectionTable.NOT_REJECTED
        && !(rules.prefersHistory() && days.mayRepeatEarlierDay(request, lookup, archiveError))) {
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

  private Reason checkArchivedDays(OrderRequest request, Lookup lookup) {
    return rules.hasVersion4Rules()
        ? days.checkArchivedDays(request, lookup)
        : days.checkArchivedDaysOfVersion3(request, lookup);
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
    if (isPremature(request)) {
      days.getPrematureRequests().addRequest(request, request.getTradingDay(), openDay);
    }
    results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, openDay);
  }

  /**
   * Returns whether the rejection of {@code request} belongs in the table of premature requests.
   */
  private boolean isPremature(OrderRequest request) {
    return days.isFuture(request.getTradingDay()) && rules.hasVersion4Rules();
  }

  private boolean isSelfNamingCancel(OrderRequest request) {
    return request.getAction() == Action.CANCEL
        && request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }

  /** A gateway forwards a request only for an instrument that some shard has listed. */
  private boolean mustAwaitAddition(OrderRequest request, Reason referenceError, boolean inOrder) {
    // A FIX session's reports wait for a cancel's result. Only a refused predecessor can be its
    // order.
    if (request.getAction() == Action.CANCEL && inOrder) {
      return false;
    }
    return referenceError == Reason.UNKNOWN_INSTRUMENT
        ? request.getInstrumentId() < ReferenceData.MAX_INSTRUMENT_COUNT
        : request.getFirm() >= 1
            && request.getFirm() <= commands.getControls().listing().firmCount();
  }

  private Reason findRefusal(OrderRequest request, boolean inOrder) {
    if (request.hasTerms()) {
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
