package com.rivanne.replication.host;

import com.rivanne.raft.Entry;
import com.rivanne.raft.EntryType;
import com.rivanne.raft.Membership;
import com.rivanne.raft.Message;
import com.rivanne.raft.Placement;
import com.rivanne.raft.RaftConfig;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.GroupPolicy;
import com.rivanne.replication.HeapUsage;
import com.rivanne.replication.disk.DataDirectory.StoredReplica;
import com.rivanne.replication.disk.DeferredSnapshotLoss;
import com.rivanne.replication.disk.LogSuffix;
import com.rivanne.replication.disk.StorageLoss;
import com.rivanne.replication.leadership.LeaderLog;
import com.rivanne.replication.leadership.LeadershipPolicy;
import com.rivanne.replication.loop.ApplyScheduler;
import com.rivanne.replication.loop.ApplyScheduler.Priority;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.machine.CompatibilityMonitor;
import com.rivanne.replication.machine.SnapshotRequests;
import com.rivanne.replication.machine.StateMachineDriver;
import com.rivanne.replication.machine.StateMachineLifecycle;
import com.rivanne.replication.machine.VoterDisks;
import com.rivanne.replication.peer.ReplicaReport;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.replicationapi.Topology;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One replica on its event loop: Raft, its state machine, and flow control between them. */
final class HostedReplica implements ApplyScheduler.Applier {
  static final int TICK_MS = 10;

  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 5;
  private static final int STAGGER_TICKS = 3;
  private static final int MAX_APPEND_BYTES = 256 << 10;
  private static final int MAX_IN_FLIGHT_BYTES = 8 << 20;
  private static final long MAX_CAUGHT_UP_BACKLOG_BYTES = 2L << 20;
  // Bounds what a follower must apply before it can serve as the leader.
  private static final long MAX_BACKLOG_BYTES = 2L * MAX_IN_FLIGHT_BYTES;

  private final LoopBinding binding;
  private final GroupPolicy policy;
  private final int groupId;
  private final RaftEffects effects;
  private final RaftReplica raft;
  private final StateMachineLifecycle lifecycle;
  private final LeadershipPolicy leadership;
  private final SnapshotRequests snapshotRequests;
  private final CompatibilityMonitor compatibility;
  private final VoterDisks voterDisks;
  private final LeaderLog leaderLog = new LeaderLog();
  private Consumer<HostedReplica> flushQueue;
  private boolean flushRequested;
  private boolean applyDue;
  private boolean stopped;
  private boolean workerStalled;
  private boolean backlogFull;
  private boolean commitIndexWriteDue;
  private boolean rewritingLog;
  private long storedCommitIndex;
  private @Nullable ReplicaHost moveTarget;
  private long moveDeadlineNs;

  // The parts of a ReplicaLoad, which other threads read.
  private volatile int loopIndex;
  private volatile boolean leading;
  private volatile boolean ready;
  private volatile HeapUsage heapUsage = HeapUsage.NONE;

  HostedReplica(LoopContext context, StoredReplica stored, Consumer<HostedReplica> flushQueue) {
    this.groupId = stored.groupId();
    this.flushQueue = flushQueue;
    binding = new LoopBinding(context);
    loopIndex = context.loopIndex();
    effects = new RaftEffects(binding, groupId, this::onPersisted, this::onSnapshotNeeded);
    // After a forced recovery, the index may name other entries than the lost ones.
    storedCommitIndex = stored.loss() == StorageLoss.SNAPSHOT ? 0 : stored.commitIndex();
    if (stored.loss() == StorageLoss.SNAPSHOT) {
      effects.deferSnapshotLoss(
          new DeferredSnapshotLoss(
              stored.raftState(), stored.markedDamaged(), stored.orphanedSuffix()));
    }
    raft =
        new RaftReplica(
            createRaftConfig(context),
            context.arbiter(),
            stored.raftState(),
            context.loop().getRandom(),
            effects);
    lifecycle = new StateMachineLifecycle(binding, stored, raft, this::requestFlush);
    snapshotRequests = new SnapshotRequests(binding, lifecycle);
    compatibility = new CompatibilityMonitor(binding, groupId, raft, lifecycle);
    voterDisks = new VoterDisks(binding, raft);
    policy = context.factory().getGroupPolicy();
    leadership =
        new LeadershipPolicy(
            raft,
            context.getCluster().getGroupName(groupId),
            policy,
            context.getElectionTimeoutNs());
    followPlacement();
  }

  int getGroupId() {
    return groupId;
  }

  /** Returns the executor of the loop that owns this replica when a task runs. Thread-safe. */
  Executor getExecutor() {
    return binding;
  }

  /** Thread-safe. */
  ReplicaLoad getLoad() {
    return new ReplicaLoad(groupId, loopIndex, leading, ready, effects.getAppendedBytes());
  }

  /** Returns the last sample of the state machine's estimate. Thread-safe. */
  HeapUsage getHeapUsage() {
    return heapUsage;
  }

  RaftReplica getRaft() {
    return raft;
  }

  StateMachineLifecycle getLifecycle() {
    return lifecycle;
  }

  SnapshotRequests getSnapshotRequests() {
    return snapshotRequests;
  }

  CompatibilityMonitor getCompatibility() {
    return compatibility;
  }

  ReplicaStatus getStatus() {
    StateMachineDriver driver = lifecycle.getDriver();
    return new ReplicaStatus(
        groupId,
        raft.getStatus(),
        lifecycle.getAppliedIndex(),
        isCaughtUp(),
        raft.isLeader() && !isNewLeader(),
        driver != null && driver.getMachine().needsOperatorEntries(),
        getDiskCondition(),
        compatibility.getStatus());
  }

  /**
   * Returns the last index of the log that this or an earlier process knew to be committed. Only a
   * forced recovery uses it; Raft learns its commit index from a leader.
   */
  long getKnownCommitIndex() {
    return Math.clamp(storedCommitIndex, raft.getCommitIndex(), raft.getLastIndex());
  }

  /** Returns whether the group no longer needs this replica, and {@link #stop} is possible now. */
  boolean isRemovable() {
    Membership membership = raft.getMembership();
    // A replica that has lost its log adopts any membership, even one from before it joined.
    return membership.excludesNode(binding.getContext().nodeId())
        && membership.target().revision() >= binding.getContext().getCluster().revision()
        && lifecycle.canStopReplica();
  }

  /** Runs {@code onStopped} on the event loop after the replica's last use of its storage. */
  void stop(Runnable onStopped) {
    stopped = true;
    lifecycle.stopReplica(onStopped);
  }

  boolean isStopped() {
    return stopped;
  }

  void onTick() {
    raft.onTick();
    snapshotRequests.notifyWaiters();
    commitIndexWriteDue = true;
    requestFlush();
  }

  void onMessage(int peerId, Message message) {
    if (lifecycle.isInDryRun() || stopped) {
      return;
    }

    // The leader sends dropped entries again, so a slow disk or state machine bounds memory.
    // No leader is elected without orphaned entries, so they may use the reserve of space.
    if (message.isBulk()
        && (binding.getContext().disk().isCongested()
            || checkBacklogFull()
            || (message.body() instanceof Message.Append && isSavingSpace()))) {
      return;
    }
    raft.onMessage(peerId, message);
    applyDue |= message.body() instanceof Message.CommitNotice;
    requestFlush();
  }

  void onConnectionChange(int peerId, boolean connected) {
    if (connected) {
      raft.onPeerConnected(peerId);
    } else {
      raft.onPeerDisconnected(peerId);
      compatibility.onPeerDisconnected(peerId);
    }
    requestFlush();
  }

  /** Takes the assertion that the disk is current. Returns false if it is known to be damaged. */
  boolean trustDisk() {
    requestFlush();
    return raft.trustDisk();
  }

  /**
   * Called periodically. Moves leadership away from a replica that could not serve requests.
   *
   * @param loopBacklogBytes the runnable backlog of all replicas of the event loop
   */
  void checkHealth(long loopBacklogBytes) {
    followPlacement();
    compatibility.checkPeers();
    lifecycle.pollTransitions();
    lifecycle.getBackupPin().checkLease();
    snapshotRequests.pollStateMachine();
    StateMachineDriver driver = lifecycle.getDriver();
    workerStalled = driver != null && driver.getHandle().detectStall();
    if (driver != null) {
      HeapUsage usage = driver.getMachine().estimateHeapUsage();
      heapUsage =
          usage.withHeldBackups(lifecycle.getBackupPin().estimateHeapBytes(usage.backupBytes()));
    }
    boolean diskHealthy = getDiskCondition() == DiskCondition.HEALTHY;
    boolean healthy =
        !binding.getContext().leadershipFlags().isAvoidingLeadership()
            && isCaughtUp()
            && (diskHealthy || canLeadWithoutReserve());
    if (healthy && !diskHealthy) {
      raft.getMembership().voterIds().stream()
          .filter(voterDisks::isHealthy)
          .forEach(leadership::requestLeader);
    }
    boolean loopCaughtUp = loopBacklogBytes <= MAX_CAUGHT_UP_BACKLOG_BYTES;
    boolean slow = binding.getContext().leadershipFlags().getSlowNodeDetector().isSlow();
    leadership.checkLeadership(
        new LeadershipPolicy.LocalCondition(
            healthy,
            loopCaughtUp,
            slow,
            isNewLeader(),
            driver == null ? 0 : driver.getMachine().getConnectivity(),
            binding.getContext().leadershipFlags().areLeadersBalanced()));
    leaderLog.logChange(binding.getContext().getCluster(), groupId, raft);
    leading = raft.isLeader();
    ready = healthy && diskHealthy && loopCaughtUp && !slow && raft.isCurrent();
    if (moveTarget != null && getTimeNs() - moveDeadlineNs > 0) {
      setMoveTarget(null);
    }
    requestFlush();
  }

  /** Returns the number of records that the state machine has moved. */
  int compactState() {
    StateMachineDriver driver = lifecycle.getDriver();
    if (driver == null) {
      return 0;
    }
    long previousBytes = driver.getMachine().estimateHeapUsage().stateBytes();
    int movedCount = driver.getMachine().compactState();
    snapshotRequests.onCompaction(
        previousBytes - driver.getMachine().estimateHeapUsage().stateBytes());
    return movedCount;
  }

  void requestLeader(int nodeId) {
    leadership.requestLeader(nodeId);
    requestFlush();
  }

  /** Pauses proposals, so that a leader has answered all of them by the time it moves. */
  void startMove(ReplicaHost target) {
    if (moveTarget == null && target.getLoopIndex() != loopIndex) {
      moveDeadlineNs = getTimeNs() + binding.getContext().getElectionTimeoutNs();
      setMoveTarget(target);
      requestFlush();
    }
  }

  /** Returns the target of a move that can be carried out now, or null. */
  @Nullable ReplicaHost findDueMove() {
    boolean due =
        moveTarget != null
            && lifecycle.getDriver() != null
            && !lifecycle.isInDryRun()
            && (!raft.isLeader() || lifecycle.getAppliedIndex() == raft.getLastIndex());
    return due ? moveTarget : null;
  }

  /** Ends the current loop's ownership. The caller then removes it from the flush queue. */
  void detachFromLoop() {
    setMoveTarget(null);
    StateMachineDriver driver = Objects.requireNonNull(lifecycle.getDriver());
    // Their callbacks may use the connections of this loop.
    driver.getHandle().getReads().failReads();
    binding.getContext().factory().detachMachine(driver.getMachine());
    binding.detach();
    flushRequested = false;
  }

  void attachToLoop(LoopContext newContext, Consumer<HostedReplica> newFlushQueue) {
    flushQueue = newFlushQueue;
    binding.attach(newContext);
    loopIndex = newContext.loopIndex();
    StateMachineDriver driver = Objects.requireNonNull(lifecycle.getDriver());
    newContext.factory().attachMachine(driver.getMachine());
    requestFlush();
  }

  /** Returns whether it follows a leader that has applied all earlier terms. */
  boolean hasServingLeader() {
    if (raft.isLeader()
        || raft.getLeaderId() == RaftReplica.NO_LEADER
        || raft.getLastIndex() == raft.getBaseIndex()) {
      return false;
    }
    Entry lastEntry = raft.getEntry(raft.getLastIndex());
    return lastEntry.type() == EntryType.COMMAND && lastEntry.term() == raft.getTerm();
  }

  /** Emits Raft's writes and messages. */
  void flushRaft() {
    flushRequested = false;
    raft.flush();
    if (commitIndexWriteDue && raft.getCommitIndex() > storedCommitIndex) {
      commitIndexWriteDue = false;
      storedCommitIndex = raft.getCommitIndex();
      binding.getContext().disk().appendCommitIndex(groupId, storedCommitIndex);
    }
  }

  /**
   * Appends the entries after the snapshot again, so that the log can recycle their segments. They
   * cannot be dropped, because this replica's acknowledgement may have committed them.
   */
  void rewriteLog() {
    if (rewritingLog) {
      return;
    }
    rewritingLog = true;
    // Afterwards, the stored log equals the one in memory.
    raft.flush();
    LogSuffix suffix = effects.getOrphanedSuffix();
    if (suffix == null) {
      long snapshotIndex = lifecycle.getSnapshotIndex();
      LongStream indexes = LongStream.rangeClosed(snapshotIndex + 1, raft.getLastIndex());
      suffix = new LogSuffix(snapshotIndex, indexes.mapToObj(raft::getEntry).toList());
    }
    Runnable onSynced = binding.bindCallback(() -> rewritingLog = false);
    binding.getContext().disk().rewriteLog(groupId, suffix, onSynced);
    requestFlush();
  }

  @Override
  public long getRunnableBacklogBytes() {
    return lifecycle.getDriver() == null || workerStalled ? 0 : getBacklogBytes();
  }

  @Override
  public Priority getApplyPriority() {
    if (!raft.isLeader() && !policy.followersServeClients()) {
      return Priority.FOLLOWER;
    }
    return isNewLeader() ? Priority.NEW_LEADER : Priority.LEADER;
  }

  /** Returns whether the replica has won an election, but cannot serve yet. */
  private boolean isNewLeader() {
    return raft.isLeader() && lifecycle.getAppliedIndex() < raft.getTermStartIndex();
  }

  @Override
  public boolean takeApplyRequest() {
    boolean requested = applyDue;
    applyDue = false;
    return requested;
  }

  @Override
  public boolean canApply() {
    StateMachineDriver driver = lifecycle.getDriver();
    return driver != null && driver.canApply();
  }

  @Override
  public long applyEntries(long maxBytes) {
    int factor = policy.applyBudgetFactor();
    long appliedBytes = lifecycle.driveMachine(factor * maxBytes);
    return Math.ceilDiv(appliedBytes, factor);
  }

  void requestFlush() {
    if (!flushRequested && !stopped) {
      flushRequested = true;
      flushQueue.accept(this);
    }
  }

  /** A group that cannot move has nodes of its own, and so has no load to spread either. */
  private void followPlacement() {
    Topology cluster = binding.getContext().getCluster();
    if (groupId < cluster.getMovableGroupCount()) {
      List<Integer> nodeIds = cluster.getReplicaNodeIds(groupId);
      raft.requestPlacement(new Placement(cluster.revision(), nodeIds));
      int preferredId = nodeIds.getFirst();
      leadership.setPreferredLeader(
          voterDisks.isHealthy(preferredId) ? preferredId : RaftReplica.NO_LEADER);
    }
  }

  private void setMoveTarget(@Nullable ReplicaHost target) {
    moveTarget = target;
    StateMachineDriver driver = lifecycle.getDriver();
    if (driver != null) {
      driver.getHandle().setProposalsPaused(target != null);
    }
  }

  private long getTimeNs() {
    return binding.getContext().loop().getTimeNs();
  }

  private void onPersisted(long writeNumber) {
    raft.onPersisted(writeNumber);
    requestFlush();
  }

  private void onSnapshotNeeded(int leaderId, long minIndex) {
    binding.execute(() -> lifecycle.requestSnapshot(leaderId, minIndex));
  }

  private DiskCondition getDiskCondition() {
    DiskCondition shared = binding.getContext().disk().getCondition();
    if (shared != DiskCondition.HEALTHY && shared != DiskCondition.MEMORY_LOW) {
      return shared;
    }
    if (lifecycle.isRepairing()) {
      return DiskCondition.CORRUPT;
    }
    return workerStalled ? DiskCondition.STALLED : shared;
  }

  /**
   * A group without a healthy majority refuses orders under any leader. It must still be able to
   * change its leader and its members, so there a lack of disk space or heap excludes no replica.
   */
  private boolean canLeadWithoutReserve() {
    return !binding.getContext().disk().isStalled()
        && !workerStalled
        && !voterDisks.hasHealthyMajority();
  }

  /** Returns whether the disk is almost exhausted and the leader does not need this replica. */
  boolean isSavingSpace() {
    if (raft.isLeader() || !binding.getContext().disk().isReserveExhausted()) {
      return false;
    }
    ReplicaReport report = compatibility.findReport(raft.getLeaderId());
    return report == null
        || !report.needsLowSpaceVoters()
        || !raft.getMembership().isVoter(binding.getContext().nodeId());
  }

  /** A full backlog stays full until it has space for all that the leader will then send. */
  private boolean checkBacklogFull() {
    backlogFull = getBacklogBytes() > MAX_BACKLOG_BYTES - (backlogFull ? MAX_IN_FLIGHT_BYTES : 0);
    return backlogFull;
  }

  private boolean isCaughtUp() {
    return lifecycle.getDriver() != null
        && !lifecycle.isInDryRun()
        && getBacklogBytes() <= MAX_CAUGHT_UP_BACKLOG_BYTES;
  }

  /** Returns the size of the committed entries that are not applied yet. */
  private long getBacklogBytes() {
    return raft.getLogBytesAfter(lifecycle.getAppliedIndex())
        - raft.getLogBytesAfter(raft.getCommitIndex());
  }

  private static RaftConfig createRaftConfig(LoopContext context) {
    int electionTicks = context.getCluster().electionTimeoutMs() / TICK_MS;
    return new RaftConfig(
        context.nodeId(),
        context.lineageId(),
        Math.max(1, electionTicks / HEARTBEATS_PER_ELECTION_TIMEOUT),
        electionTicks,
        STAGGER_TICKS,
        MAX_APPEND_BYTES,
        MAX_IN_FLIGHT_BYTES);
  }
}
