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
    return first == second || ((first & second) < 0 && findMismatch(first, second) < 0);
  }

  /** Returns 0 if {@code word}, which may be any ID's, has the text of {@code textWord}. */
  public long compareText(long textWord, long word) {
    return word < 0 && findMismatch(textWord, word) < 0 ? 0 : 1;
  }

  /** Returns the length of a text or empty ID. */
  static int getLength(long word) {
    return (int) -word & ((1 << LENGTH_BITS) - 1);
  }

  /** Returns how many leading characters two text or empty IDs share. */
  int getPrefixLength(long first, long second) {
    int mismatch = findMismatch(first, second);
    return mismatch < 0 ? getLength(first) : mismatch;
  }

  void writeSuffix(long word, int prefixLength, ByteWriter target) {
    if (word != EMPTY) {
      appendCharacters(
          text.getArray(), getOffset(word) + prefixLength, getLength(word) - prefixLength, target);
    }
  }

  /** Stores the start of the ID {@code prefixWord}, followed by a range of {@code suffix}. */
  long storeText(long prefixWord, int prefixLength, byte[] suffix, int offset, int suffixLength) {
    text.writeBytes(text.getArray(), getOffset(prefixWord), prefixLength);
    text.writeBytes(suffix, offset, suffixLength);
    return prefixLength + suffixLength == 0 ? EMPTY : createWord(prefixLength + suffixLength);
  }

  /**
   * Always copies the length of the longest ID, because a copy branches on its length. Leaves room
   * for such a copy from any offset of the result.
   */
  private static void appendCharacters(byte[] source, int offset, int length, ByteWriter target) {
    target.ensureWritable(2 * ClientOrderId.MAX_LENGTH);
    byte[] bytes = target.getArray();
    int targetOffset = target.reserveBytes(length);
    for (int index = 0; index < ClientOrderId.MAX_LENGTH; index += Long.BYTES) {
      LittleEndian.putLong(
          bytes, targetOffset + index, LittleEndian.getLong(source, offset + index));
    }
  }

  private int findMismatch(long first, long second) {
    int firstOffset = getOffset(first);
    int secondOffset = getOffset(second);
    return Arrays.mismatch(
        text.getArray(),
        firstOffset,
        firstOffset + getLength(first),
        text.getArray(),
        secondOffset,
        secondOffset + getLength(second));
  }

  /** Returns the word of the last {@code length} characters. */
  private long createWord(int length) {
    return -(((long) (text.getLength() - length) << LENGTH_BITS) | length);
  }

  private static int getOffset(long word) {
    return (int) (-word >>> LENGTH_BITS);
  }
}
