package com.rivanne.history.index;

/**
 * A Bloom filter of one run, in which a hash sets three bits of one word. At so few bits for each
 * hash, that is as selective as a {@link BloomFilter}, and much cheaper to build. Immutable.
 */
final class RunFilter {
  // Leaves about 1.6 of the 8.5 page reads that finding an ID in 16 runs would take.
  static final int BITS_PER_ID = 6;

  private static final int BIT_INDEX_BITS = 6;

  private final long[] words;

  /** Takes the request keys of {@code entries}. */
  RunFilter(EntryList entries) {
    int requestCount = 0;
    for (int index = 0; index < entries.getCount(); index++) {
      requestCount += KeyHasher.isRequestHash(entries.getHash(index)) ? 1 : 0;
    }
    words = new long[Math.max(1, Math.ceilDiv(requestCount * BITS_PER_ID, Long.SIZE))];
    for (int index = 0; index < entries.getCount(); index++) {
      long hash = entries.getHash(index);
      words[getWordIndex(hash)] |= KeyHasher.isRequestHash(hash) ? selectBits(hash) : 0;
    }
  }

  boolean mightContain(long hash) {
    return (selectBits(hash) & ~words[getWordIndex(hash)]) == 0;
  }

  long getByteCount() {
    return (long) words.length * Long.BYTES;
  }

  /** Uses the low bits, apart from the one that tells the kind of key. */
  private static long selectBits(long hash) {
    return (1L << (hash >>> 1))
        | (1L << (hash >>> (1 + BIT_INDEX_BITS)))
        | (1L << (hash >>> (1 + 2 * BIT_INDEX_BITS)));
  }

  private int getWordIndex(long hash) {
    return (int) ((hash * words.length) >>> KeyHasher.HASH_BITS);
  }
}
