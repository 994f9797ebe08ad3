package com.rivanne.replication;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import java.util.List;

/**
 * The application of one replica. Every method runs on the replica's event loop, and never from
 * inside a call to {@link Replica}.
 *
 * <p>An instance lives from {@link #onStart} to {@link #onStop}. Installing a snapshot stops it and
 * restores a new one.
 */
public interface StateMachine {
  void onStart();

  /**
   * Replaces {@link #onStart} for an instance that applies uncommitted entries and is then
   * discarded. It must reveal its state only through {@link #encodePosition}.
   */
  default void onDryRunStart() {}

  /**
   * Applies a committed entry. Indexes rise but skip Raft's own entries. An entry is the one that
   * this replica proposed at {@code index} only if {@code term} is the term of that proposal.
   *
   * @param payload borrowed from the log; its bytes stay at their position until a call for this
   *     entry returns true
   * @return false to suspend; the same entry is offered again after {@link Replica#resumeApply},
   *     and no snapshot is captured or read confirmed in between
   */
  boolean applyEntry(long index, long term, ByteReader payload);

  /**
   * Reports a change of {@link Replica#isLeader}, {@link Replica#getLeaderId} or {@link
   * Replica#getTerm}. Proposals that are not applied yet may or may not commit.
   */
  void onLeadershipChange();

  /** Returns the {@link ClusterVersions cluster version} whose rules apply to the next entry. */
  int getClusterVersion();

  /** Returns the entry after which {@link #getClusterVersion} is at least {@code version}. */
  byte[] createVersionEntry(int version);

  /**
   * Returns a digest that is equal on all replicas after the same entry, and that keeps a
   * difference once it has one. Called after every entry from cluster version 2, so it must be
   * cheap.
   */
  long getStateDigest();

  /** Copies the live state as of the last applied entry. Must not stall the event loop. */
  CapturedSnapshot captureSnapshot();

  /**
   * Returns how many of the parties that a leader serves this replica can exchange messages with.
   * Leadership moves to a replica with a higher value. Polled on leaders and followers.
   */
  default int getConnectivity() {
    return 0;
  }

  /**
   * Returns whether this replica is connected to a consumer that accepts the group's output only
   * from a majority of the voters. Polled on leaders and followers.
   */
  default boolean isConnectedToConsumer() {
    return false;
  }

  /** Returns the heap that grows with the requests. Polled. */
  default HeapUsage estimateHeapUsage() {
    return HeapUsage.NONE;
  }

  /**
   * Releases spare allocations, if there are many, without changing the replicated state. Polled
   * while the heap is filling, also during a suspended entry.
   *
   * @return the number of records that it has moved
   */
  default int compactState() {
    return 0;
  }

  /** Returns whether a snapshot is due regardless of the log's length, because it frees space. */
  default boolean needsSnapshot() {
    return false;
  }

  /**
   * Returns the number of the latest cut, a point that all groups reach in their logs. A backup
   * captures each group at the entry that reaches the cut which the operator names.
   */
  default long getCutNumber() {
    return 0;
  }

  /**
   * Encodes how far the state has come, for the operator to check a backup or a forced recovery.
   * Replication forwards the bytes unread.
   */
  default byte[] encodePosition() {
    return new byte[0];
  }

  /**
   * Returns the number of outputs so far that another group consumes. A forced recovery keeps the
   * log through the entry that produced the last consumed one.
   */
  default long getOutputCount() {
    return 0;
  }

  /**
   * Returns the entries that must follow a log from which committed entries may be missing.
   *
   * @param encodedTarget from the operator; replication forwards it unread
   */
  default List<byte[]> createDataLossEntries(byte[] encodedTarget, long recoveryRound) {
    return List.of();
  }

  /**
   * Returns whether a forced recovery is unfinished, and its operator supplies the next entries.
   */
  default boolean needsOperatorEntries() {
    return false;
  }

  /**
   * Has this leader, and every later one, ignore cuts that were announced before {@code minTerm} of
   * the announcing group.
   *
   * @return whether that is committed and applied; otherwise the call must be repeated
   */
  default boolean fenceCuts(long minTerm) {
    return true;
  }

  /** Stops serving and submitting tasks to workers. Later worker results must be ignored. */
  void onStop();

  /**
   * Closes files. Called on a worker after {@link #onStop}, once the replica's workers are idle.
   */
  void closeFiles();
}
