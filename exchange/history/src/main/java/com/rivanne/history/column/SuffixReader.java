package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;

/**
 * Holds the suffixes of a {@link KeyList}'s texts, which a column has with eight characters in each
 * word. Reusable and not thread-safe.
 */
final class SuffixReader {
  // Empty once it has been decoded.
  private final ByteReader packedColumn = new ByteReader();
  private final WordReader column = new WordReader();
  private byte[] characters = new byte[Long.BYTES];

  /** Consumes one column of {@code source}, which is decoded when its characters are first read. */
  void openColumn(ByteReader source) {
    int start = source.getPosition();
    WordReader.skipColumn(source);
    packedColumn.wrap(source.getArray(), start, source.getPosition() - start);
  }

  void copyCharacters(int start, byte[] target, int targetOffset, int length) {
    System.arraycopy(getCharacters(), start, target, targetOffset, length);
  }

  /** The array has at least eight bytes after the last character. */
  byte[] getCharacters() {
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
}
