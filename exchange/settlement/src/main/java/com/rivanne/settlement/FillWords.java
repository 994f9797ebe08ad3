package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;

/**
 * An epoch's fills in memory, as two words each. The first has the instrument ID and both firms.
 * The second has the price's width, the price and the quantity, which fit because the notional is
 * within {@link Limits}.
 *
 * <p>A snapshot has five varints for each fill: instrument ID, buy firm, sell firm, price and
 * quantity.
 */
final class FillWords {
  static final int WORD_COUNT = 2;

  private static final int FIRM_BITS = 22;
  private static final int FIRM_MASK = (1 << FIRM_BITS) - 1;
  private static final int INSTRUMENT_BITS = Long.SIZE - 2 * FIRM_BITS;
  private static final int WIDTH_BITS = 6;

  private FillWords() {}

  static void setFill(
      long[] words,
      int fill,
      int instrumentId,
      int buyFirm,
      int sellFirm,
      long price,
      long quantity) {
    if (((buyFirm | sellFirm) >>> FIRM_BITS | instrumentId >>> INSTRUMENT_BITS) != 0) {
      throw createRangeException(instrumentId, buyFirm, sellFirm);
    }
    int priceWidth = Long.SIZE - Long.numberOfLeadingZeros(price);
    words[WORD_COUNT * fill] = ((long) instrumentId << FIRM_BITS | buyFirm) << FIRM_BITS | sellFirm;
    words[WORD_COUNT * fill + 1] = (quantity << priceWidth | price) << WIDTH_BITS | priceWidth;
  }

  static void copyFill(long[] source, int sourceFill, long[] target, int targetFill) {
    target[WORD_COUNT * targetFill] = source[WORD_COUNT * sourceFill];
    target[WORD_COUNT * targetFill + 1] = source[WORD_COUNT * sourceFill + 1];
  }

  static int getInstrumentId(long[] words, int fill) {
    return (int) (words[WORD_COUNT * fill] >>> (2 * FIRM_BITS));
  }

  static int getBuyFirm(long[] words, int fill) {
    return (int) (words[WORD_COUNT * fill] >>> FIRM_BITS) & FIRM_MASK;
  }

  static int getSellFirm(long[] words, int fill) {
    return (int) words[WORD_COUNT * fill] & FIRM_MASK;
  }

  static long getPrice(long[] words, int fill) {
    // A shift uses only the low WIDTH_BITS of its distance.
    long terms = words[WORD_COUNT * fill + 1];
    return (terms >>> WIDTH_BITS) & ((1L << terms) - 1);
  }

  static long getQuantity(long[] words, int fill) {
    long terms = words[WORD_COUNT * fill + 1];
    return terms >>> WIDTH_BITS >>> terms;
  }

  /** Writes the first {@code fillCount} fills, preceded by their length in bytes. */
  static void writeFills(ByteWriter writer, long[] words, int fillCount) {
    ByteWriter fills = new ByteWriter(WORD_COUNT * Long.BYTES * fillCount);
    for (int fill = 0; fill < fillCount; fill++) {
      fills.writeVarInt(getInstrumentId(words, fill));
      fills.writeVarLongPair(getBuyFirm(words, fill), getSellFirm(words, fill));
      fills.writeVarLongPair(getPrice(words, fill), getQuantity(words, fill));
    }
    writer.writeVarInt(fills.getLength());
    writer.writeBytes(fills);
  }

  /** Reads the output of {@link #writeFills}. */
  static long[] readFills(ByteReader reader, int fillCount) {
    int byteCount = reader.readCount();
    ByteReader fills = new ByteReader(reader.getArray(), reader.skipBytes(byteCount), byteCount);
    // A fillCount above byteCount ends in the reader's exception.
    long[] words = new long[WORD_COUNT * Math.min(fillCount, byteCount)];
    for (int fill = 0; fill < fillCount; fill++) {
      setFill(
          words,
          fill,
          fills.readVarInt(),
          fills.readVarInt(),
          fills.readVarInt(),
          fills.readVarLong(),
          fills.readVarLong());
    }
    return words;
  }

  private static IllegalArgumentException createRangeException(
      int instrumentId, int buyFirm, int sellFirm) {
    return new IllegalArgumentException(
        "instrumentId %d exceeds %d bits, or buyFirm %d or sellFirm %d exceeds %d bits"
            .formatted(instrumentId, INSTRUMENT_BITS, buyFirm, sellFirm, FIRM_BITS));
  }
}
