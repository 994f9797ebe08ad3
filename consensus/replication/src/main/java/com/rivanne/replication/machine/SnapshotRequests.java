package com.rivanne.replication.machine;

import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replication.loop.LoopContext;
import java.util.ArrayDeque;
import java.util.Queue;

/** Tracks who needs a new snapshot of one replica. Owned by its event loop. */
public final class SnapshotRequests {
  private static final int REFRESH_TIMEOUT_IN_ELECTION_TIMEOUTS = 4;
  // A snapshot is stale after this fraction of ReplicationConfig.snapshotLogBytes.
  private static final int STALE_LOG_DIVISOR = 256;
  // A compaction that releases more than this fraction of the maximum heap needs a snapshot.
  private static final int RELEASED_HEAP_DIVISOR = 1024;

  private record Waiter(long minIndex, long deadlineNs, Runnable callback) {}

  private final LoopBinding binding;
  private final StateMachineLifecycle lifecycle;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private boolean requested;

  public SnapshotRequests(LoopBinding binding, StateMachineLifecycle lifecycle) {
    this.binding = binding;
    this.lifecycle = lifecycle;
  }

  /** Notes that a peer found no usable snapshot at {@code minIndex} or later. */
  public void requestSnapshot(long minIndex) {
    requested |= lifecycle.getAppliedIndex() >= minIndex;
  }

  /**
   * Replaces a stale snapshot before a peer downloads it, which spares the peer the replay. Runs
   * {@code callback} afterwards, or after a timeout.
   */
  public void refreshSnapshot(Runnable callback) {
    LoopContext context = binding.getContext();
    if (lifecycle.getLogBytesSinceSnapshot()
        <= context.config().snapshotLogBytes() / STALE_LOG_DIVISOR) {
      callback.run();
      return;
    }
    requested = true;
    long deadlineNs =
        context.loop().getTimeNs()
            + REFRESH_TIMEOUT_IN_ELECTION_TIMEOUTS * context.getElectionTimeoutNs();
    waiters.add(new Waiter(lifecycle.getAppliedIndex(), deadlineNs, callback));
  }

  /**
   * Requests a snapshot if {@code releasedBytes} is large. The heap limit no longer counts them,
   * but a restart would allocate them again for the stored snapshot and the log that follows it.
   */
  public void onCompaction(long releasedBytes) {
    requested |=
        releasedBytes > binding.getContext().host().getMaxHeapBytes() / RELEASED_HEAP_DIVISOR;
  }

  public void pollStateMachine() {
    StateMachineDriver driver = lifecycle.getDriver();
    requested |= driver != null && driver.getMachine().needsSnapshot();
  }

  public void notifyWaiters() {
    while (!waiters.isEmpty()
        && (lifecycle.getSnapshotIndex() >= waiters.element().minIndex()
            || binding.getContext().loop().getTimeNs() - waiters.element().deadlineNs() > 0)) {
      waiters.remove().callback().run();
    }
  }

  /** Starts a snapshot if one is requested or the log must shrink, and returns whether it did. */
  public boolean saveSnapshotIfDue(boolean logMustShrink) {
    boolean due = requested || (logMustShrink && lifecycle.getLogBytesSinceSnapshot() > 0);
    if (due && lifecycle.saveSnapshot()) {
      requested = false;
      return true;
    }
    return false;
  }
}
