package com.rivanne.raft;

import java.util.List;

/**
 * The effects of a {@link RaftReplica}. Implementations must not call back into the replica.
 *
 * <p>Writes carry rising numbers and must become durable in that order. The host reports them with
 * {@link RaftReplica#onPersisted}. It has no other ordering duty, because the replica withholds
 * each message until the writes that it depends on are durable.
 *
 * <p>Each {@link Entry}, also within a message, is valid only during the call.
 */
public interface RaftOutput {
  /** Sends {@code message} at once. It may be lost, duplicated, delayed or reordered. */
  void send(int receiverId, Message message);

  /** Replaces the stored hard state. */
  void persistHardState(long writeNumber, HardState hardState);

  /** Replaces every stored entry from {@code firstIndex} on with the non-empty {@code entries}. */
  void persistEntries(long writeNumber, long firstIndex, List<Entry> entries);

  /**
   * Discards every stored entry, including those after {@code snapshotIndex}. The next entry to be
   * stored has index {@code snapshotIndex + 1}.
   */
  void persistLogReset(long writeNumber, long snapshotIndex);

  /**
   * Asks the host to fetch a snapshot at {@code minIndex} or later from any replica, and then to
   * call {@link RaftReplica#onSnapshotInstalled}. Repeats about once per heartbeat until then.
   */
  void requestSnapshot(int leaderId, long minIndex);
}
