package com.rivanne.history.index;

import com.rivanne.protocol.ClientOrderId;

/**
 * Hashes request keys for the tables that are only in memory, with one wide multiplication for each
 * word. Both factors depend on secrets, so a client cannot choose keys that collide. No result and
 * no file depends on this function.
 */
public final class MemoryKeyHasher {
  private final long scopeSecret;
  private final long wordSecret;
  private final long finalSecret;

  MemoryKeyHasher(long scopeSecret, long wordSecret, long finalSecret) {
    this.scopeSecret = scopeSecret;
    this.wordSecret = wordSecret;
    this.finalSecret = finalSecret | 1;
  }

  /** Returns a hash of {@link KeyHasher#HASH_BITS} bits. */
  public long hashKey(int firm, int instrumentId, ClientOrderId id) {
    long state = ((long) firm << Integer.SIZE) + instrumentId;
    if (id.getTextLength() == 0) {
      return finishHash(addWord(state, id.getNumber()));
    }
    for (int word = 0; word * Long.BYTES < id.getTextLength(); word++) {
      state = addWord(state, id.getTextWord(word));
    }
    return finishHash(state);
  }

  /** Returns a hash of the key that consists of {@code scope} and {@code wordCount} words. */
  public long hashWords(long scope, long[] words, int offset, int wordCount) {
    long state = addWord(scope, words[offset]);
    for (int word = 1; word < wordCount; word++) {
      state = addWord(state, words[offset + word]);
    }
    return finishHash(state);
  }

  private long addWord(long state, long word) {
    return multiplyAndFold(state ^ scopeSecret, word ^ wordSecret);
  }

  private long finishHash(long state) {
    return multiplyAndFold(state, finalSecret) >>> (Long.SIZE - KeyHasher.HASH_BITS);
  }

  private static long multiplyAndFold(long first, long second) {
    return (first * second) ^ Math.unsignedMultiplyHigh(first, second);
  }
}
