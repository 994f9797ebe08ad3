package com.rivanne.history.index;

import com.rivanne.codec.BitMixer;

/**
 * A split-block Bloom filter: a hash sets one bit in each of eight adjacent words. A probe has no
 * branches, so the cache misses of several filters overlap.
 *
 * <p>One thread may add while others probe. Bits are only ever set, so a probe finds every hash
 * that was added before the last handover between the two threads.
 */
final class BloomFilter {
  private static final int WORDS_PER_BLOCK = 8;
  private static final int BIT_INDEX_BITS = 6;

  private final long blockCount;
  private final long[] words;

  BloomFilter(long bitCount) {
    blockCount = Math.ceilDiv(bitCount, WORDS_PER_BLOCK * Long.SIZE);
    words = new long[Math.toIntExact(blockCount * WORDS_PER_BLOCK)];
  }

  void addHash(long hash) {
    int offset = getBlockOffset(hash);
    long bitIndexes = BitMixer.mixBits(hash);
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      words[offset + index] |= 1L << (bitIndexes >>> (index * BIT_INDEX_BITS));
    }
  }

  /** Reads both ends of a block, because an array is not aligned to cache lines. */
  long preloadBlock(long hash) {
    int offset = getBlockOffset(hash);
    return words[offset] + words[offset + WORDS_PER_BLOCK - 1];
  }

  boolean mightContain(long hash) {
    int offset = getBlockOffset(hash);
    long bitIndexes = BitMixer.mixBits(hash);
    long match = 1;
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      match &= words[offset + index] >>> (bitIndexes >>> (index * BIT_INDEX_BITS));
    }
    return match != 0;
  }

  // Monotonic in the hash, so adding a sorted run writes memory in order.
  private int getBlockOffset(long hash) {
    long prefix = hash >>> (KeyHasher.HASH_BITS - Integer.SIZE);
    return (int) ((prefix * blockCount) >>> Integer.SIZE) * WORDS_PER_BLOCK;
  }
}
