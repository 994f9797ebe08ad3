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

  // Empty once it has been decoded.
  private final ByteReader packedColumn = new ByteReader();
  private final WordReader column = new WordReader();
  // The current text of a scan.
  private final byte[] text = new byte[ClientOrderId.MAX_LENGTH + Long.BYTES];
  private int textLength;
  private byte[] characters = new byte[Long.BYTES];
  private int offset;

  /** Consumes one column of {@code source}, which is decoded when its characters are first read. */
  void openColumn(ByteReader source) {
    int start = source.getPosition();
    WordReader.skipColumn(source);
    packedColumn.wrap(source.getArray(), start, source.getPosition() - start);
    offset = 0;
  }

  void copyCharacters(int start, byte[] target, int targetOffset, int length) {
    System.arraycopy(getCharacters(), start, target, targetOffset, length);
  }

  private byte[] getCharacters() {
    if (packedColumn.hasRemaining()) {
      decodeColumn();
    }
    return characters;
  }

  private void decodeColumn() {
    column.readColumn(packedColumn);
    int capacity = (column.getCount() + 1) * Long.BYTES;
    if (characters.length < capacity) {
      characters = new byte[capacity + capacity / 2];
    }
    byte[] target = characters;
    for (int index = 0; index < column.getCount(); index++) {
      LittleEndian.putLong(target, index * Long.BYTES, column.getWord(index));
    }
  }

  void skipText(long lengths) {
    offset += (int) lengths & LENGTH_MASK;
  }

  /** Replaces the end of the current text by the next suffix. */
  void overwriteText(long lengths) {
    int prefixLength = (int) (lengths >>> KeyList.LENGTH_BITS);
    int suffixLength = (int) lengths & LENGTH_MASK;
    if (suffixLength <= Long.BYTES) {
      LittleEndian.putLong(text, prefixLength, LittleEndian.getLong(getCharacters(), offset));
    } else {
      copyCharacters(offset, text, prefixLength, suffixLength);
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
