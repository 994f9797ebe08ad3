package com.rivanne.matching;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.history.Lookup;
import com.rivanne.history.RequestIndex;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.Timestamps;

/**
 * Answers the logged requests whose firm or instrument the shard lacks, or lacked when it rejected
 * an earlier attempt. Owned by the shard's event loop.
 */
final class ReferenceAdmission {
  private final int shard;
  private final ReferenceRejections rejections;
  private final CommandProcessor commands;
  private final TradingDays days;
  private final RequestIndex requests;

  ReferenceAdmission(ShardComponents components) {
    shard = components.history.getShard();
    rejections = components.referenceRejections;
    commands = components.commands;
    days = components.days;
    requests = components.history.getRequests();
  }

  boolean hasRejections() {
    return !rejections.isEmpty();
  }

  /** Returns whether a request with valid references repeats one that was rejected for them. */
  boolean repeatsRejectedRequest(OrderRequest request, Lookup lookup) {
    ReferenceRejection stored = rejections.findRejection(request, days.getOpenDay());
    if (stored == null
        || (stored.hasWrongLetterCase() && mayRepeatEarlierUse(request, lookup, stored))) {
      return false;
    }
    // Nothing executes before its firm and instrument are added.
    Reason archiveError =
        days.mayHaveArchivedReuse(stored) ? days.checkArchivedDays(request, lookup) : Reason.NONE;
    return !days.mayRepeatEarlierDay(request, lookup, archiveError);
  }

  /**
   * Returns whether a day that is not archived has rejected a request without a transact time under
   * this ID. The rejection has no terms, so {@code request} may be its retry.
   */
  boolean hasRejectionOfAnotherInterface(OrderRequest request) {
    ReferenceRejection stored =
        rejections.findRejectionOfAnyDay(request, request.getClientOrderId());
    return stored != null
        && stored.transactTimeUs() == Timestamps.NONE
        && !days.mayHaveArchivedReuse(stored);
  }

  /** Call when {@code cancel} has used its original ID up. */
  void onUsedUpId(OrderRequest cancel) {
    ReferenceRejection stored =
        rejections.findRejectionOfAnyDay(cancel, cancel.getOriginalClientOrderId());
    if (stored != null && stored.hasWrongLetterCase() && stored.tradingDay() == days.getOpenDay()) {
      days.getIdRejections().addLaterCancel(cancel, days.getOpenDay());
    }
  }

  /** A rejection of another letter case can follow a use of the ID, which keeps its result. */
  private boolean mayRepeatEarlierUse(
      OrderRequest request, Lookup lookup, ReferenceRejection stored) {
    boolean isEarlierUse =
        lookup == Lookup.FOUND
            && requests.getFoundSendDay() <= stored.tradingDay()
            && !days.getIdRejections().precedesCancel(request, requests.getFoundDay());
    return isEarlierUse || days.checkArchivedDays(request, lookup) != Reason.NONE;
  }

  /**
   * Gives {@code request} its result, and returns whether that is final.
   *
   * @param referenceError {@link Reason#NONE} only after {@link #repeatsRejectedRequest}
   */
  boolean answerRequest(
      OrderRequest request, Reason referenceError, boolean inOrder, ResultListener results) {
    if (!canBeAdded(request)) {
      results.onResult(referenceError, OrderIds.NONE, 0);
      return true;
    }
    ReferenceRejection stored = rejections.findRejection(request, days.getOpenDay());
    Reason refusal = stored == null ? findRefusal(request, referenceError, inOrder) : Reason.NONE;
    if (refusal == Reason.NONE) {
      ReferenceRejection rejection =
          stored == null
              ? ReferenceRejection.forRequest(request, referenceError)
                  .extendTo(days.getOpenDay(), Timestamps.NONE)
              : stored.extendTo(0, request.getTransactTimeUs());
      if (rejections.tryAddRejection(rejection, days.getOpenDay())) {
        results.onResult(rejection.reason(), OrderIds.NONE, rejection.tradingDay());
        return true;
      }
      refusal = Reason.RATE_LIMITED;
    }
    results.onResult(refusal, OrderIds.NONE, 0);
    return false;
  }

  private boolean canBeAdded(OrderRequest request) {
    return request.getFirm() >= 1
        && request.getFirm() <= ClusterConfig.MAX_FIRM_COUNT
        && (ReferenceData.isValidInstrumentId(request.getInstrumentId())
            || ReferenceData.getWildcardShard(request) == shard);
  }

  private Reason findRefusal(OrderRequest request, Reason referenceError, boolean inOrder) {
    // A gateway forwards a request only for an instrument that some shard has listed.
    boolean isBeingAdded =
        referenceError == Reason.UNKNOWN_INSTRUMENT
            || request.getFirm() <= commands.getControls().listing().firmCount();
    // A FIX session's reports wait for these results, and an addition can stay unfinished.
    boolean needsFinalResult = request.getAction() == Action.CANCEL || request.isResolveOnly();
    if (isBeingAdded && !(needsFinalResult && inOrder)) {
      return Reason.NO_LEADER;
    }
    return inOrder ? Reason.NONE : Reason.OUT_OF_ORDER;
  }
}
