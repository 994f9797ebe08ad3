package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;

/**
 * The admission of cluster versions 1 to 4. It only replays stored logs, so its results must never
 * change. Owned by the shard's event loop.
 */
final class LegacyRequestAdmission extends Admission {
  private final ShardComponents shard;
  private final CommandProcessor commands;
  private ShardRules rules = ShardRules.INITIAL;

  LegacyRequestAdmission(ShardComponents shard) {
    super(shard);
    this.shard = shard;
    commands = shard.commands;
  }

  @Override
  void startBatch(int flags) {
    super.startBatch(flags);
    rules = shard.getRules().withLegacyFlags(flags);
    history.getDays().getInstrumentIdBounds().setEnabled(rules.separatesIdBounds());
    days.getIdReuseDays().startBatch(rules.tracksIdReuse(), days.getOpenDay());
  }

  /** Duplicate detection precedes every refusal, because "busy" claims that nothing was done. */
  @Override
  boolean applyRequest(RequestRecord record, ResultListener results) {
    OrderRequest request = record.getRequest();
    boolean inOrder = streams.isInOrder(record);
    Reason referenceError = markets.validateReferences(request, history.getShard());
    Lookup lookup =
        referenceError == Reason.NONE ? history.getRequests().findResult(request) : Lookup.ABSENT;
    if (lookup == Lookup.PENDING) {
      return false;
    }
    Reason refusal = findRefusal(request, request.hasTerms(), inOrder);
    if (reportDecision(request, lookup, results)) {
      boolean decidable = findDayError(request, lookup) == Reason.NONE;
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
    Reason dayError = findDayError(request, lookup);
    int rejectionDay =
        days.getPrematureRequests().findRecordedDay(request, request.getTradingDay());
    if (rejectionDay != RejectionTable.NOT_REJECTED
        && !(rules.prefersHistory() && days.mayRepeatEarlierDay(request, lookup, dayError))) {
      results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, rejectionDay);
    } else if (dayError != Reason.NONE) {
      results.onResult(dayError, OrderIds.NONE, 0);
    } else if (lookup == Lookup.FOUND
        && !(isPremature(request) && request.getDaySource() == DaySource.CALLER)) {
      RequestIndex requests = history.getRequests();
      results.onResult(
          requests.getFoundReason(), requests.getFoundOrderId(), requests.getFoundDay());
    } else {
      return false;
    }
    return true;
  }

  private Reason findDayError(OrderRequest request, Lookup lookup) {
    return rules.hasVersion4Rules()
        ? days.checkArchivedDays(request, lookup)
        : days.checkArchivedDaysOfVersion3(request, lookup);
  }

  @Override
  boolean isPremature(OrderRequest request) {
    return days.isFuture(request.getTradingDay()) && rules.hasVersion4Rules();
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
}
