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
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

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
  private final Runnable requestResume;
  private boolean readNeeded;
  private boolean readPending;
  private boolean stopped;
  // Of the current window.
  private @Nullable GatewayChannel channel;
  private boolean logBlocked;
  private boolean refusesOnlyDominantFirms;
  private boolean hasUnknownEntries;
  private int loggedCount;
  private int skippedCount;

  LowSpaceFilter(EventLoop loop, Replica replica, ShardState state, Runnable requestResume) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.requestResume = requestResume;
  }

  /**
   * Prepares for the first queued records of {@code newChannel}.
   *
   * @param isAnyIdInFlight whether the log has unapplied requests whose IDs are unknown
   */
  void startWindow(GatewayChannel newChannel, Space space, boolean isAnyIdInFlight) {
    channel = newChannel;
    logBlocked = space == Space.EXHAUSTED;
    refusesOnlyDominantFirms = space == Space.RESERVED;
    hasUnknownEntries = isAnyIdInFlight;
    loggedCount = 0;
    skippedCount = 0;
  }

  int getSkippedCount() {
    return skippedCount;
  }

  @Override
  public Decision filterRequest(OrderRequest request, boolean idInFlight) {
    if (refusesOnlyDominantFirms && !state.getOrders().extendsDominantFirm(request)) {
      return logRequest();
    }
    if (loggedCount + skippedCount
        >= Objects.requireNonNull(channel).getRecords().getQueuedConfirmedCount()) {
      // A cancel need not wait, because the log can answer it too.
      return logBlocked || request.mayEnterOrder() ? awaitRead() : logRequest();
    }
    Lookup lookup = state.reportRecordedResult(request, this);
    if (lookup == Lookup.PENDING) {
      return Decision.WAIT;
    }
    if (lookup == Lookup.ABSENT) {
      boolean mayExecute = idInFlight || hasUnknownEntries || state.needsLogEntry(request);
      if (!logBlocked && (mayExecute || !request.mayEnterOrder())) {
        return logRequest();
      }
      onResult(mayExecute ? Reason.TIMEOUT : Reason.DISK_FULL, OrderIds.NONE, 0);
    }
    skippedCount++;
    return Decision.SKIP;
  }

  @Override
  public void onResult(Reason reason, long orderId, int tradingDay) {
    Objects.requireNonNull(channel).holdResult(loggedCount, reason, orderId, tradingDay);
  }

  /**
   * Starts to confirm the leadership for the queued records of {@code channels}, if one waits for
   * that.
   */
  void startDueRead(Collection<GatewayChannel> channels) {
    if (!readNeeded || readPending) {
      return;
    }
    readNeeded = false;
    readPending = true;
    Map<RecordQueue, Long> countsByQueue = new LinkedHashMap<>();
    channels.forEach(
        queued -> countsByQueue.put(queued.getRecords(), queued.getRecords().getAddedCount()));
    replica.confirmRead(
        confirmed -> {
          if (confirmed && !stopped) {
            countsByQueue.forEach(RecordQueue::setConfirmedCount);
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

  private Decision logRequest() {
    loggedCount++;
    return Decision.LOG;
  }

  private void finishRead() {
    readPending = false;
    readNeeded = false;
    requestResume.run();
  }
}
