package com.rivanne.collections;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Fixed-size records of longs, addressed by index. Not thread-safe.
 *
 * <p>Records live in large pages. G1 never copies an array above half a region, and starts it at a
 * region boundary, so an eight-word record is exactly one cache line. Only the first page grows,
 * which bounds the time of an allocation.
 */
public final class RecordPool {
  /** A record that is never allocated. Callers may read and write it to avoid a branch. */
  public static final int NONE = 0;

  private static final int PAGE_SHIFT = 17;
  private static final int RECORDS_PER_PAGE = 1 << PAGE_SHIFT;
  // The unit of copy-on-write.
  private static final int CHUNK_SHIFT = 7;
  // With the array's header, these words fill a cache line.
  private static final int PADDING_WORDS = 6;
  // Each capacity is one below a power of two, which leaves room for the header and the padding.
  private static final int INITIAL_CAPACITY = 15;
  private static final int REGION_CAPACITY = (1 << 14) - 1;
  private static final int REGION_BYTES = 1 << 20;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int GROWTH_MARGIN_DIVISOR = 8;

  private final int wordsPerRecord;
  private long[][] pages;
  private int capacity = INITIAL_CAPACITY;
  private int indexLimit = NONE + 1;
  // A stack, so that the next allocations are known without reading their records.
  private int[] freeIndexes = new int[INITIAL_CAPACITY + 1];
  private int freeCount;

  // Weak, so that a capture which its caller drops unfinished holds no chunks.
  private final List<WeakReference<PendingCopy>> pendingCopies = new ArrayList<>();
  // The chunks that a pending copy may still need.
  private final BitSet sharedChunks = new BitSet();
  private boolean shared;

  public RecordPool(int wordsPerRecord) {
    this.wordsPerRecord = wordsPerRecord;
    pages = new long[][] {new long[getPageLength(capacity)]};
  }

  /** Returns the index of a record with unspecified content. */
  public int allocateRecord() {
    if (freeCount > 0) {
      return freeIndexes[--freeCount];
    }
    if (indexLimit == capacity) {
      growCapacity();
    }
    return indexLimit++;
  }

  /** Frees a record for reuse, and leaves its content unchanged. */
  public void releaseRecord(int index) {
    if (freeCount == freeIndexes.length) {
      freeIndexes = Arrays.copyOf(freeIndexes, Math.min(2 * freeCount, capacity));
    }
    freeIndexes[freeCount++] = index;
  }

  /**
   * Reads the start of each record that the next {@code count} allocations would return into the
   * CPU cache, and returns an arbitrary value.
   */
  public long preloadFreeRecords(int count) {
    long sum = 0;
    for (int position = Math.max(0, freeCount - count); position < freeCount; position++) {
      sum += getWord(freeIndexes[position], 0);
    }
    int endIndex = Math.min(capacity, indexLimit + count - freeCount);
    for (int index = indexLimit; index < endIndex; index++) {
      sum += getWord(index, 0);
    }
    return sum;
  }

  /** Returns a bound above every index allocated so far. */
  public int getIndexLimit() {
    return indexLimit;
  }

  /**
   * Returns the heap of the arrays, which never shrink. It includes their next growth, if {@code
   * recordCount} live records are close to causing it.
   */
  public long estimateHeapBytes(int recordCount) {
    int pageCapacity = Math.min(capacity, RECORDS_PER_PAGE);
    int expectedCapacity =
        isNearGrowth(capacity - recordCount, pageCapacity) ? getNextCapacity() : capacity;
    return Math.ceilDiv(expectedCapacity, RECORDS_PER_PAGE)
            * estimateArrayBytes(getPageLength(Math.min(expectedCapacity, RECORDS_PER_PAGE)))
        + estimateArrayBytes(freeIndexes.length / 2);
  }

  /**
   * Returns whether a table with {@code freeCount} of {@code capacity} entries left must be
   * estimated at its next size. The tables of evenly loaded shards all grow between two estimates.
   */
  public static boolean isNearGrowth(int freeCount, int capacity) {
    return freeCount < capacity / GROWTH_MARGIN_DIVISOR;
  }

  /** Returns the heap of an array of longs. G1 gives whole regions to one above half a region. */
  public static long estimateArrayBytes(int length) {
    long byteCount = ARRAY_HEADER_BYTES + (long) length * Long.BYTES;
    return byteCount > REGION_BYTES / 2
        ? Math.ceilDiv(byteCount, REGION_BYTES) * REGION_BYTES
        : byteCount;
  }

  public long getWord(int index, int word) {
    return getPage(index)[getOffset(index) + word];
  }

  public void setWord(int index, int word, long value) {
    getWritablePage(index)[getOffset(index) + word] = value;
  }

  /** Reads both ends of a record into the CPU cache, and returns an arbitrary value. */
  public long preloadRecord(int index) {
    return getWord(index, 0) + getWord(index, wordsPerRecord - 1);
  }

  /** Returns the array that holds a record at {@link #getOffset}, until the next allocation. */
  public long[] getPage(int index) {
    return pages[index >>> PAGE_SHIFT];
  }

  /** As {@link #getPage}, but the record may be written until the next capture. */
  public long[] getWritablePage(int index) {
    if (shared) {
      preserveChunk(index >>> CHUNK_SHIFT);
    }
    return getPage(index);
  }

  public int getOffset(int index) {
    return getOffset(index, wordsPerRecord);
  }

  /** Takes a pool's {@code wordsPerRecord} as {@code wordCount}, which is faster if constant. */
  public static int getOffset(int index, int wordCount) {
    return PADDING_WORDS + (index & (RECORDS_PER_PAGE - 1)) * wordCount;
  }

  /**
   * Captures the current records without copying them. Any thread may call the result once, to get
   * a read-only pool of them, or drop it.
   */
  public Supplier<RecordPool> captureCopy() {
    RecordPool copy = new RecordPool(wordsPerRecord);
    copy.indexLimit = indexLimit;
    int chunkCount = Math.ceilDiv(indexLimit, 1 << CHUNK_SHIFT);
    var pending =
        new PendingCopy(
            pages.clone(),
            chunkCount,
            RECORDS_PER_PAGE >>> CHUNK_SHIFT,
            PADDING_WORDS,
            wordsPerRecord << CHUNK_SHIFT);
    pendingCopies.removeIf(RecordPool::isFinished);
    pendingCopies.add(new WeakReference<>(pending));
    sharedChunks.set(0, chunkCount);
    shared = true;
    return () -> {
      copy.pages = pending.finishCopy();
      return copy;
    };
  }

  private int getPageLength(int recordCount) {
    return PADDING_WORDS + recordCount * wordsPerRecord;
  }

  private void growCapacity() {
    capacity = getNextCapacity();
    if (capacity > RECORDS_PER_PAGE) {
      pages = Arrays.copyOf(pages, pages.length + 1);
      pages[pages.length - 1] = new long[getPageLength(RECORDS_PER_PAGE)];
    } else {
      pages[0] = Arrays.copyOf(pages[0], getPageLength(capacity));
    }
  }

  private int getNextCapacity() {
    if (capacity >= RECORDS_PER_PAGE) {
      return capacity + RECORDS_PER_PAGE;
    }
    // A small page grows faster, so that few pools have an array that G1 must copy.
    int nextCapacity =
        capacity < REGION_CAPACITY ? Math.min(8 * capacity + 7, REGION_CAPACITY) : 2 * capacity + 1;
    return nextCapacity == RECORDS_PER_PAGE - 1 ? RECORDS_PER_PAGE : nextCapacity;
  }

  private void preserveChunk(int chunk) {
    for (int index = 0; sharedChunks.get(chunk) && index < pendingCopies.size(); index++) {
      PendingCopy pending = pendingCopies.get(index).get();
      if (pending != null) {
        pending.preserveChunk(chunk);
      }
    }
    sharedChunks.clear(chunk);
    if (sharedChunks.isEmpty() || areCopiesFinished()) {
      shared = false;
    }
  }

  private static boolean isFinished(WeakReference<PendingCopy> reference) {
    PendingCopy pending = reference.get();
    return pending == null || pending.isFinished();
  }

  private boolean areCopiesFinished() {
    while (!pendingCopies.isEmpty() && isFinished(pendingCopies.getLast())) {
      pendingCopies.removeLast();
    }
    return pendingCopies.isEmpty();
  }
}
