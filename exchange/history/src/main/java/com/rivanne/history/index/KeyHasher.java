package com.rivanne.history.index;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.ClientOrderId;
import org.jspecify.annotations.Nullable;

/**
 * Maps the two kinds of index key to 40-bit hashes, whose lowest bit tells the kind. Files depend
 * on these functions, so they must never change.
 */
public final class KeyHasher {
  static final int HASH_BITS = 40;

  private static final ClientOrderId NO_TEXT = new ClientOrderId();

  private final long seed;

  private final @Nullable HashKey key;
  private final MemoryKeyHasher memoryHasher;

  /** Creates the hasher of cluster versions 1 to 3, for which clients can compute collisions. */
  public KeyHasher(long seed) {
    this.seed = seed;
    key = null;
    memoryHasher = deriveMemoryHasher(new HashKey(seed, seed));
  }

  /** Creates a hasher that uses SipHash-1-3. */
  public KeyHasher(HashKey key) {
    seed = 0;
    this.key = key;
    memoryHasher = deriveMemoryHasher(key);
  }

  /** Returns a faster hasher, whose secrets are derived from this one's and do not reveal them. */
  public MemoryKeyHasher getMemoryHasher() {
    return memoryHasher;
  }

  public @Nullable HashKey getKey() {
    return key;
  }

  static boolean isRequestHash(long hash) {
    return (hash & 1) == 0;
  }

  public long hashRequestKey(int firm, int instrumentId, ClientOrderId id) {
    long scope = ((long) firm << Integer.SIZE) + instrumentId;
    long hash =
        key == null
            ? id.computeHash(BitMixer.mixBits(seed ^ scope))
            : computeSipHash(
                key, scope, id.getTextLength() == 0 ? id.getNumber() : id.getTextWord(0), id);
    return truncateHash(hash) & ~1L;
  }

  public long hashOrderKey(long orderSequence) {
    long hash =
        key == null
            ? BitMixer.mixBits(seed + orderSequence)
            : computeSipHash(key, 0, orderSequence, NO_TEXT);
    return truncateHash(hash) | 1;
  }

  /** No request has a negative scope. */
  private static MemoryKeyHasher deriveMemoryHasher(HashKey key) {
    return new MemoryKeyHasher(
        computeSipHash(key, -1, 0, NO_TEXT),
        computeSipHash(key, -1, 1, NO_TEXT),
        computeSipHash(key, -1, 2, NO_TEXT));
  }

  /** Hashes two little-endian words, followed by the text words of {@code id} after its first. */
  private static long computeSipHash(
      HashKey key, long firstWord, long secondWord, ClientOrderId id) {
    long v0 = key.firstWord() ^ 0x736F6D6570736575L;
    long v1 = key.secondWord() ^ 0x646F72616E646F6DL;
    long v2 = key.firstWord() ^ 0x6C7967656E657261L;
    long v3 = key.secondWord() ^ 0x7465646279746573L;
    int wordCount = Math.max(2, 1 + Math.ceilDiv(id.getTextLength(), Long.BYTES));
    // One round for each word, one for the length, and three to finalize.
    for (int round = 0; round < wordCount + 4; round++) {
      long word = 0;
      if (round < 2) {
        word = round == 0 ? firstWord : secondWord;
      } else if (round < wordCount) {
        word = id.getTextWord(round - 1);
      } else if (round == wordCount) {
        word = ((long) wordCount * Long.BYTES) << 56;
      } else if (round == wordCount + 1) {
        v2 ^= 0xFF;
      }
      v3 ^= word;
      v0 += v1;
      v1 = Long.rotateLeft(v1, 13) ^ v0;
      v0 = Long.rotateLeft(v0, 32);
      v2 += v3;
      v3 = Long.rotateLeft(v3, 16) ^ v2;
      v0 += v3;
      v3 = Long.rotateLeft(v3, 21) ^ v0;
      v2 += v1;
      v1 = Long.rotateLeft(v1, 17) ^ v2;
      v2 = Long.rotateLeft(v2, 32);
      v0 ^= word;
    }
    return v0 ^ v1 ^ v2 ^ v3;
  }

  private static long truncateHash(long hash) {
    return hash >>> (Long.SIZE - HASH_BITS);
  }
}
