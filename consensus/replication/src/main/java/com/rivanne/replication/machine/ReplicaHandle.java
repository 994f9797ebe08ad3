package com.rivanne.replication.machine;

import com.rivanne.codec.ClusterVersions;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.Replica;
import com.rivanne.replication.Replica.ReadCallback;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replication.snapshot.SnapshotWriter;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The {@link Replica} of one state machine instance. It has no effect once that has stopped. */
public final class ReplicaHandle implements Replica {
  private static final int STALL_TIMEOUT_IN_ELECTION_TIMEOUTS = 6;
  // One merge or scan can legitimately take many seconds.
  private static final int BULK_STALL_TIMEOUT_FACTOR = 10;

  /** The first call of {@link #advanceTerm} with {@code minTerm} in {@code term}. */
  private record TermRequest(long term, long minTerm, long readRound) {}

  private final LoopBinding binding;
  private final int groupId;
  private final RaftReplica raft;
  private final SnapshotWriter snapshotWriter;
  private final Runnable requestFlush;
  private final Consumer<String> onCorruption;
  private final PendingReads reads;
  private final VoterDisks voterDisks;
  private final WorkerGroup workers;
  private final Executor writer;
  private @Nullable TermRequest termRequest;
  private boolean proposalsPaused;
  private boolean majoritySlow;
  private long appliedIndex;
  private int clusterVersion;
  private boolean suspended;
  private boolean stopped;

  ReplicaHandle(
      LoopBinding binding,
      int groupId,
      RaftReplica raft,
      SnapshotWriter snapshotWriter,
      Runnable requestFlush,
      Consumer<String> onCorruption) {
    this.binding = binding;
    this.groupId = groupId;
    this.raft = raft;
    this.snapshotWriter = snapshotWriter;
    this.requestFlush = requestFlush;
    this.onCorruption = onCorruption;
    reads = new PendingReads(raft);
    voterDisks = new VoterDisks(binding, raft);
    workers = new WorkerGroup(binding.getContext().host(), e -> reportCorruption(e.getFileName()));
    writer = workers.createWorker("replica-writer", WorkerKind.BACKGROUND, getStallTimeoutNs());
  }

  public void setProposalsPaused(boolean paused) {
    proposalsPaused = paused;
  }

  /** Returns whether a worker of the state machine has stalled. Call periodically. */
  public boolean detectStall() {
    return workers.detectStall(binding.getContext().loop().getTimeNs());
  }

  /** Returns an object that only tasks of {@link #getWriter} may use. Thread-safe. */
  SnapshotWriter getSnapshotWriter() {
    return snapshotWriter;
  }

  public PendingReads getReads() {
    return reads;
  }

  void setAppliedIndex(long appliedIndex) {
    this.appliedIndex = appliedIndex;
  }

  void setClusterVersion(int clusterVersion) {
    this.clusterVersion = clusterVersion;
  }

  void setMajoritySlow(boolean slow) {
    majoritySlow = slow;
  }

  boolean isVersionSupported() {
    return clusterVersion <= binding.getContext().config().maxClusterVersion();
  }

  boolean isSuspended() {
    return suspended;
  }

  void setSuspended(boolean suspended) {
    this.suspended = suspended;
  }

  /** Stops {@code machine}, and runs {@code onDrained} on any thread once its workers are idle. */
  void stopMachine(StateMachine machine, Runnable onDrained) {
    stopped = true;
    reads.failReads();
    machine.onStop();
    workers.drainTasks(onDrained);
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public boolean isLeader() {
    return !stopped
        && appliedIndex >= raft.getTermStartIndex()
        && clusterVersion >= ClusterVersions.MIN_WRITABLE
        && isVersionSupported();
  }

  @Override
  public boolean hasUnappliedEntries() {
    return appliedIndex < raft.getLastIndex();
  }

  @Override
  public int getLeaderId() {
    return raft.getLeaderId();
  }

  @Override
  public long getTerm() {
    return raft.getTerm();
  }

  @Override
  public List<Integer> getVoterIds() {
    return raft.getMembership().voterIds();
  }

  @Override
  public long proposeEntry(byte[] payload) {
    return prepareProposal(payload.length) ? raft.proposeEntry(payload) : NOT_PROPOSED;
  }

  @Override
  public long proposeBatch(byte[] payload, int length) {
    return prepareProposal(length) ? raft.proposeBatch(payload, length) : NOT_PROPOSED;
  }

  /** Returns whether Raft may be offered an entry of {@code length} bytes now. */
  private boolean prepareProposal(int length) {
    if (length == 0 || length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "payload length " + length + " is outside 1.." + MAX_ENTRY_BYTES);
    }
    if (!isLeader() || proposalsPaused || binding.getContext().disk().isCongested()) {
      return false;
    }
    requestFlush.run();
    return true;
  }

  @Override
  public void confirmRead(ReadCallback callback) {
    reads.addRead(callback);
    requestFlush.run();
  }

  @Override
  public void advanceTerm(long minTerm) {
    // Not at once, because the caller may be a callback of the Raft replica.
    binding.execute(
        () -> {
          if (!isLeader()) {
            return;
          }
          TermRequest request = termRequest;
          if (request == null || request.term() != getTerm() || request.minTerm() < minTerm) {
            termRequest = new TermRequest(getTerm(), minTerm, raft.requestRead());
          } else if (raft.isReadConfirmedByAll(request.readRound())) {
            raft.fenceTerms(minTerm);
          }
          requestFlush.run();
        });
  }

  @Override
  public void resumeApply() {
    suspended = false;
    requestFlush.run();
  }

  @Override
  public boolean isDiskSpaceLow() {
    return voterDisks.hasCondition(DiskCondition.SPACE_LOW) && !voterDisks.hasWritableMajority();
  }

  @Override
  public boolean isMajoritySlow() {
    return majoritySlow;
  }

  @Override
  public boolean isNodeSlow() {
    return binding.getContext().leadershipFlags().getSlowNodeDetector().isSlow();
  }

  @Override
  public boolean isMemoryLow() {
    return voterDisks.hasCondition(DiskCondition.MEMORY_LOW);
  }

  @Override
  public long getMaxHeapBytes() {
    return binding.getContext().host().getMaxHeapBytes();
  }

  @Override
  public boolean isStateNearHeapLimit() {
    return voterDisks.hasStateNearHeapLimit();
  }

  @Override
  public void reportCorruption(String fileName) {
    Runnable report =
        () -> {
          if (!stopped) {
            onCorruption.accept(fileName);
          }
        };
    binding.execute(report);
  }

  @Override
  public Executor getWriter() {
    return writer;
  }

  @Override
  public Executor createWorker(String name, WorkerKind kind) {
    boolean isBulk = kind == WorkerKind.BACKGROUND || kind == WorkerKind.SCAN;
    int factor = isBulk ? BULK_STALL_TIMEOUT_FACTOR : 1;
    return workers.createWorker(name, kind, factor * getStallTimeoutNs());
  }

  private long getStallTimeoutNs() {
    return STALL_TIMEOUT_IN_ELECTION_TIMEOUTS * binding.getContext().getElectionTimeoutNs();
  }
}
