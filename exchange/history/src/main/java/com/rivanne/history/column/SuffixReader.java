package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;

/**
 * Iterates over the suffixes of a {@link KeyList}'s texts, which a column has with eight characters
 * in each word. Each {@code lengths} is the value of a text's key. Reusable and not thread-safe.
 */
final class SuffixReader {
  private static final int LENGTH_MASK = (1 << KeyList.LENGTH_BITS) - 1;

  private final WordReader column = new WordReader();
  // The current text of a scan.
  private final byte[] text = new byte[ClientOrderId.MAX_LENGTH + Long.BYTES];
  private int textLength;
  private byte[] characters = new byte[Long.BYTES];
  private int offset;

  void readColumn(ByteReader source) {
    column.readColumn(source);
    int capacity = (column.getCount() + 1) * Long.BYTES;
    if (characters.length < capacity) {
      characters = new byte[capacity + capacity / 2];
    }
    for (int index = 0; index < column.getCount(); index++) {
      LittleEndian.putLong(characters, index * Long.BYTES, column.getWord(index));
    }
    offset = 0;
  }

  /** Stores the start of {@code prefixId} and the next suffix, and returns that text's word. */
  long storeText(long prefixId, long lengths, IdWords words) {
    int start = offset;
    skipText(lengths);
    return words.storeText(
        prefixId, (int) (lengths >>> KeyList.LENGTH_BITS), characters, start, offset - start);
  }

  void skipText(long lengths) {
    offset += (int) lengths & LENGTH_MASK;
  }

  /** Replaces the end of the current text by the next suffix. */
  void overwriteText(long lengths) {
    int prefixLength = (int) (lengths >>> KeyList.LENGTH_BITS);
    int suffixLength = (int) lengths & LENGTH_MASK;
    if (suffixLength <= Long.BYTES) {
      LittleEndian.putLong(text, prefixLength, LittleEndian.getLong(characters, offset));
    } else {
      System.arraycopy(characters, offset, text, prefixLength, suffixLength);
    }
    offset += suffixLength;
    textLength = prefixLength + suffixLength;
  }

  /** Takes the current text of {@code source}. */
  void copyText(SuffixReader source) {
    System.arraycopy(source.text, 0, text, 0, text.length);
    textLength = source.textLength;
  }

  void loadText(ClientOrderId target) {
    if (textLength == 0) {
      target.clear();
    } else {
      target.setText(text, 0, textLength);
    }
  }
}
