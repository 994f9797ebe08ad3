package com.rivanne.replication;

import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.concurrent.Executor;

/** A state machine's view of its Raft group. Call on the event loop unless noted otherwise. */
public interface Replica {
  int NO_LEADER = -1;
  long NOT_PROPOSED = -1;

  /** Fits the largest configuration of a shard, and with a full append into one frame. */
  int MAX_ENTRY_BYTES = 6 << 20;

  /** Thread-safe. */
  int getGroupId();

  /**
   * Returns whether this replica leads, has applied every entry of earlier terms, and can run the
   * group's cluster version, which is then at least {@code ClusterVersions.MIN_WRITABLE}.
   */
  boolean isLeader();

  /** Returns whether the log has entries after the last applied one. */
  boolean hasUnappliedEntries();

  /** Returns the node ID of the presumed leader, or {@link #NO_LEADER}. */
  int getLeaderId();

  long getTerm();

  /** Returns the node IDs of the voters in the latest membership that this replica knows. */
  List<Integer> getVoterIds();

  /**
   * Appends a copy of {@code payload}, which has at least one byte. Followers apply it as soon as
   * it is committed.
   *
   * @return its log index, or {@link #NOT_PROPOSED} if this replica does not lead or is handing
   *     over leadership; a handover can fail, so the same term may accept proposals again
   */
  long proposeEntry(byte[] payload);

  /**
   * As {@link #proposeEntry}, for the first {@code length} bytes of {@code payload}. Followers
   * apply it later with other entries, which saves messages and cache misses.
   */
  long proposeBatch(byte[] payload, int length);

  /**
   * Calls back once the state machine reflects every entry committed before this call. The read is
   * confirmed only if this replica still leads the term of the call, so the callback may label its
   * answer with {@link #getTerm}.
   */
  void confirmRead(ReadCallback callback);

  /**
   * Makes a leader below {@code minTerm} resign, so that the next is elected in a later term. Takes
   * effect only when it is repeated after every other replica has followed this leader since the
   * first call.
   */
  void advanceTerm(long minTerm);

  /** Offers the suspended entry again; see {@link StateMachine#applyEntry}. */
  void resumeApply();

  /**
   * Returns whether new requests must be refused, because every quorum needs a nearly full disk.
   */
  boolean isDiskSpaceLow();

  /**
   * Returns whether new requests must be refused, because a connected voter would run out of heap.
   */
  default boolean isMemoryLow() {
    return false;
  }

  /**
   * Returns whether this node is much slower than its peers, so that readers should prefer them.
   */
  default boolean isNodeSlow() {
    return false;
  }

  /**
   * Returns whether this leader has no majority without a voter that would need seconds to apply
   * what is committed. It should then delay large proposals. No callback reports a change.
   */
  default boolean isMajoritySlow() {
    return false;
  }

  /** Returns whether the states of a connected voter have taken most of the heap that they may. */
  default boolean isStateNearHeapLimit() {
    return false;
  }

  /** Returns the maximum heap of this replica's node. */
  default long getMaxHeapBytes() {
    return Long.MAX_VALUE;
  }

  /** Stops the state machine and restores it once its retained files are repaired. */
  void reportCorruption(String fileName);

  /** Returns the worker for appends to retained files, which also writes snapshots. Thread-safe. */
  Executor getWriter();

  /** Creates a worker that is drained before {@link StateMachine#closeFiles}. Thread-safe. */
  Executor createWorker(String name, WorkerKind kind);

  /** The outcome of {@link #confirmRead}. */
  @FunctionalInterface
  interface ReadCallback {
    /** {@code confirmed} is false if this replica does not lead or lost leadership meanwhile. */
    void onRead(boolean confirmed);
  }
}
