package com.rivanne.codec;

/** The hash function for 64-bit values. Stored indexes and digests depend on it. */
public final class BitMixer {
  private BitMixer() {}

  /** Extends a rolling digest. For a given {@code value}, different digests stay different. */
  public static long extendDigest(long digest, long value) {
    return mixBits(digest ^ value) + 1;
  }

  /** The finalizer of SplitMix64, a bijection. */
  public static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
