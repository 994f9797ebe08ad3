package com.rivanne.replication.loop;

import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which replicas of an event loop apply committed entries, and how many. Owned by that
 * loop.
 *
 * <p>Leaders run before the iteration's writes, because clients wait for them, and followers after
 * the writes. Each of the two classes gets a minimum plus a fixed fraction of its backlog. So an
 * iteration takes under a millisecond while the loop keeps up, and grows to {@link
 * #MAX_ITERATION_BYTES} in overload, where the cost of its writes would otherwise lower capacity.
 *
 * <p>An iteration applies about 10 KiB of log while the loop keeps up, and at most about 64 KiB in
 * overload. The ledger's limits are 16 times these.
 *
 * <table>
 *   <caption>The shares of an iteration</caption>
 *   <tr><th>Replica<th>Runs<th>Bytes in one iteration
 *   <tr><td>A new leader that cannot serve yet<td>First<td>The leaders' share, while followers
 *       wait
 *   <tr><td>Other leaders, and the ledger's followers<td>Before the iteration's writes<td>8 KiB
 *       and a 16th of their backlog. A backlog under 4 KiB never waits.
 *   <tr><td>Followers<td>After the writes, once they have 64 KiB, 30 ms of requests or any other
 *       entry<td>1 KiB and a 32nd of their backlog, at most 48 KiB
 * </table>
 */
public final class ApplyScheduler {
  static final long MAX_ITERATION_BYTES = 64 << 10;
  static final long MIN_LEADER_BYTES = 8 << 10;

  /** A follower lets this much accumulate, to load its state into the CPU cache once for all. */
  public static final long BATCH_BYTES = 64 << 10;

  // About 100 µs of work.
  private static final long MIN_SLICE_BYTES = 1 << 10;
  private static final long MAX_SLICE_BYTES = MAX_ITERATION_BYTES * 3 / 4;
  private static final int BACKLOG_BYTES_PER_SLICE_BYTE = 32;
  private static final int BACKLOG_BYTES_PER_LEADER_BYTE = 16;
  // The batch of a follower that is far behind is this fraction of its backlog.
  private static final int BACKLOG_BYTES_PER_BATCH_BYTE = 16;
  // A leader with less than this does not wait for overloaded ones.
  private static final long SMALL_BACKLOG_BYTES = 4 << 10;

  public enum Priority {
    /** Its group neither trades nor seals until it has applied the earlier terms. */
    NEW_LEADER,
    LEADER,
    FOLLOWER
  }

  /** The scheduler's view of a replica. */
  public interface Applier {
    Priority getApplyPriority();

    /** Returns the size of the committed entries that a working state machine has yet to apply. */
    long getRunnableBacklogBytes();

    /** Returns whether an urgent entry has been committed since the last call. */
    boolean takeApplyRequest();

    /** Returns whether an entry is due and the state machine is not waiting for a worker. */
    boolean canApply();

    /**
     * Delivers leadership changes and reads, and applies entries until they reach {@code maxBytes}.
     * Returns their size.
     */
    long applyEntries(long maxBytes);
  }

  private static final class Batch {
    private final Applier follower;
    private long remainingBytes;

    Batch(Applier follower) {
      this.follower = follower;
      remainingBytes =
          Math.max(BATCH_BYTES, follower.getRunnableBacklogBytes() / BACKLOG_BYTES_PER_BATCH_BYTE);
    }
  }

  private final EventLoop loop;
  private final Runnable finishIteration = this::finishIteration;
  // Both are round-robin queues.
  private final ArrayDeque<Applier> leaders = new ArrayDeque<>();
  private final List<Batch> batches = new ArrayList<>();
  private long leaderBudgetBytes = MIN_LEADER_BYTES;
  // Negative after an entry that was larger than the rest of its slice.
  private long followerBudgetBytes;
  private boolean finishScheduled;

  public ApplyScheduler(EventLoop loop) {
    this.loop = loop;
  }

  /** Takes note of a replica that had input. Call {@link #applyLeaders} after the last one. */
  public void scheduleReplica(Applier replica) {
    long backlogBytes = replica.getRunnableBacklogBytes();
    if (replica.getApplyPriority() == Priority.FOLLOWER) {
      replica.applyEntries(0);
      if (replica.takeApplyRequest() || backlogBytes >= BATCH_BYTES) {
        scheduleBatch(replica);
      }
      return;
    }
    leaderBudgetBytes -=
        replica.applyEntries(backlogBytes < SMALL_BACKLOG_BYTES ? SMALL_BACKLOG_BYTES : 0);
    if (!leaders.contains(replica)) {
      queueLeader(replica);
    }
  }

  /** Queues whatever a follower has accumulated, unless it has a batch in the queue. */
  public void scheduleBatch(Applier replica) {
    if (replica.getApplyPriority() != Priority.FOLLOWER || !hasWork(replica)) {
      return;
    }
    for (Batch batch : batches) {
      if (batch.follower.equals(replica)) {
        return;
      }
    }
    batches.add(new Batch(replica));
  }

  public void removeReplica(Applier replica) {
    leaders.remove(replica);
    batches.removeIf(batch -> batch.follower.equals(replica));
  }

  /** Spends what is left of the leaders' budget, and schedules the followers' slice. */
  public void applyLeaders() {
    for (int count = leaders.size(); count > 0 && leaderBudgetBytes > 0; count--) {
      Applier leader = takeNextLeader();
      leaderBudgetBytes -= leader.applyEntries(Math.ceilDiv(leaderBudgetBytes, count));
      queueLeader(leader);
    }
    if (!finishScheduled) {
      finishScheduled = true;
      loop.deferUntilAfterWrites(finishIteration);
    }
  }

  private void queueLeader(Applier replica) {
    if (replica.getApplyPriority() != Priority.FOLLOWER && hasWork(replica)) {
      leaders.add(replica);
    }
  }

  private Applier takeNextLeader() {
    for (Applier leader : leaders) {
      if (leader.getApplyPriority() == Priority.NEW_LEADER && leader.canApply()) {
        leaders.remove(leader);
        return leader;
      }
    }
    return leaders.remove();
  }

  private void finishIteration() {
    finishScheduled = false;
    boolean hasRunnableWork = false;
    boolean hasNewLeader = false;
    long leaderBacklogBytes = 0;
    for (Applier leader : leaders) {
      leaderBacklogBytes += leader.getRunnableBacklogBytes();
      hasRunnableWork |= leader.canApply();
      hasNewLeader |= leader.getApplyPriority() == Priority.NEW_LEADER;
    }

    // Followers pause even while a new leader waits for a lookup, to leave it the workers.
    long sliceBytes = hasNewLeader ? 0 : computeSliceBytes();
    leaderBudgetBytes =
        Math.min(
            MAX_ITERATION_BYTES - sliceBytes,
            MIN_LEADER_BYTES + leaderBacklogBytes / BACKLOG_BYTES_PER_LEADER_BYTE);
    if (sliceBytes > 0) {
      applySlice(sliceBytes);
      for (Batch batch : batches) {
        hasRunnableWork |= batch.follower.canApply();
      }
    }
    if (hasRunnableWork) {
      loop.execute(this::applyLeaders);
    }
  }

  private long computeSliceBytes() {
    long backlogBytes = 0;
    for (Batch batch : batches) {
      backlogBytes += batch.follower.getRunnableBacklogBytes();
    }
    return Math.min(MAX_SLICE_BYTES, MIN_SLICE_BYTES + backlogBytes / BACKLOG_BYTES_PER_SLICE_BYTE);
  }

  /** Batches finish one at a time. One that waits for a lookup keeps its position in the queue. */
  private void applySlice(long sliceBytes) {
    followerBudgetBytes = Math.min(0, followerBudgetBytes) + sliceBytes;
    int index = 0;
    while (index < batches.size() && followerBudgetBytes > 0) {
      Batch batch = batches.get(index);
      long appliedBytes =
          batch.follower.applyEntries(Math.min(followerBudgetBytes, batch.remainingBytes));
      followerBudgetBytes -= appliedBytes;
      batch.remainingBytes -= appliedBytes;
      if (batch.remainingBytes > 0 && hasWork(batch.follower)) {
        index++;
      } else {
        batches.remove(index);
        scheduleBatch(batch.follower);
      }
    }
  }

  private static boolean hasWork(Applier replica) {
    return replica.canApply() || replica.getRunnableBacklogBytes() > 0;
  }
}
