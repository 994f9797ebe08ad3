package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;

/**
 * Packs a list of firms, each with a client order ID. A number is stored as the change from the
 * firm's previous one if {@link LatestIds} has that. Text is stored without the prefix that it
 * shares with the previous text. Reusable and not thread-safe.
 */
public final class IdColumnWriter {
  /** Marks the firm of an ID that is text or empty. */
  static final long TEXT_FLAG = 1L << Integer.SIZE;

  private final ColumnWriter firms = new ColumnWriter();
  private final ColumnWriter firstNumbers = new ColumnWriter();
  private final ColumnWriter numberChanges = new ColumnWriter();
  private final ColumnWriter prefixLengths = new ColumnWriter();
  private final ColumnWriter suffixLengths = new ColumnWriter();
  private final ColumnWriter[] columns = {
    firms, firstNumbers, numberChanges, prefixLengths, suffixLengths
  };
  private final ByteWriter suffixes = new ByteWriter();
  private final LatestIds latestIds = new LatestIds();
  private long previousText = IdWords.EMPTY;

  /** Adds the ID that {@code words} represents as {@code id}. */
  public void addId(int firm, long id, IdWords words) {
    if (id <= 0) {
      addText(firm, id, words);
      return;
    }
    int slot = LatestIds.getSlot(firm);
    int hitCount = latestIds.countHits(slot, firm);
    long change = id - latestIds.getId(slot);
    latestIds.setId(slot, firm, id);
    firms.addValue(Integer.toUnsignedLong(firm));
    firstNumbers.addValueIf(id, 1 - hitCount);
    // The change modulo 2^63 in zigzag encoding, which is never negative.
    long wrapped = (change << 1) >> 1;
    numberChanges.addValueIf((wrapped << 1) ^ (wrapped >> (Long.SIZE - 1)), hitCount);
  }

  /** Appends the list to {@code target}, and empties it. */
  public void drainIds(ColumnPacker packer, ByteWriter target) {
    for (ColumnWriter column : columns) {
      packer.packColumn(column, target);
      column.clear();
    }
    target.writeVarInt(suffixes.getLength());
    target.writeBytes(suffixes);
    suffixes.clear();
    latestIds.clear();
    previousText = IdWords.EMPTY;
  }

  private void addText(int firm, long id, IdWords words) {
    int prefixLength = words.getPrefixLength(id, previousText);
    firms.addValue(TEXT_FLAG | Integer.toUnsignedLong(firm));
    prefixLengths.addValue(prefixLength);
    suffixLengths.addValue(IdWords.getLength(id) - (long) prefixLength);
    words.writeSuffix(id, prefixLength, suffixes);
    previousText = id;
  }
}
