package com.rivanne.replication.loop;

import static com.rivanne.replication.loop.ApplyScheduler.BATCH_BYTES;
import static com.rivanne.replication.loop.ApplyScheduler.MAX_ITERATION_BYTES;
import static com.rivanne.replication.loop.ApplyScheduler.MIN_LEADER_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.loop.ApplyScheduler.Priority;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ApplySchedulerTest {
  private static final long ENTRY_BYTES = 512;
  private static final long LARGE_BACKLOG_BYTES = 8 << 20;

  private final Simulator simulator = new Simulator(1);
  private final ApplyScheduler scheduler =
      new ApplyScheduler(simulator.startNode(0, 1).getEventLoop(0));

  @Test
  void shouldBoundAnIterationButServeSmallBacklogsAtOnce() {
    FakeReplica overloaded = addReplica(Priority.LEADER, LARGE_BACKLOG_BYTES);
    scheduler.applyLeaders();
    FakeReplica quiet = addReplica(Priority.LEADER, ENTRY_BYTES);
    scheduler.applyLeaders();

    assertThat(overloaded.appliedBytes).isEqualTo(MIN_LEADER_BYTES);
    assertThat(quiet.backlogBytes).isZero();
    runUntil(() -> overloaded.backlogBytes == 0);
    assertThat(overloaded.largestRunBytes).isEqualTo(MAX_ITERATION_BYTES - (1 << 10));
  }

  @Test
  void shouldSpreadTheBacklogOfAShortStallOverShortIterations() {
    FakeReplica leader = addReplica(Priority.LEADER, MAX_ITERATION_BYTES);

    runUntil(() -> leader.backlogBytes == 0);

    assertThat(leader.largestRunBytes).isBetween(MIN_LEADER_BYTES, MAX_ITERATION_BYTES / 5);
  }

  @Test
  void shouldLetAFollowerAccumulateUntilItsBatchIsFullOrDue() {
    FakeReplica partial = addReplica(Priority.FOLLOWER, BATCH_BYTES - ENTRY_BYTES);
    FakeReplica full = addReplica(Priority.FOLLOWER, BATCH_BYTES);

    runUntil(() -> full.backlogBytes == 0);
    assertThat(partial.appliedBytes).isZero();
    assertThat(full.largestRunBytes).isLessThan(BATCH_BYTES / 16);

    scheduler.scheduleBatch(partial);
    runUntil(() -> partial.backlogBytes == 0);
  }

  @Test
  void shouldGiveMostOfASaturatedLoopToFollowersInProportionToTheirBacklogs() {
    FakeReplica leader = addReplica(Priority.LEADER, LARGE_BACKLOG_BYTES);
    FakeReplica near = addReplica(Priority.FOLLOWER, LARGE_BACKLOG_BYTES / 4);
    FakeReplica far = addReplica(Priority.FOLLOWER, LARGE_BACKLOG_BYTES);

    runUntil(() -> far.backlogBytes < LARGE_BACKLOG_BYTES / 2);

    assertThat(near.appliedBytes).isBetween(far.appliedBytes / 5, far.appliedBytes / 3);
    assertThat(leader.appliedBytes).isBetween(far.appliedBytes / 3, far.appliedBytes / 2);
  }

  @Test
  void shouldRunOnlyANewLeaderUntilItCanServe() {
    FakeReplica follower = addReplica(Priority.FOLLOWER, LARGE_BACKLOG_BYTES);
    FakeReplica leader = addReplica(Priority.LEADER, LARGE_BACKLOG_BYTES);
    FakeReplica newLeader = addReplica(Priority.NEW_LEADER, LARGE_BACKLOG_BYTES);

    runUntil(() -> newLeader.backlogBytes <= MAX_ITERATION_BYTES);

    assertThat(leader.appliedBytes + follower.appliedBytes).isZero();
    runUntil(() -> leader.backlogBytes + follower.backlogBytes == 0);
  }

  @Test
  void shouldSkipASuspendedFollowerAndResumeItFirst() {
    FakeReplica first = addReplica(Priority.FOLLOWER, BATCH_BYTES);
    FakeReplica second = addReplica(Priority.FOLLOWER, BATCH_BYTES);
    first.suspended = true;
    runUntil(() -> second.appliedBytes > 0);
    long appliedBytesAtResume = second.appliedBytes;

    first.suspended = false;
    runUntil(() -> first.backlogBytes < BATCH_BYTES / 2);

    assertThat(second.appliedBytes).isEqualTo(appliedBytesAtResume);
  }

  @Test
  void shouldApplyASmallBacklogOnlyOnRequest() {
    FakeReplica waiting = addReplica(Priority.FOLLOWER, ENTRY_BYTES);
    FakeReplica urgent = addReplica(Priority.FOLLOWER, ENTRY_BYTES);

    urgent.applyRequested = true;
    scheduler.scheduleReplica(urgent);
    runUntil(() -> urgent.backlogBytes == 0);

    assertThat(waiting.appliedBytes).isZero();
  }

  private FakeReplica addReplica(Priority priority, long backlogBytes) {
    var replica = new FakeReplica(priority, backlogBytes);
    scheduler.scheduleReplica(replica);
    return replica;
  }

  private void runUntil(BooleanSupplier condition) {
    scheduler.applyLeaders();
    simulator.runUntil(condition, Duration.ofSeconds(30));
  }

  private static final class FakeReplica implements ApplyScheduler.Applier {
    private final Priority priority;
    private long backlogBytes;
    private long appliedBytes;
    private long largestRunBytes;
    private boolean suspended;
    private boolean applyRequested;

    FakeReplica(Priority priority, long backlogBytes) {
      this.priority = priority;
      this.backlogBytes = backlogBytes;
    }

    @Override
    public Priority getApplyPriority() {
      return priority;
    }

    @Override
    public long getRunnableBacklogBytes() {
      return backlogBytes;
    }

    @Override
    public boolean takeApplyRequest() {
      return applyRequested;
    }

    @Override
    public boolean canApply() {
      return backlogBytes > 0 && !suspended;
    }

    @Override
    public long applyEntries(long maxBytes) {
      long runBytes = 0;
      while (runBytes < maxBytes && canApply()) {
        runBytes += ENTRY_BYTES;
        backlogBytes -= ENTRY_BYTES;
      }
      appliedBytes += runBytes;
      largestRunBytes = Math.max(largestRunBytes, runBytes);
      return runBytes;
    }
  }
}
