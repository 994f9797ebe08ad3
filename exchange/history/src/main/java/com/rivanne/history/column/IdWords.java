package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;

/**
 * Represents each client order ID of one block as a long. A positive word is the ID's number.
 * Another is the negated offset and length of its text in this object; 0 is the empty ID. Not
 * thread-safe.
 */
public final class IdWords {
  public static final long EMPTY = 0;

  private static final int LENGTH_BITS = 6;

  private static final int TEXT_WORDS = ClientOrderId.TEXT_WORD_COUNT;

  // Each text has the words of ClientOrderId.copyTextWords. The first is that of EMPTY.
  private long[] texts = new long[2 * TEXT_WORDS];
  private int wordCount = TEXT_WORDS;
  private final byte[] characters = new byte[ClientOrderId.MAX_LENGTH];

  public void clear() {
    wordCount = TEXT_WORDS;
  }

  public long storeId(ClientOrderId id) {
    int length = id.getTextLength();
    if (length == 0) {
      return id.getNumber();
    }
    int offset = reserveText();
    id.copyTextWords(texts, offset);
    return createWord(offset, length);
  }

  public void loadId(long word, ClientOrderId target) {
    if (word > 0) {
      target.setNumber(word);
    } else if (word == EMPTY) {
      target.clear();
    } else {
      target.setTextWords(texts, getOffset(word));
    }
  }

  /** Returns whether {@code word}, which may be any long, represents the non-empty {@code id}. */
  public boolean isWordOf(long word, ClientOrderId id) {
    if (id.isNumber()) {
      return word == id.getNumber();
    }
    int offset = getOffset(word);
    return word < 0
        && getLength(word) == id.getTextLength()
        && offset >= 0
        && offset <= wordCount - TEXT_WORDS
        && id.compareTextWords(texts, offset) == 0;
  }

  public boolean areEqual(long first, long second) {
    return first == second || ((first & second) < 0 && compareText(first, second) == 0);
  }

  /** Returns 0 if {@code word}, which may be any ID's, has the text of {@code textWord}. */
  public long compareText(long textWord, long word) {
    if (word >= 0) {
      return 1;
    }
    long difference = 0;
    for (int index = 0; index < TEXT_WORDS; index++) {
      difference |= texts[getOffset(textWord) + index] ^ texts[getOffset(word) + index];
    }
    return difference;
  }

  /** Returns the length of a text or empty ID. */
  static int getLength(long word) {
    return (int) -word & ((1 << LENGTH_BITS) - 1);
  }

  /** Returns how many leading characters two text or empty IDs share. */
  int getPrefixLength(long first, long second) {
    int maxLength = Math.min(getLength(first), getLength(second));
    for (int index = 0; index < TEXT_WORDS; index++) {
      long difference = texts[getOffset(first) + index] ^ texts[getOffset(second) + index];
      if (difference != 0) {
        int equalCount = Long.numberOfTrailingZeros(difference) >>> 3;
        return Math.min(index * Long.BYTES + equalCount, maxLength);
      }
    }
    return maxLength;
  }

  /** See {@link UuidCodec#parseText}. */
  int parseUuid(long word, UuidCodec uuids) {
    return uuids.parseText(texts, getOffset(word), getLength(word));
  }

  void writeSuffix(long word, int prefixLength, ByteWriter target) {
    writeCharacters(texts, getOffset(word), prefixLength, getLength(word), target);
  }

  /** Appends the characters after a prefix of the text whose words start at {@code offset}. */
  static void writeCharacters(
      long[] texts, int offset, int prefixLength, int length, ByteWriter target) {
    target.ensureWritable(ClientOrderId.MAX_LENGTH + Long.BYTES);
    int start = target.reserveBytes(length - prefixLength);
    byte[] bytes = target.getArray();
    int firstIndex = prefixLength / Long.BYTES;
    int skippedCount = prefixLength % Long.BYTES;
    // The first store drops the prefix's end, and each later one overwrites the padding.
    for (int index = firstIndex; index * Long.BYTES < length; index++) {
      LittleEndian.putLong(bytes, start, texts[offset + index] >>> (skippedCount * Byte.SIZE));
      start += Long.BYTES - skippedCount;
      skippedCount = 0;
    }
  }

  /** Stores the start of the ID {@code prefixWord}, followed by a range of {@code suffix}. */
  long storeText(long prefixWord, int prefixLength, byte[] suffix, int offset, int suffixLength) {
    int length = prefixLength + suffixLength;
    if (length == 0) {
      return EMPTY;
    }
    for (int index = 0; index * Long.BYTES < prefixLength; index++) {
      LittleEndian.putLong(characters, index * Long.BYTES, texts[getOffset(prefixWord) + index]);
    }
    System.arraycopy(suffix, offset, characters, prefixLength, suffixLength);
    Arrays.fill(characters, length, characters.length, (byte) 0);
    int textOffset = reserveText();
    for (int index = 0; index < TEXT_WORDS; index++) {
      texts[textOffset + index] = LittleEndian.getLong(characters, index * Long.BYTES);
    }
    return createWord(textOffset, length);
  }

  public long estimateHeapBytes() {
    return (long) texts.length * Long.BYTES;
  }

  private int reserveText() {
    if (wordCount == texts.length) {
      texts = Arrays.copyOf(texts, 2 * wordCount);
    }
    wordCount += TEXT_WORDS;
    return wordCount - TEXT_WORDS;
  }

  private static long createWord(int offset, int length) {
    return -(((long) offset << LENGTH_BITS) | length);
  }

  private static int getOffset(long word) {
    return (int) (-word >>> LENGTH_BITS);
  }
}
