package com.rivanne.replication.disk;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.raft.Entry;
import com.rivanne.raft.EntryType;
import com.rivanne.raft.HardState;
import com.rivanne.raft.LogEnd;
import com.rivanne.raft.LostLog;
import com.rivanne.raft.StoredState;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.wal.RecoveredGroup;
import com.rivanne.storage.wal.RecoveredWal;
import com.rivanne.storage.wal.WalEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts between Raft's state and write-ahead log records. The log stores no entry type: commands
 * are never empty, so an empty payload is a leader's first entry.
 */
final class WalCodec {
  private WalCodec() {}

  static byte[] encodeHardState(HardState hardState) {
    ByteWriter writer = new ByteWriter();
    hardState.writeTo(writer);
    return writer.toByteArray();
  }

  static HardState readHardState(RecoveredWal wal, int groupId, List<Integer> configuredNodeIds) {
    byte[] encoded = wal.getGroup(groupId).getHardState();
    return encoded == null
        ? HardState.forEmptyStorage(configuredNodeIds)
        : HardState.readFrom(new ByteReader(encoded));
  }

  static StoredState decodeState(
      RecoveredWal wal, int groupId, @Nullable Snapshot snapshot, List<Integer> configuredNodeIds) {
    RecoveredGroup group = wal.getGroup(groupId);
    long snapshotIndex = snapshot == null ? 0 : snapshot.index();
    HardState hardState = readHardState(wal, groupId, configuredNodeIds);
    boolean isSnapshotLost = isSnapshotLost(wal, groupId, snapshotIndex);
    // Released entries cannot replace a lost snapshot, because the next write may recycle them.
    List<WalEntry> entries = isSnapshotLost ? List.of() : group.getEntries();
    return new StoredState(
        hardState.withDamaged(hardState.damaged() || isSnapshotLost),
        snapshotIndex,
        snapshot == null ? 0 : snapshot.term(),
        entries.isEmpty() ? snapshotIndex + 1 : entries.getFirst().index(),
        entries.stream().map(WalCodec::decodeEntry).toList(),
        isSnapshotLost && !hardState.damaged() ? decodeLostLog(group, hardState) : LostLog.UNKNOWN);
  }

  /** The stored term bounds that of a snapshot whose last entry the log does not have. */
  private static LostLog decodeLostLog(RecoveredGroup group, HardState hardState) {
    long snapshotIndex = Math.max(group.getResetIndex(), group.getSnapshotIndex());
    List<WalEntry> entries =
        group.getEntries().stream().filter(entry -> entry.index() >= snapshotIndex).toList();
    LogEnd end =
        entries.isEmpty()
            ? new LogEnd(snapshotIndex, hardState.term())
            : new LogEnd(entries.getLast().index(), entries.getLast().term());
    return new LostLog(end, entries.stream().map(WalCodec::decodeEntry).toList());
  }

  /** Returns whether the log relies on a later snapshot than the one at {@code snapshotIndex}. */
  static boolean isSnapshotLost(RecoveredWal wal, int groupId, long snapshotIndex) {
    return wal.getGroup(groupId).getResetIndex() > snapshotIndex
        || wal.getGroup(groupId).getSnapshotIndex() > snapshotIndex;
  }

  /** Returns the entries after the snapshot on which the log relies, even if that one is lost. */
  static LogSuffix decodeSuffix(RecoveredWal wal, int groupId) {
    RecoveredGroup group = wal.getGroup(groupId);
    long snapshotIndex = Math.max(group.getResetIndex(), group.getSnapshotIndex());
    List<WalEntry> entries =
        group.getEntries().stream().filter(entry -> entry.index() > snapshotIndex).toList();
    return new LogSuffix(
        entries.isEmpty() ? snapshotIndex : entries.getFirst().index() - 1,
        entries.stream().map(WalCodec::decodeEntry).toList());
  }

  private static Entry decodeEntry(WalEntry entry) {
    EntryType type = entry.payload().length == 0 ? EntryType.NO_OP : EntryType.COMMAND;
    return new Entry(entry.term(), type, entry.payload());
  }
}
