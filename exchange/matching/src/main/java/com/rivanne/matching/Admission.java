package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.history.Lookup;
import com.rivanne.history.ShardHistory;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.settlement.ShardEpochs;

/**
 * Decides whether a logged request is a repeat, is refused, or reaches the matching engine. This
 * class has the rules that all cluster versions share. They also replay stored logs, so a new rule
 * belongs in {@link RequestAdmission}. Owned by the shard's event loop.
 */
abstract sealed class Admission permits RequestAdmission, LegacyRequestAdmission {
  final ShardHistory history;
  final ShardEpochs epochs;
  final Markets markets;
  final StreamTable streams;
  final MatchingEngine engine;
  final SessionTable sessions;
  final TradingDays days;
  boolean diskFull;

  Admission(ShardComponents shard) {
    history = shard.history;
    epochs = shard.epochs;
    markets = shard.markets;
    streams = shard.streams;
    engine = shard.engine;
    sessions = shard.commands.getSessions();
    days = shard.days;
  }

  /** Call before the first request of a batch, and again whenever that batch is resumed. */
  void startBatch(int flags) {
    diskFull = (flags & ShardEntries.DISK_FULL) != 0;
  }

  /** Call after {@link #startBatch} and the seal that the batch requires. */
  void startRequests() {}

  /** Gives {@code record} one result, or returns false if the call must be repeated. */
  abstract boolean applyRequest(RequestRecord record, ResultListener results);

  /**
   * Continues the engine's suspended order, whose ID is used by now, in place of {@link
   * #applyRequest}. Returns false if the call must be repeated.
   */
  boolean resumeOrder(RequestRecord record, ResultListener results) {
    boolean decided = engine.resumeOrder(record.getRequest(), results);
    if (decided) {
      streams.advanceStream(record);
    }
    return decided;
  }

  /**
   * Returns whether the rejection of {@code request} belongs in the table of premature requests.
   */
  abstract boolean isPremature(OrderRequest request);

  /** Returns whether the shard's window is full, or it waits for a step or for the reopening. */
  final boolean isWaitingForLedger() {
    return epochs.isWindowFull() || engine.getAuctions().refusesOrders();
  }

  final Reason findRefusal(OrderRequest request, boolean mayEnterOrder, boolean inOrder) {
    if (mayEnterOrder) {
      if (isWaitingForLedger()) {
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

  final void rejectFutureRequest(OrderRequest request, Lookup lookup, ResultListener results) {
    int openDay = history.getDays().getOpenDay();
    if (lookup == Lookup.ABSENT) {
      history.getRecorder().appendRejected(request, Reason.TRADING_DAY_NOT_OPEN);
    }
    if (isPremature(request)) {
      days.getPrematureRequests().addRequest(request, request.getTradingDay(), openDay);
    }
    results.onResult(Reason.TRADING_DAY_NOT_OPEN, OrderIds.NONE, openDay);
  }

  final void advanceStream(RequestRecord record, boolean inOrder) {
    if (inOrder) {
      streams.advanceStream(record);
    }
  }

  static boolean isSelfNamingCancel(OrderRequest request) {
    return request.getAction() == Action.CANCEL
        && request.getOriginalClientOrderId().equals(request.getClientOrderId());
  }
}
