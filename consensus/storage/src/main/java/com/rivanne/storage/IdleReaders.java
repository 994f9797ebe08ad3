package com.rivanne.storage;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A pool of the readers of one {@link BlockLog} that were used last, with their files still open.
 * Opening those takes longer than reading a block. Thread-safe.
 */
final class IdleReaders {
  // A hot shard fills about 15 files in a burst, and retries of any age read them all.
  private static final int CAPACITY = 32;

  // Least recently used first.
  private final List<BlockReader> readers = new ArrayList<>();

  /** Removes and returns a reader that has the segment with {@code firstKey} open, or null. */
  synchronized @Nullable BlockReader takeReader(long firstKey) {
    for (int index = readers.size() - 1; index >= 0; index--) {
      if (readers.get(index).hasSegmentOpen(firstKey)) {
        return readers.remove(index);
      }
    }
    return null;
  }

  synchronized void addReader(BlockReader reader) {
    readers.add(reader);
    if (readers.size() > CAPACITY) {
      readers.removeFirst().closeFiles();
    }
  }

  synchronized long estimateHeapBytes() {
    return readers.stream().mapToLong(BlockReader::estimateHeapBytes).sum();
  }

  synchronized void closeReaders() {
    readers.forEach(BlockReader::closeFiles);
    readers.clear();
  }
}
