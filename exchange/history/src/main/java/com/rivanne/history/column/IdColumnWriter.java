package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;

/**
 * A list of firms, each with a client order ID, which {@link IdColumnPacker} packs. Text is stored
 * without the prefix that it shares with the previous text. Reusable and not thread-safe.
 */
public final class IdColumnWriter {
  /** Marks the firm of an ID that is text or empty. */
  static final long TEXT_FLAG = 1L << Integer.SIZE;

  final ColumnWriter firms = new ColumnWriter();
  final ColumnWriter ids = new ColumnWriter();
  final ColumnWriter prefixLengths = new ColumnWriter();
  final ColumnWriter suffixLengths = new ColumnWriter();
  final ByteWriter suffixes = new ByteWriter();
  private final IdWords words;
  private long previousText = IdWords.EMPTY;

  /** Creates a list that stores its text IDs in {@code words}. */
  public IdColumnWriter(IdWords words) {
    this.words = words;
  }

  /** Adds {@code id}, and returns its {@linkplain IdWords word}. */
  public long addId(int firm, ClientOrderId id) {
    if (!id.isNumber()) {
      return addText(firm, id);
    }
    firms.addValue(Integer.toUnsignedLong(firm));
    ids.addValue(id.getNumber());
    return id.getNumber();
  }

  public boolean containsId(int firm, ClientOrderId id) {
    for (int index = 0; index < firms.count; index++) {
      if ((int) firms.values[index] == firm && words.isWordOf(ids.values[index], id)) {
        return true;
      }
    }
    return false;
  }

  public void clear() {
    firms.clear();
    ids.clear();
    prefixLengths.clear();
    suffixLengths.clear();
    suffixes.clear();
    previousText = IdWords.EMPTY;
  }

  private long addText(int firm, ClientOrderId id) {
    long word = words.storeId(id);
    int prefixLength = words.getPrefixLength(previousText, id);
    firms.addValue(TEXT_FLAG | Integer.toUnsignedLong(firm));
    ids.addValue(word);
    prefixLengths.addValue(prefixLength);
    suffixLengths.addValue(id.getTextLength() - (long) prefixLength);
    suffixes.writeBytes(id.getTextBytes(), prefixLength, id.getTextLength() - prefixLength);
    previousText = word;
    return word;
  }
}
