package com.rivanne.history.index;

import com.rivanne.codec.BitMixer;
import java.util.Arrays;

/**
 * A split-block Bloom filter: a hash sets one bit in each of eight adjacent words. A probe has no
 * branches, so the cache misses of several filters overlap.
 *
 * <p>One thread may add while others probe. Bits are only ever set, so a probe finds every hash
 * that was added before the last handover between the two threads.
 */
final class BloomFilter {
  private static final int WORDS_PER_BLOCK = 8;
  private static final int BITS_PER_BLOCK = WORDS_PER_BLOCK * Long.SIZE;
  private static final int BIT_INDEX_BITS = 6;
  // G1 starts a large array at a region boundary. With its header, these words fill a cache line.
  private static final int PADDING_WORDS = 6;

  private final long blockCount;
  private final long[] words;

  BloomFilter(long bitCount) {
    blockCount = Math.ceilDiv(bitCount, BITS_PER_BLOCK);
    words = new long[Math.toIntExact(PADDING_WORDS + blockCount * WORDS_PER_BLOCK)];
  }

  void addHash(long hash) {
    int offset = getBlockOffset(hash);
    long bitIndexes = BitMixer.mixBits(hash);
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      words[offset + index] |= 1L << (bitIndexes >>> (index * BIT_INDEX_BITS));
    }
  }

  /** Reads both ends of a block, because a small array is not aligned to cache lines. */
  long preloadBlock(long hash) {
    int offset = getBlockOffset(hash);
    return words[offset] + words[offset + WORDS_PER_BLOCK - 1];
  }

  boolean mightContain(long hash) {
    return countMatches(hash) != 0;
  }

  /** Returns 1 if {@link #mightContain}, and otherwise 0. */
  int countMatches(long hash) {
    int offset = getBlockOffset(hash);
    long bitIndexes = BitMixer.mixBits(hash);
    long match = 1;
    for (int index = 0; index < WORDS_PER_BLOCK; index++) {
      match &= words[offset + index] >>> (bitIndexes >>> (index * BIT_INDEX_BITS));
    }
    return (int) match;
  }

  long getByteCount() {
    return blockCount * WORDS_PER_BLOCK * Long.BYTES;
  }

  /**
   * Returns the smallest filter that merging adjacent blocks yields with at least {@code
   * bitsPerHash} bits for each added hash. It contains every hash of this one. No thread may add
   * meanwhile.
   */
  BloomFilter foldBlocks(int bitsPerHash) {
    double minBlockCount = Math.max(1, estimateHashCount() * bitsPerHash / BITS_PER_BLOCK);
    int factor = (int) Math.max(1, blockCount / minBlockCount);
    // Only a divisor maps all hashes of one block to the same new block.
    while (blockCount % factor != 0) {
      factor--;
    }
    if (factor == 1) {
      return this;
    }
    BloomFilter folded = new BloomFilter(blockCount / factor * BITS_PER_BLOCK);
    for (int index = 0; index < words.length - PADDING_WORDS; index++) {
      int block = index / WORDS_PER_BLOCK / factor;
      folded.words[PADDING_WORDS + block * WORDS_PER_BLOCK + index % WORDS_PER_BLOCK] |=
          words[PADDING_WORDS + index];
    }
    return folded;
  }

  /** Derives the number of distinct hashes from the fraction of bits that are set. */
  private double estimateHashCount() {
    double bitCount = (double) blockCount * BITS_PER_BLOCK;
    double setBitCount = Arrays.stream(words).map(Long::bitCount).sum();
    return -bitCount / WORDS_PER_BLOCK * Math.log1p(-setBitCount / bitCount);
  }

  // Monotonic in the hash, so adding a sorted run writes memory in order.
  private int getBlockOffset(long hash) {
    long prefix = hash >>> (KeyHasher.HASH_BITS - Integer.SIZE);
    return PADDING_WORDS + (int) ((prefix * blockCount) >>> Integer.SIZE) * WORDS_PER_BLOCK;
  }
}
