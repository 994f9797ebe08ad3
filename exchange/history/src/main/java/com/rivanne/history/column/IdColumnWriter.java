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
  private final ByteWriter suffixes = new ByteWriter();
  private final LatestIds latestIds = new LatestIds();
  private long[] ids = {};
  private int[] numberIndexes = {};
  private long[] texts = {};

  /** Starts a list, each of whose entries the caller must then {@linkplain #setId set}. */
  public void setCount(int count) {
    int capacity = firms.ensureCapacity(count).length;
    firms.setCount(count);
    if (ids.length < count) {
      ids = new long[capacity];
      numberIndexes = new int[capacity];
      texts = new long[capacity];
    }
  }

  /** {@code id} is an {@link IdWords} word. */
  public void setId(int index, int firm, long id) {
    firms.values[index] =
        (TEXT_FLAG & ((id - 1) >> (Long.SIZE - 1))) | Integer.toUnsignedLong(firm);
    ids[index] = id;
  }

  /** Appends the list, whose text is in {@code words}, to {@code target}. */
  public void packIds(IdWords words, ColumnPacker packer, ByteWriter target) {
    // A branch on the kind of ID would be unpredictable where firms differ in it.
    int textCount = 0;
    for (int index = 0; index < firms.count; index++) {
      numberIndexes[index - textCount] = index;
      texts[textCount] = ids[index];
      textCount += (int) (firms.values[index] >>> Integer.SIZE);
    }
    splitNumbers(firms.count - textCount);
    splitTexts(textCount, words);
    packer.packColumn(firms, target);
    packer.packColumn(firstNumbers, target);
    packer.packColumn(numberChanges, target);
    packer.packColumn(prefixLengths, target);
    packer.packColumn(suffixLengths, target);
    target.writeVarInt(suffixes.getLength());
    target.writeBytes(suffixes);
  }

  /** Writes each number to both columns and counts it in one, which needs no branch. */
  private void splitNumbers(int count) {
    long[] firstValues = firstNumbers.ensureCapacity(count);
    long[] changeValues = numberChanges.ensureCapacity(count);
    int changeCount = 0;
    latestIds.clear();
    for (int index = 0; index < count; index++) {
      long id = ids[numberIndexes[index]];
      int firm = (int) firms.values[numberIndexes[index]];
      int slot = LatestIds.getSlot(firm);
      // The change modulo 2^63, whose zigzag encoding is never negative.
      long change = ((id - latestIds.getId(slot)) << 1) >> 1;
      firstValues[index - changeCount] = id;
      changeValues[changeCount] = (change << 1) ^ (change >> (Long.SIZE - 1));
      changeCount += latestIds.countHits(slot, firm);
      latestIds.setId(slot, firm, id);
    }
    firstNumbers.setCount(count - changeCount);
    numberChanges.setCount(changeCount);
  }

  private void splitTexts(int count, IdWords words) {
    prefixLengths.clear();
    suffixLengths.clear();
    suffixes.clear();
    long previousText = IdWords.EMPTY;
    for (int index = 0; index < count; index++) {
      long text = texts[index];
      int prefixLength = words.getPrefixLength(text, previousText);
      prefixLengths.addValue(prefixLength);
      suffixLengths.addValue(IdWords.getLength(text) - (long) prefixLength);
      words.writeSuffix(text, prefixLength, suffixes);
      previousText = text;
    }
  }
}
