package com.rivanne.node.matching;

import com.rivanne.history.Lookup;
import com.rivanne.matching.RequestFilter;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardState;
import com.rivanne.node.matching.BatchAdmission.Space;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Answers requests from the applied state while a shard lacks space, so that neither a refusal nor
 * a retry needs a log entry. Like a query, each answer waits until a majority has confirmed the
 * leadership. Owned by the shard's event loop.
 */
final class LowSpaceFilter implements RequestFilter, ResultListener {
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final EventLoop loop;
  private final Replica replica;
  private final ShardState state;
  private final AdmissionWindow window;
  private final Runnable requestResume;
  private boolean readNeeded;
  private boolean readPending;
  private boolean stopped;
  // Of the current window.
  private boolean logBlocked;
  private boolean refusesOnlyDominantFirms;
  private boolean hasUnknownEntries;
  private int requestIndex;

  LowSpaceFilter(
      EventLoop loop,
      Replica replica,
      ShardState state,
      AdmissionWindow window,
      Runnable requestResume) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.window = window;
    this.requestResume = requestResume;
  }

  /**
   * Prepares for the next window.
   *
   * @param isAnyIdInFlight whether the log has unapplied requests whose IDs are unknown
   */
  void startWindow(Space space, boolean isAnyIdInFlight) {
    logBlocked = space == Space.EXHAUSTED;
    refusesOnlyDominantFirms = space == Space.RESERVED;
    hasUnknownEntries = isAnyIdInFlight;
  }

  @Override
  public Decision filterRequest(int index, OrderRequest request, boolean idInFlight) {
    requestIndex = index;
    if (refusesOnlyDominantFirms && !state.getOrders().extendsDominantFirm(request)) {
      return Decision.LOG;
    }
    if (!window.isConfirmed(index)) {
      // A cancel need not wait, because the log can answer it too.
      return logBlocked || request.mayEnterOrder() ? awaitRead() : Decision.LOG;
    }
    Lookup lookup = state.reportRecordedResult(request, this);
    if (lookup == Lookup.PENDING) {
      return Decision.HOLD;
    }
    if (lookup == Lookup.ABSENT) {
      boolean mayExecute = idInFlight || hasUnknownEntries || state.needsLogEntry(request);
      if (!logBlocked && (mayExecute || !request.mayEnterOrder())) {
        return Decision.LOG;
      }
      onResult(mayExecute ? Reason.TIMEOUT : Reason.DISK_FULL, OrderIds.NONE, 0);
    }
    return Decision.SKIP;
  }

  @Override
  public void onResult(Reason reason, long orderId, int tradingDay) {
    window.answerRecord(requestIndex, reason, orderId, tradingDay);
  }

  /** Returns whether a record waits for a confirmation of the leadership that has not started. */
  boolean isReadDue() {
    return readNeeded && !readPending;
  }

  /** Starts to confirm the leadership for the queued records of {@code channels}. */
  void startRead(Collection<GatewayChannel> channels) {
    readNeeded = false;
    readPending = true;
    Map<GatewayChannel, Long> batchNumbers = new LinkedHashMap<>();
    channels.forEach(channel -> batchNumbers.put(channel, channel.getLastBatchNumber()));
    replica.confirmRead(
        confirmed -> {
          if (confirmed && !stopped) {
            batchNumbers.forEach(GatewayChannel::setConfirmedBatchNumber);
            finishRead();
          } else if (!stopped) {
            loop.schedule(RETRY_DELAY_NS, this::finishRead);
          }
        });
  }

  void stop() {
    stopped = true;
  }

  private Decision awaitRead() {
    readNeeded = true;
    return Decision.WAIT;
  }

  private void finishRead() {
    readPending = false;
    readNeeded = false;
    requestResume.run();
  }
}
