package com.rivanne.history.index;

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
    long hash = mixBits(seed ^ (((long) firm << Integer.SIZE) + instrumentId));
    // ClientOrderId.getHash has no seed, so text is hashed here.
    byte[] text = id.getTextBytes();
    long word = id.getNumber();
    for (int index = 0; index < id.getTextLength(); index++) {
      if (index % Long.BYTES == 0) {
        hash = mixBits(hash + word);
        word = 0;
      }
      word = (word << Byte.SIZE) + text[index];
    }
    return truncateHash(mixBits(hash + word)) & ~1L;
  }

  public long hashOrderKey(long orderSequence) {
    return truncateHash(mixBits(seed + orderSequence)) | 1;
  }

  private static long mixBits(long value) {
    return ClientOrderId.hashNumber(value);
  }

  private static long truncateHash(long hash) {
    return hash >>> (Long.SIZE - HASH_BITS);
  }
}
