package com.rivanne.history.index;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.ClientOrderId;

/**
 * Maps the two kinds of index key to 40-bit hashes, whose lowest bit tells the kind. Files depend
 * on these functions, so they must never change.
 */
public final class KeyHasher {
  static final int HASH_BITS = 40;

  private final long seed;

  public KeyHasher(long seed) {
    this.seed = seed;
  }

  static boolean isRequestHash(long hash) {
    return (hash & 1) == 0;
  }

  public long hashRequestKey(int firm, int instrumentId, ClientOrderId id) {
    long scope = BitMixer.mixBits(seed ^ (((long) firm << Integer.SIZE) + instrumentId));
    return truncateHash(id.computeHash(scope)) & ~1L;
  }

  public long hashOrderKey(long orderSequence) {
    return truncateHash(BitMixer.mixBits(seed + orderSequence)) | 1;
  }

  private static long truncateHash(long hash) {
    return hash >>> (Long.SIZE - HASH_BITS);
  }
}
