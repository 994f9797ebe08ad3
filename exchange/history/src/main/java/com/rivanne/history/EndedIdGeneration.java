package com.rivanne.history;

import com.rivanne.history.index.MemoryKeyHasher;
import java.util.Arrays;

/**
 * A fixed-size part of an {@link EndedIdCache}: keys in the order of their addition, chained by
 * hash. They are linked in groups, whose cache misses overlap, and a lookup scans the last
 * incomplete group. So no call does more than one group's work. Not thread-safe.
 *
 * <p>A key is a header and then the words of its ID, which are never negative. The header holds the
 * sign bit, the firm, the instrument, the number of text words, and a link to the bucket's previous
 * key. A bucket holds the link to its last key, and above it a Bloom filter of its chain.
 */
final class EndedIdGeneration {
  /** The low bits of a header, which the caller leaves 0. */
  static final int LINK_BITS = 22;

  static final int TEXT_WORD_COUNT_BITS = 3;
  static final int MAX_WORD_COUNT = 1 << (LINK_BITS - 1);

  // A link is the offset of a key's ID, which is never 0.
  private static final int NO_LINK = 0;
  private static final int LINK_MASK = (1 << LINK_BITS) - 1;
  private static final int FILTER_BITS = Integer.SIZE - LINK_BITS;
  private static final int WORDS_PER_BUCKET = 4;
  private static final int LINKING_GROUP_SIZE = 64;

  private final MemoryKeyHasher hasher;
  private final long[] words;
  private final int[] buckets;
  // The hashes and links of the keys that are being linked.
  private final long[] group = new long[LINKING_GROUP_SIZE];
  private int wordCount;
  private int linkedWordCount;
  private int unlinkedKeyCount;
  private long startTimeUs;
  private long useEndTimeUs;

  // Only written, so that the compiler cannot remove the loads that preload.
  @SuppressWarnings("UnusedVariable")
  private int loadSink;

  /** {@code capacity} is a number of words, and a power of two. */
  EndedIdGeneration(MemoryKeyHasher hasher, int capacity) {
    this.hasher = hasher;
    words = new long[capacity];
    buckets = new int[capacity / WORDS_PER_BUCKET];
  }

  static long hashKey(MemoryKeyHasher hasher, long[] source, int offset) {
    long header = source[offset];
    return hasher.hashWords(header >>> LINK_BITS, source, offset + 1, getIdWordCount(header));
  }

  int getCapacity() {
    return words.length;
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES + (long) buckets.length * Integer.BYTES;
  }

  long getStartTimeUs() {
    return startTimeUs;
  }

  /** Returns the time until which this generation is in use. */
  long getUseEndTimeUs() {
    return useEndTimeUs;
  }

  void setUseEndTimeUs(long timeUs) {
    useEndTimeUs = timeUs;
  }

  /** Removes all keys. */
  void restart(long timeUs) {
    if (linkedWordCount > 0) {
      Arrays.fill(buckets, NO_LINK);
    }
    wordCount = 0;
    linkedWordCount = 0;
    unlinkedKeyCount = 0;
    startTimeUs = timeUs;
    useEndTimeUs = timeUs;
  }

  boolean isFull() {
    return wordCount + EndedIdCache.MAX_KEY_WORD_COUNT > words.length;
  }

  /** Returns the array in which the caller writes the next key, at {@link #getEndOffset}. */
  long[] getWords() {
    return words;
  }

  int getEndOffset() {
    return wordCount;
  }

  /** Adds the key that the caller has written, which ends before {@code endOffset}. */
  void finishKey(int endOffset) {
    wordCount = endOffset;
    if (++unlinkedKeyCount == LINKING_GROUP_SIZE || isFull()) {
      linkGroup();
    }
  }

  /** Returns whether the key at the start of {@code key}, which has {@code hash}, was added. */
  boolean containsKey(long[] key, long hash) {
    return containsLinkedKey(key, hash) || containsUnlinkedKey(key);
  }

  private boolean containsLinkedKey(long[] key, long hash) {
    int bucket = linkedWordCount == 0 ? NO_LINK : buckets[getBucketIndex(hash)];
    if ((bucket & getFilterBit(hash)) == 0) {
      return false;
    }
    for (int link = bucket & LINK_MASK; link != NO_LINK; link = (int) words[link - 1] & LINK_MASK) {
      if ((words[link - 1] & ~LINK_MASK) == key[0] && hasId(link, key)) {
        return true;
      }
    }
    return false;
  }

  private boolean containsUnlinkedKey(long[] key) {
    long header = key[0];
    int offset = wordCount - 1;
    while (offset >= linkedWordCount && !(words[offset] == header && hasId(offset + 1, key))) {
      offset--;
    }
    return offset >= linkedWordCount;
  }

  private boolean hasId(int offset, long[] key) {
    int idWordCount = getIdWordCount(key[0]);
    return Arrays.equals(words, offset, offset + idWordCount, key, 1, 1 + idWordCount);
  }

  private void linkGroup() {
    int keyCount = unlinkedKeyCount;
    for (int index = 0, offset = linkedWordCount; index < keyCount; index++) {
      group[index] = (hashKey(hasher, words, offset) << LINK_BITS) | (offset + 1);
      offset += 1 + getIdWordCount(words[offset]);
    }
    // This loop only loads, so that its cache misses overlap.
    int sum = 0;
    for (int index = 0; index < keyCount; index++) {
      sum += buckets[getBucketIndex(group[index] >>> LINK_BITS)];
    }
    loadSink = sum;
    for (int index = 0; index < keyCount; index++) {
      long hash = group[index] >>> LINK_BITS;
      int link = (int) group[index] & LINK_MASK;
      int bucket = buckets[getBucketIndex(hash)];
      buckets[getBucketIndex(hash)] = (bucket & ~LINK_MASK) | getFilterBit(hash) | link;
      words[link - 1] |= bucket & LINK_MASK;
    }
    linkedWordCount = wordCount;
    unlinkedKeyCount = 0;
  }

  private int getBucketIndex(long hash) {
    return (int) (hash >>> Short.SIZE) & (buckets.length - 1);
  }

  private static int getFilterBit(long hash) {
    return 1 << (LINK_BITS + ((((int) hash & 0xFFFF) * FILTER_BITS) >>> Short.SIZE));
  }

  private static int getIdWordCount(long header) {
    return Math.max(1, (int) (header >>> LINK_BITS) & ((1 << TEXT_WORD_COUNT_BITS) - 1));
  }
}
