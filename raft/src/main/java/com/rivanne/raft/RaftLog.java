package com.rivanne.raft;

import static com.rivanne.raft.Invariants.checkRange;

import java.util.Arrays;
import java.util.List;

/**
 * The entries after the last compaction, in memory.
 *
 * <p>Invariants: {@code baseIndex <= commitIndex <= lastIndex}; terms never fall along the log; a
 * committed entry is never replaced.
 */
final class RaftLog {
  // Charged to each entry besides its payload, so that byte limits also bound entry counts.
  private static final int ENTRY_OVERHEAD_BYTES = 16;
  private static final int MIN_CAPACITY = 64;

  // entries[i] has index baseIndex + 1 + i and accounts for offsets[i + 1] - offsets[i] bytes.
  private Entry[] entries = new Entry[MIN_CAPACITY];
  private long[] offsets = new long[MIN_CAPACITY + 1];
  private int entryCount;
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

  long getBaseIndex() {
    return baseIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getLastIndex() {
    return baseIndex + entryCount;
  }

  long getLastTerm() {
    return getTerm(getLastIndex());
  }

  long getTerm(long index) {
    return index == baseIndex ? baseTerm : getEntry(index).term();
  }

  Entry getEntry(long index) {
    checkRange("entry index", index, baseIndex + 1, getLastIndex());
    return entries[(int) (index - baseIndex - 1)];
  }

  boolean containsEntry(long index, long term) {
    return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
  }

  /**
   * Returns a positive number if this log is more up to date than one with the given last entry.
   */
  int compareWith(long lastIndex, long lastTerm) {
    int termOrder = Long.compare(getLastTerm(), lastTerm);
    return termOrder != 0 ? termOrder : Long.compare(getLastIndex(), lastIndex);
  }

  /** Returns the size of the entries in {@code (afterIndex, throughIndex]}. */
  long countBytes(long afterIndex, long throughIndex) {
    return offsets[countEntriesThrough(throughIndex)] - offsets[countEntriesThrough(afterIndex)];
  }

  /** Returns the entries after {@code afterIndex} that fit {@code maxBytes}, or else the first. */
  List<Entry> copyEntries(long afterIndex, long maxBytes) {
    int start = countEntriesThrough(afterIndex);
    int end = Math.min(start + 1, entryCount);
    while (end < entryCount && offsets[end + 1] - offsets[start] <= maxBytes) {
      end++;
    }
    return Arrays.asList(Arrays.copyOfRange(entries, start, end));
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
    if (entryCount == entries.length) {
      reallocateFrom(0);
    }
    entries[entryCount] = entry;
    offsets[entryCount + 1] = offsets[entryCount] + entry.payload().length + ENTRY_OVERHEAD_BYTES;
    entryCount++;
  }

  void commitThrough(long index) {
    checkRange("commit index", index, 0, getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  void truncateAfter(long index) {
    checkRange("truncation index", index, commitIndex, getLastIndex());
    int retainedCount = countEntriesThrough(index);
    Arrays.fill(entries, retainedCount, entryCount, null);
    entryCount = retainedCount;
  }

  void compactThrough(long index) {
    checkRange("compaction index", index, baseIndex, commitIndex);
    baseTerm = getTerm(index);
    reallocateFrom(countEntriesThrough(index));
    baseIndex = index;
  }

  /** Discards every entry and continues after a snapshot. */
  void resetTo(long snapshotIndex, long snapshotTerm) {
    checkRange("snapshot index", snapshotIndex, commitIndex, Long.MAX_VALUE);
    reallocateFrom(entryCount);
    baseIndex = snapshotIndex;
    baseTerm = snapshotTerm;
    commitIndex = snapshotIndex;
  }

  private int countEntriesThrough(long index) {
    checkRange("log index", index, baseIndex, getLastIndex());
    return (int) (index - baseIndex);
  }

  private void reallocateFrom(int start) {
    entryCount -= start;
    int capacity = Math.max(MIN_CAPACITY, 2 * entryCount);
    entries = Arrays.copyOfRange(entries, start, start + capacity);
    offsets = Arrays.copyOfRange(offsets, start, start + capacity + 1);
  }
}
