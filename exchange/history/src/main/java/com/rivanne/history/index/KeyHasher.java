package com.rivanne.history.index;

import com.rivanne.codec.BitMixer;
import com.rivanne.protocol.ClientOrderId;
import org.jspecify.annotations.Nullable;

/**
 * Maps the two kinds of index key to 40-bit hashes, whose lowest bit tells the kind. Files depend
 * on these functions, so they must never change.
 */
public final class KeyHasher {
  public static final long ORDER_SCOPE = -1;

  static final int HASH_BITS = 40;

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

  /** Returns the part of a request's key before its ID. It is never negative. */
  public static long getScope(int firm, int instrumentId) {
    return ((long) firm << Integer.SIZE) + instrumentId;
  }

  public long hashRequestKey(int firm, int instrumentId, ClientOrderId id) {
    long scope = getScope(firm, instrumentId);
    return id.getTextLength() == 0 ? hashNumericKey(scope, id.getNumber()) : hashTextKey(scope, id);
  }

  public long hashOrderKey(long orderSequence) {
    return hashNumericKey(ORDER_SCOPE, orderSequence);
  }

  /** Hashes the key of a numeric ID or, in {@link #ORDER_SCOPE}, of an order's sequence. */
  public long hashNumericKey(long scope, long number) {
    long orderMask = scope >> (Long.SIZE - 1);
    long hash =
        key == null
            ? BitMixer.mixBits((scope < 0 ? seed : BitMixer.mixBits(seed ^ scope)) + number)
            : computeSipHash(key, scope & ~orderMask, number);
    return (truncateHash(hash) & ~1L) - orderMask;
  }

  /** Hashes the key of a text ID, of which {@code words} has the words that are not 0. */
  public long hashTextKey(long scope, long[] words, int offset, int wordCount) {
    if (key == null) {
      long[] text = new long[ClientOrderId.TEXT_WORD_COUNT];
      System.arraycopy(words, offset, text, 0, wordCount);
      return hashTextKey(scope, new ClientOrderId().setTextWords(text, 0));
    }
    SipState state = new SipState(key);
    state.addWord(scope);
    for (int word = 0; word < wordCount; word++) {
      state.addWord(words[offset + word]);
    }
    return truncateHash(state.finishHash((1 + wordCount) * Long.BYTES)) & ~1L;
  }

  private long hashTextKey(long scope, ClientOrderId id) {
    long hash =
        key == null
            ? id.computeHash(BitMixer.mixBits(seed ^ scope))
            : computeSipHash(key, scope, id);
    return truncateHash(hash) & ~1L;
  }

  /** No request has a negative scope. */
  private static MemoryKeyHasher deriveMemoryHasher(HashKey key) {
    return new MemoryKeyHasher(
        computeSipHash(key, -1, 0), computeSipHash(key, -1, 1), computeSipHash(key, -1, 2));
  }

  /** Hashes two little-endian words. */
  private static long computeSipHash(HashKey key, long firstWord, long secondWord) {
    SipState state = new SipState(key);
    state.addWord(firstWord);
    state.addWord(secondWord);
    return state.finishHash(2 * Long.BYTES);
  }

  private static long computeSipHash(HashKey key, long firstWord, ClientOrderId text) {
    SipState state = new SipState(key);
    state.addWord(firstWord);
    int wordCount = Math.ceilDiv(text.getTextLength(), Long.BYTES);
    for (int word = 0; word < wordCount; word++) {
      state.addWord(text.getTextWord(word));
    }
    return state.finishHash((1 + wordCount) * Long.BYTES);
  }

  private static long truncateHash(long hash) {
    return hash >>> (Long.SIZE - HASH_BITS);
  }

  /** The state of SipHash-1-3. It never escapes, so the compiler keeps it in registers. */
  private static final class SipState {
    private long v0;
    private long v1;
    private long v2;
    private long v3;

    SipState(HashKey key) {
      v0 = key.firstWord() ^ 0x736F6D6570736575L;
      v1 = key.secondWord() ^ 0x646F72616E646F6DL;
      v2 = key.firstWord() ^ 0x6C7967656E657261L;
      v3 = key.secondWord() ^ 0x7465646279746573L;
    }

    void addWord(long word) {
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

    long finishHash(int byteCount) {
      addWord((long) byteCount << 56);
      v2 ^= 0xFF;
      addWord(0);
      addWord(0);
      addWord(0);
      return v0 ^ v1 ^ v2 ^ v3;
    }
  }
}
