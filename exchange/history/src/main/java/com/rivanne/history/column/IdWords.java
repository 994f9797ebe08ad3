package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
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

  long storeId(ClientOrderId id) {
    int length = id.getTextLength();
    if (length == 0) {
      return id.getNumber();
    }
    text.writeBytes(id.getTextBytes(), 0, length);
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

  public boolean isWordOf(long word, ClientOrderId id) {
    int length = id.getTextLength();
    return length == 0
        ? word == id.getNumber()
        : word < 0 && getLength(word) == length && getPrefixLength(word, id) == length;
  }

  /** Returns the length of a text or empty ID. */
  static int getLength(long word) {
    return (int) -word & ((1 << LENGTH_BITS) - 1);
  }

  /** Returns how many leading characters two text or empty IDs share. */
  int getPrefixLength(long word, ClientOrderId id) {
    int offset = getOffset(word);
    int mismatch =
        Arrays.mismatch(
            text.getArray(), offset, offset + getLength(word), id.getTextBytes(), 0, id.getTextLength());
    return mismatch < 0 ? id.getTextLength() : mismatch;
  }

  /** Stores the start of the ID {@code prefixWord}, followed by a range of {@code suffix}. */
  long storeText(long prefixWord, int prefixLength, byte[] suffix, int offset, int suffixLength) {
    text.writeBytes(text.getArray(), getOffset(prefixWord), prefixLength);
    text.writeBytes(suffix, offset, suffixLength);
    return prefixLength + suffixLength == 0 ? EMPTY : createWord(prefixLength + suffixLength);
  }

  /** Returns the word of the last {@code length} characters. */
  private long createWord(int length) {
    return -(((long) (text.getLength() - length) << LENGTH_BITS) | length);
  }

  private static int getOffset(long word) {
    return (int) (-word >>> LENGTH_BITS);
  }
}
