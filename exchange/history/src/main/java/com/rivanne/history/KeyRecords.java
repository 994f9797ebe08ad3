package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;

/**
 * A bounded list of keys in primitive arrays. A record is a {@link KeyHasher} scope, and then the
 * ID's number, the order's sequence, or a text's {@linkplain #getSortKey sort key} with its size
 * and offset. Records are addressed by the offset of their first word. Not thread-safe.
 */
final class KeyRecords {
  static final int RECORD_WORDS = 2;
  static final long SORT_KEY_MASK = -1L << Integer.SIZE;

  private static final int LENGTH_BITS = 6;
  private static final int LENGTH_SHIFT = Long.SIZE - 1 - LENGTH_BITS;
  private static final int CHARACTER_BITS = 7;
  private static final int WORD_COUNT_SHIFT = 28;
  private static final int TEXT_WORDS = ClientOrderId.TEXT_WORD_COUNT;

  final long[] words;
  // Empty until an ID is text.
  long[] texts = {};
  private int wordCount;
  private int textWordCount;

  KeyRecords(int capacity) {
    words = new long[RECORD_WORDS * capacity];
  }

  int getEndOffset() {
    return wordCount;
  }

  boolean isFull() {
    return wordCount == words.length;
  }

  boolean hasText() {
    return textWordCount > 0;
  }

  void addId(int firm, int instrumentId, ClientOrderId id) {
    addRecord(
        KeyHasher.getScope(firm, instrumentId), id.isNumber() ? id.getNumber() : storeText(id));
  }

  /** Has no branch on {@code condition}, which is unpredictable. */
  void addOrderIf(long orderSequence, boolean condition) {
    addRecord(KeyHasher.ORDER_SCOPE, orderSequence);
    wordCount -= RECORD_WORDS * (condition ? 0 : 1);
  }

  void clear() {
    wordCount = 0;
    textWordCount = 0;
  }

  /** Returns twice the firm of {@code scope}, or -1 for an order. */
  static int getRowOffset(long scope) {
    return (int) (scope >> (Integer.SIZE - 1));
  }

  /** Returns where the text of a record's second word starts in {@link #texts}. */
  static int getTextOffset(long value) {
    return (int) value & ((1 << WORD_COUNT_SHIFT) - 1);
  }

  static int getTextWordCount(long value) {
    return (int) value >>> WORD_COUNT_SHIFT;
  }

  /**
   * Returns a negative word whose high half has the length and the first characters of a text ID.
   * Texts with different sort keys have the order of those.
   */
  static long getSortKey(ClientOrderId id) {
    // Characters have 7 bits, so the first one's top bit is not needed.
    long characters = Long.reverseBytes(id.getTextWord(0)) >>> LENGTH_BITS;
    return (Long.MIN_VALUE | ((long) id.getTextLength() << LENGTH_SHIFT) | characters)
        & SORT_KEY_MASK;
  }

  static int getLength(long sortKey) {
    return (int) (sortKey >>> LENGTH_SHIFT) & ((1 << LENGTH_BITS) - 1);
  }

  static int getFirstCharacter(long sortKey) {
    return (int) (sortKey >>> (LENGTH_SHIFT - CHARACTER_BITS)) & ((1 << CHARACTER_BITS) - 1);
  }

  /** Reads the memory of the next {@code count} records, and returns an arbitrary value. */
  long preloadEnd(int count) {
    return CacheLines.preloadWords(words, wordCount, RECORD_WORDS * count)
        + (hasText() ? CacheLines.preloadWords(texts, textWordCount, 3 * count) : 0);
  }

  long estimateHeapBytes() {
    return ((long) words.length + texts.length) * Long.BYTES;
  }

  private void addRecord(long scope, long value) {
    int offset = wordCount;
    words[offset] = scope;
    words[offset + 1] = value;
    wordCount = offset + RECORD_WORDS;
  }

  private long storeText(ClientOrderId id) {
    if (texts.length == 0) {
      texts = new long[words.length / RECORD_WORDS * TEXT_WORDS];
    }
    int offset = textWordCount;
    id.copyTextWords(texts, offset);
    textWordCount = offset + Math.ceilDiv(id.getTextLength(), Long.BYTES);
    return getSortKey(id) | ((long) (textWordCount - offset) << WORD_COUNT_SHIFT) | offset;
  }
}
