package com.rivanne.matching.book;

import com.rivanne.codec.LittleEndian;
import com.rivanne.matching.table.RecordPool;
import com.rivanne.protocol.ClientOrderId;

/**
 * Stores a client order ID behind a long reference: a numeric ID is its own positive reference, and
 * text is a zero-padded record whose index is the complement of the reference. Not thread-safe.
 */
final class ClientOrderIdPool {
  private static final int WORD_COUNT = ClientOrderId.MAX_LENGTH / Long.BYTES;

  private final RecordPool texts;
  private final byte[] textBuffer = new byte[ClientOrderId.MAX_LENGTH];

  ClientOrderIdPool() {
    this(new RecordPool(WORD_COUNT));
  }

  private ClientOrderIdPool(RecordPool texts) {
    this.texts = texts;
  }

  /** Returns a hash whose collisions depend on {@code seed}. */
  static long hashId(ClientOrderId id, long seed) {
    long hash = ClientOrderId.hashNumber(seed + id.getNumber());
    for (int word = 0; word * Long.BYTES < id.getTextLength(); word++) {
      hash = ClientOrderId.hashNumber(hash ^ getTextWord(id, word));
    }
    return hash;
  }

  long storeId(ClientOrderId id) {
    if (id.isNumber()) {
      return id.getNumber();
    }
    int index = texts.allocateRecord();
    for (int word = 0; word < WORD_COUNT; word++) {
      texts.setWord(index, word, getTextWord(id, word));
    }
    return ~index;
  }

  void releaseId(long reference) {
    if (reference < 0) {
      texts.releaseRecord((int) ~reference);
    }
  }

  ClientOrderId loadId(long reference, ClientOrderId target) {
    if (reference > 0) {
      return target.setNumber(reference);
    }
    int length = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      long characters = texts.getWord((int) ~reference, word);
      LittleEndian.putLong(textBuffer, word * Long.BYTES, characters);
      length += Long.BYTES - Long.numberOfLeadingZeros(characters) / Byte.SIZE;
    }
    return target.setText(textBuffer, 0, length);
  }

  ClientOrderIdPool captureCopy() {
    return new ClientOrderIdPool(texts.captureCopy());
  }

  private static long getTextWord(ClientOrderId id, int word) {
    int byteCount = Math.min(id.getTextLength() - word * Long.BYTES, Long.BYTES);
    if (byteCount <= 0) {
      return 0;
    }
    long mask = -1L >>> (Long.SIZE - byteCount * Byte.SIZE);
    return LittleEndian.getLong(id.getTextBytes(), word * Long.BYTES) & mask;
  }
}
