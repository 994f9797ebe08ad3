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

  private final ByteWriter text = new ByteWriter();

  public void clear() {
    text.clear();
  }

  public long storeId(ClientOrderId id) {
    int length = id.getTextLength();
    if (length == 0) {
      return id.getNumber();
    }
    appendCharacters(id.getTextBytes(), 0, length, text);
    return createWord(length);
  }

  public void loadId(long word, ClientOrderId target) {
    if (word > 0) {
      target.setNumber(word);
    } else if (word == EMPTY) {
      target.clear();
    } else {
      target.setText(text.getArray(), getOffset(word), getLength(word));
    }
  }

  /** Returns whether {@code word}, which may be any long, represents the non-empty {@code id}. */
  public boolean isWordOf(long word, ClientOrderId id) {
    if (id.isNumber()) {
      return word == id.getNumber();
    }
    int offset = getOffset(word);
    int length = id.getTextLength();
    return word < 0
        && getLength(word) == length
        && offset >= 0
        && offset <= text.getLength() - length
        && Arrays.equals(text.getArray(), offset, offset + length, id.getTextBytes(), 0, length);
  }

  public boolean areEqual(long first, long second) {
    return first == second || ((first & second) < 0 && compareText(first, second) == 0);
  }

  /** Returns 0 if {@code word}, which may be any ID's, has the text of {@code textWord}. */
  public long compareText(long textWord, long word) {
    int length = getLength(textWord);
    return word < 0 && getLength(word) == length ? length - getPrefixLength(textWord, word) : 1;
  }

  /** Returns the length of a text or empty ID. */
  static int getLength(long word) {
    return (int) -word & ((1 << LENGTH_BITS) - 1);
  }

  /** Returns how many leading characters two text or empty IDs share. */
  int getPrefixLength(long first, long second) {
    byte[] bytes = text.getArray();
    int firstOffset = getOffset(first);
    int secondOffset = getOffset(second);
    int maxLength = Math.min(getLength(first), getLength(second));
    int length = 0;
    long difference = 0;
    // A call of Arrays.mismatch takes longer than these few words.
    for (; difference == 0 && length < maxLength; length += Long.BYTES) {
      difference =
          LittleEndian.getLong(bytes, firstOffset + length)
              ^ LittleEndian.getLong(bytes, secondOffset + length);
    }
    int equalCount = Long.numberOfTrailingZeros(difference) >>> 3;
    return Math.min(length - Long.BYTES + equalCount, maxLength);
  }

  void writeSuffix(long word, int prefixLength, ByteWriter target) {
    if (word != EMPTY) {
      appendCharacters(
          text.getArray(), getOffset(word) + prefixLength, getLength(word) - prefixLength, target);
    }
  }

  /** Stores the start of the ID {@code prefixWord}, followed by a range of {@code suffix}. */
  long storeText(long prefixWord, int prefixLength, byte[] suffix, int offset, int suffixLength) {
    text.ensureWritable(2 * ClientOrderId.MAX_LENGTH);
    byte[] bytes = text.getArray();
    int start = text.reserveBytes(prefixLength + suffixLength);
    copyWords(bytes, getOffset(prefixWord), prefixLength, bytes, start);
    System.arraycopy(suffix, offset, bytes, start + prefixLength, suffixLength);
    return prefixLength + suffixLength == 0 ? EMPTY : createWord(prefixLength + suffixLength);
  }

  /** Leaves room to read a word of the longest ID from any offset of the result. */
  private static void appendCharacters(byte[] source, int offset, int length, ByteWriter target) {
    target.ensureWritable(2 * ClientOrderId.MAX_LENGTH);
    copyWords(source, offset, length, target.getArray(), target.reserveBytes(length));
  }

  /** Copies one, three or five words, so that few lengths make a branch unpredictable. */
  private static void copyWords(byte[] source, int offset, int length, byte[] target, int start) {
    LittleEndian.putLong(target, start, LittleEndian.getLong(source, offset));
    if (length > Long.BYTES) {
      copyTwoWords(source, offset + Long.BYTES, target, start + Long.BYTES);
      if (length > 3 * Long.BYTES) {
        copyTwoWords(source, offset + 3 * Long.BYTES, target, start + 3 * Long.BYTES);
      }
    }
  }

  private static void copyTwoWords(byte[] source, int offset, byte[] target, int start) {
    long second = LittleEndian.getLong(source, offset + Long.BYTES);
    LittleEndian.putLong(target, start, LittleEndian.getLong(source, offset));
    LittleEndian.putLong(target, start + Long.BYTES, second);
  }

  /** Returns the word of the last {@code length} characters. */
  private long createWord(int length) {
    return -(((long) (text.getLength() - length) << LENGTH_BITS) | length);
  }

  private static int getOffset(long word) {
    return (int) (-word >>> LENGTH_BITS);
  }
}
