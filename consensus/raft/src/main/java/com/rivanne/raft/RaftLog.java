package com.rivanne.raft;

import static com.rivanne.raft.Invariants.checkRange;

import java.util.ArrayList;
import java.util.List;

/**
 * The entries after the last compaction, in memory.
 *
 * <p>Invariants: {@code baseIndex <= commitIndex <= lastIndex}; terms never fall along the log; a
 * committed entry is never replaced.
 */
final class RaftLog {
  private PagedEntries entries = new PagedEntries(1);
  private long baseIndex;
  private long baseTerm;
  private long commitIndex;

  /** Keeps the stored entries after the snapshot, unless they fail to continue it. */
  RaftLog(StoredState stored) {
    resetTo(stored.snapshotIndex(), stored.snapshotTerm());
    List<Entry> storedEntries = stored.entries();
    long coveredCount = baseIndex + 1 - stored.firstIndex();
    if (coveredCount < 0 || coveredCount > storedEntries.size()) {
      return;
    }
    if (coveredCount == 0 || storedEntries.get((int) coveredCount - 1).term() == baseTerm) {
      storedEntries.subList((int) coveredCount, storedEntries.size()).forEach(this::appendEntry);
    }
  }

  long estimateHeapBytes() {
    return entries.estimateHeapBytes();
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getLastIndex() {
    return entries.getLastIndex();
  }

  long getLastTerm() {
    return getTerm(getLastIndex());
  }

  long getTerm(long index) {
    checkIndex(index);
    return index == baseIndex ? baseTerm : entries.getTerm(index);
  }

  Entry getEntry(long index) {
    checkRange("entry index", index, baseIndex + 1, getLastIndex());
    return entries.getEntry(index);
  }

  boolean containsEntry(long index, long term) {
    return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
  }

  LogEnd getEnd() {
    return new LogEnd(getLastIndex(), getLastTerm());
  }

  /** Returns the size of the entries in {@code (afterIndex, throughIndex]}. */
  long countBytes(long afterIndex, long throughIndex) {
    checkIndex(afterIndex);
    checkIndex(throughIndex);
    return entries.getLogBytesThrough(throughIndex) - entries.getLogBytesThrough(afterIndex);
  }

  /** Returns the entries after {@code afterIndex} that fit {@code maxBytes}, or else the first. */
  List<Entry> getEntries(long afterIndex, long maxBytes) {
    if (afterIndex + 1 == getLastIndex()) {
      return List.of(getEntry(afterIndex + 1));
    }
    List<Entry> selected = new ArrayList<>();
    for (long index = afterIndex + 1; index <= getLastIndex(); index++) {
      if (!selected.isEmpty() && countBytes(afterIndex, index) > maxBytes) {
        break;
      }
      selected.add(getEntry(index));
    }
    return selected;
  }

  /** Returns the highest index within both limits, or the base index if there is none above it. */
  long findLastIndexAtMost(long maxIndex, long maxTerm) {
    long low = baseIndex;
    long high = Math.min(maxIndex, getLastIndex());
    while (low < high) {
      long middle = (low + high + 1) >>> 1;
      if (getTerm(middle) <= maxTerm) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  void appendEntry(Entry entry) {
    checkRange("appended term", entry.term(), getLastTerm(), Long.MAX_VALUE);
    entries.appendEntry(entry);
  }

  void commitThrough(long index) {
    checkRange("commit index", index, 0, getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  void truncateAfter(long index) {
    checkRange("truncation index", index, commitIndex, getLastIndex());
    entries.truncateAfter(index);
  }

  void compactThrough(long index) {
    checkRange("compaction index", index, baseIndex, commitIndex);
    baseTerm = getTerm(index);
    entries.releaseThrough(index);
    baseIndex = index;
  }

  /** Discards every entry and continues after a snapshot. */
  void resetTo(long snapshotIndex, long snapshotTerm) {
    checkRange("snapshot index", snapshotIndex, commitIndex, Long.MAX_VALUE);
    entries = new PagedEntries(snapshotIndex + 1);
    baseIndex = snapshotIndex;
    baseTerm = snapshotTerm;
    commitIndex = snapshotIndex;
  }

  private void checkIndex(long index) {
    checkRange("log index", index, baseIndex, getLastIndex());
  }
}
