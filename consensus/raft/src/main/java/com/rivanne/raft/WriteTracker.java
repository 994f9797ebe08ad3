package com.rivanne.raft;

import java.util.ArrayDeque;

/**
 * Turns changes of the log and the hard state into numbered writes, and tracks which are durable.
 *
 * <p>Invariant: {@code durableIndex <= writtenIndex <= log.lastIndex}, and storage durably holds
 * the current log through {@code durableIndex}. Every removal of entries must therefore pass here.
 */
final class WriteTracker {
  private record EntryWrite(long writeNumber, long lastIndex) {}

  private final RaftLog log;
  private final RaftOutput output;
  private final ArrayDeque<EntryWrite> pendingEntryWrites = new ArrayDeque<>();
  private long lastWriteNumber;
  private long writtenIndex;
  private long durableIndex;

  WriteTracker(RaftLog log, RaftOutput output) {
    this.log = log;
    this.output = output;
    writtenIndex = log.getLastIndex();
    durableIndex = writtenIndex;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  /** Returns the last entry that the stored log or the snapshot durably holds. */
  LogEnd getDurableEnd() {
    long index = Math.max(durableIndex, log.getBaseIndex());
    return new LogEnd(index, log.getTerm(index));
  }

  /** Returns the number of the write. */
  long writeHardState(HardState hardState) {
    output.persistHardState(++lastWriteNumber, hardState);
    return lastWriteNumber;
  }

  void writeNewEntries() {
    if (writtenIndex < log.getLastIndex()) {
      output.persistEntries(
          ++lastWriteNumber, writtenIndex + 1, log.getEntries(writtenIndex, Long.MAX_VALUE));
      writtenIndex = log.getLastIndex();
      pendingEntryWrites.add(new EntryWrite(lastWriteNumber, writtenIndex));
    }
  }

  void onPersisted(long writeNumber) {
    Invariants.checkRange("writeNumber", writeNumber, 0, lastWriteNumber);
    while (!pendingEntryWrites.isEmpty()
        && pendingEntryWrites.getFirst().writeNumber() <= writeNumber) {
      durableIndex = Math.max(durableIndex, pendingEntryWrites.removeFirst().lastIndex());
    }
  }

  /** Removes the entries after {@code index}. The caller must append their replacement. */
  void truncateLog(long index) {
    log.truncateAfter(index);
    writtenIndex = Math.min(writtenIndex, index);
    durableIndex = Math.min(durableIndex, index);
    // A pending write of the removed entries says nothing about their replacement.
    for (int remainingCount = pendingEntryWrites.size(); remainingCount > 0; remainingCount--) {
      EntryWrite write = pendingEntryWrites.removeFirst();
      pendingEntryWrites.add(
          new EntryWrite(write.writeNumber(), Math.min(write.lastIndex(), index)));
    }
  }

  /** Removes the entries through {@code index}, which a durable snapshot covers. */
  void compactLog(long index) {
    // The stored log must stay free of gaps.
    writeNewEntries();
    log.compactThrough(index);
  }

  /** Replaces the whole log with a durable snapshot. */
  void resetLog(long snapshotIndex, long snapshotTerm) {
    log.resetTo(snapshotIndex, snapshotTerm);
    pendingEntryWrites.clear();
    writtenIndex = snapshotIndex;
    durableIndex = snapshotIndex;
    output.persistLogReset(++lastWriteNumber, snapshotIndex);
  }
}
