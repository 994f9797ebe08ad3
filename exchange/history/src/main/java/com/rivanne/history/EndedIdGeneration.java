package com.rivanne.history;

import com.rivanne.history.index.MemoryKeyHasher;
import java.util.Arrays;

/**
 * A fixed-size part of an {@link EndedIdCache}: keys in the order of their addition. A lookup scans
 * them from the end, which suffices while late cancels are rare and name orders that have just
 * ended. Once the scans have cost as much as an index would, the keys are chained by hash, and
 * while lookups stay frequent, later keys are chained without a scan. Not thread-safe.
 *
 * <p>A key is a header and then the words of its ID, which are never negative. The header holds the
 * sign bit, the firm, the instrument, the number of text words, and a link to the bucket's previous
 * key. A bucket holds the link to its last key, and above it a Bloom filter of its chain.
 */
final class EndedIdGeneration {
  /** The low bits of a header, which the caller leaves 0. */
  static final int LINK_BITS = 20;

  static final int TEXT_WORD_COUNT_BITS = 3;
  static final int MAX_WORD_COUNT = 1 << (LINK_BITS - 1);

  // A link is the offset of a key's ID, which is never 0.
  private static final int NO_LINK = 0;
  private static final int LINK_MASK = (1 << LINK_BITS) - 1;
  private static final int FILTER_BITS = Integer.SIZE - LINK_BITS;
  private static final int WORDS_PER_BUCKET = 4;
  private static final int LINKING_GROUP_SIZE = 64;
  private static final int SCANS_PER_LINKING = 8;
  // With lookups this frequent, new keys would be linked anyway, so scanning them first is wasted.
  private static final int MAX_WORDS_PER_FREQUENT_LOOKUP = 128;

  private final MemoryKeyHasher hasher;
  private final long[] words;
  private final int[] buckets;
  // The hashes and links of the keys that are being linked.
  private final long[] group = new long[LINKING_GROUP_SIZE];
  private int wordCount;
  private int linkedWordCount;
  // Since the last linking.
  private long scannedWordCount;
  private long lookupCount;
  private long startTimeUs;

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

  /** Removes all keys. */
  void restart(long timeUs) {
    if (linkedWordCount > 0) {
      Arrays.fill(buckets, NO_LINK);
    }
    wordCount = 0;
    linkedWordCount = 0;
    scannedWordCount = 0;
    lookupCount = 0;
    startTimeUs = timeUs;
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
  }

  /** Returns whether the key at the start of {@code key}, which has {@code hash}, was added. */
  boolean containsKey(long[] key, long hash) {
    if (wordCount > linkedWordCount && isLinkingDue()) {
      linkNewKeys();
    }
    lookupCount++;
    return containsLinkedKey(key, hash) || containsUnlinkedKey(key);
  }

  private boolean isLinkingDue() {
    int newWordCount = wordCount - linkedWordCount;
    return scannedWordCount > (long) SCANS_PER_LINKING * newWordCount
        || (linkedWordCount > 0 && lookupCount * MAX_WORDS_PER_FREQUENT_LOOKUP > newWordCount);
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
    scannedWordCount += wordCount - 1 - offset;
    return offset >= linkedWordCount;
  }

  private boolean hasId(int offset, long[] key) {
    int idWordCount = getIdWordCount(key[0]);
    return Arrays.equals(words, offset, offset + idWordCount, key, 1, 1 + idWordCount);
  }

  private void linkNewKeys() {
    while (linkedWordCount < wordCount) {
      // The second loop only loads, so that its cache misses overlap.
      int keyCount = 0;
      int offset = linkedWordCount;
      for (; offset < wordCount && keyCount < group.length; keyCount++) {
        group[keyCount] = (hashKey(hasher, words, offset) << LINK_BITS) | (offset + 1);
        offset += 1 + getIdWordCount(words[offset]);
      }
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
      linkedWordCount = offset;
    }
    scannedWordCount = 0;
    lookupCount = 0;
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
