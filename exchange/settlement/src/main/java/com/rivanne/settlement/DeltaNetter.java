package com.rivanne.settlement;

import com.rivanne.codec.LittleEndian;
import java.util.Arrays;

/**
 * Nets the fills of a {@link ShardDelta} by instrument and firm, into the encoding of {@link
 * DeltaNets}. Keeps its arrays between calls, so each worker has its own instance.
 *
 * <p>A row whose sums have reached {@link #SPLIT_CASH} or {@link #SPLIT_POSITION} is continued in
 * another, so no value needs more than 64 bits.
 */
public final class DeltaNetter {
  private static final long SPLIT_CASH = 1L << 61;
  private static final long SPLIT_POSITION = 1L << 45;
  private static final int MAX_OFFSET_BASE = 1 << 24;

  // The words of a row.
  private static final int KEY = 0;
  private static final int QUANTITY = 1;
  private static final int CASH = 2;
  private static final int ROW_WORDS = 3;

  private long[] sortedFills = new long[0];
  private int[] indexesByInstrument = new int[0];
  private long[] rows = new long[0];
  // The offset of each firm's latest row, plus offsetBase. That rises above all of them after each
  // delta, so the array is rarely cleared.
  private int[] rowOffsetsByFirm = new int[0];
  private int offsetBase = 1;
  private int[] sortedRowOffsets = new int[0];
  private int maxFirm;
  private int maxInstrumentId;
  private boolean split;

  /**
   * Returns the delta's changes.
   *
   * @throws DivergenceException if its fills differ from the digest that the replica has reported
   */
  public byte[] computeNets(ShardDelta delta) {
    checkFills(delta);
    ensureCapacity(delta.fillCount());
    sortByInstrument(delta.fills(), delta.fillCount());
    int endOffset = sumFills();
    DeltaNets.Layout layout = chooseLayout(endOffset);
    byte[] nets = DeltaNets.createEncoding(layout, sortByBucket(endOffset, layout));
    writeRows(endOffset / ROW_WORDS, layout, nets);
    return nets;
  }

  private void checkFills(ShardDelta delta) {
    long[] fills = delta.fills();
    long digest = 0;
    int highestFirm = 0;
    int highestInstrumentId = 0;
    for (int fill = 0; fill < delta.fillCount(); fill++) {
      int instrumentId = FillWords.getInstrumentId(fills, fill);
      int buyFirm = FillWords.getBuyFirm(fills, fill);
      int sellFirm = FillWords.getSellFirm(fills, fill);
      long price = FillWords.getPrice(fills, fill);
      long quantity = FillWords.getQuantity(fills, fill);
      digest += NetsDigest.digestFill(instrumentId, buyFirm, sellFirm, quantity, price * quantity);
      highestFirm = Math.max(highestFirm, Math.max(buyFirm, sellFirm));
      highestInstrumentId = Math.max(highestInstrumentId, instrumentId);
    }
    if (digest != delta.digest()) {
      throw new DivergenceException(
          "this replica's fills of epoch %d have digest %d, but were sealed with digest %d"
              .formatted(delta.epoch(), digest, delta.digest()));
    }
    maxFirm = highestFirm;
    maxInstrumentId = highestInstrumentId;
  }

  private void ensureCapacity(int fillCount) {
    if (FillWords.WORD_COUNT * fillCount > sortedFills.length) {
      int capacity = fillCount + fillCount / 4;
      sortedFills = new long[FillWords.WORD_COUNT * capacity];
      sortedRowOffsets = new int[2 * capacity];
      rows = new long[ROW_WORDS * sortedRowOffsets.length];
    }
    if (maxFirm >= rowOffsetsByFirm.length || offsetBase > MAX_OFFSET_BASE) {
      rowOffsetsByFirm = new int[2 * Integer.highestOneBit(maxFirm | 1)];
      offsetBase = 1;
    }
    if (maxInstrumentId >= indexesByInstrument.length) {
      indexesByInstrument = new int[maxInstrumentId + 1];
    }
  }

  private void sortByInstrument(long[] fills, int fillCount) {
    int[] indexes = indexesByInstrument;
    Arrays.fill(indexes, 0);
    for (int fill = 0; fill < fillCount; fill++) {
      indexes[FillWords.getInstrumentId(fills, fill)]++;
    }
    CountingSort.convertCountsToStartIndexes(indexes);
    for (int fill = 0; fill < fillCount; fill++) {
      FillWords.copyFill(
          fills, fill, sortedFills, indexes[FillWords.getInstrumentId(fills, fill)]++);
    }
  }

  /** Returns the offset after the last row. */
  private int sumFills() {
    int startFill = 0;
    int endOffset = 0;
    split = false;
    for (int instrumentId = 0; instrumentId <= maxInstrumentId; instrumentId++) {
      int endFill = indexesByInstrument[instrumentId];
      if (endFill > startFill) {
        endOffset = sumInstrument(instrumentId, startFill, endFill, endOffset);
        startFill = endFill;
      }
    }
    offsetBase += endOffset;
    return endOffset;
  }

  /** Appends rows at {@code startOffset}, and returns the offset after them. */
  private int sumInstrument(int instrumentId, int startFill, int endFill, int startOffset) {
    long[] fills = sortedFills;
    int endOffset = startOffset;
    for (int fill = startFill; fill < endFill; fill++) {
      long quantity = FillWords.getQuantity(fills, fill);
      long cash = FillWords.getPrice(fills, fill) * quantity;
      int buyFirm = FillWords.getBuyFirm(fills, fill);
      int sellFirm = FillWords.getSellFirm(fills, fill);
      endOffset = addChange(startOffset, endOffset, buyFirm, instrumentId, quantity, -cash);
      endOffset = addChange(startOffset, endOffset, sellFirm, instrumentId, -quantity, cash);
    }
    return endOffset;
  }

  /**
   * Adds to the firm's row between the offsets, or to a new one. Which it is cannot be predicted,
   * so no branch decides it. Returns the new end of the rows.
   */
  private int addChange(
      int startOffset, int endOffset, int firm, int instrumentId, long quantity, long cash) {
    long[] words = rows;
    int latestOffset = rowOffsetsByFirm[firm] - offsetBase;
    int newRowMask = (latestOffset - startOffset) >> (Integer.SIZE - 1);
    int offset = (latestOffset & ~newRowMask) | (endOffset & newRowMask);
    long quantitySum = (words[offset + QUANTITY] & ~newRowMask) + quantity;
    long cashSum = (words[offset + CASH] & ~newRowMask) + cash;
    words[offset + KEY] = (long) firm << Integer.SIZE | instrumentId;
    words[offset + QUANTITY] = quantitySum;
    words[offset + CASH] = cashSum;
    rowOffsetsByFirm[firm] = offsetBase + offset;
    if (Math.abs(quantitySum) >= SPLIT_POSITION || Math.abs(cashSum) >= SPLIT_CASH) {
      split = true;
      rowOffsetsByFirm[firm] = 0;
    }
    return endOffset + (ROW_WORDS & newRowMask);
  }

  private DeltaNets.Layout chooseLayout(int endOffset) {
    long quantityBits = 0;
    long cashBits = 0;
    for (int offset = 0; offset < endOffset; offset += ROW_WORDS) {
      quantityBits |= Zigzag.encodeValue(rows[offset + QUANTITY]);
      cashBits |= Zigzag.encodeValue(rows[offset + CASH]);
    }
    return new DeltaNets.Layout(
        maxFirm,
        maxInstrumentId,
        DeltaNets.Layout.countSignedBytes(quantityBits),
        DeltaNets.Layout.countSignedBytes(cashBits),
        split);
  }

  /** Fills {@link #sortedRowOffsets}, and returns the index after each bucket's last row. */
  private int[] sortByBucket(int endOffset, DeltaNets.Layout layout) {
    int bucketShift = Integer.SIZE + layout.getBucketBits();
    int[] indexes = new int[(maxFirm >>> layout.getBucketBits()) + 1];
    for (int offset = 0; offset < endOffset; offset += ROW_WORDS) {
      indexes[(int) (rows[offset + KEY] >>> bucketShift)]++;
    }
    CountingSort.convertCountsToStartIndexes(indexes);
    for (int offset = 0; offset < endOffset; offset += ROW_WORDS) {
      sortedRowOffsets[indexes[(int) (rows[offset + KEY] >>> bucketShift)]++] = offset;
    }
    return indexes;
  }

  /** Each field is stored as a long, whose excess the next field or the padding takes. */
  private void writeRows(int rowCount, DeltaNets.Layout layout, byte[] nets) {
    int instrumentBits = layout.getInstrumentBits();
    int quantityOffset = layout.getKeyBytes();
    int cashOffset = quantityOffset + layout.quantityBytes();
    int rowBytes = layout.getRowBytes();
    int target = nets.length - Long.BYTES - rowCount * rowBytes;
    for (int index = 0; index < rowCount; index++, target += rowBytes) {
      int offset = sortedRowOffsets[index];
      long key = rows[offset + KEY];
      LittleEndian.putLong(nets, target, (key >>> Integer.SIZE << instrumentBits) | (int) key);
      LittleEndian.putLong(nets, target + quantityOffset, rows[offset + QUANTITY]);
      LittleEndian.putLong(nets, target + cashOffset, rows[offset + CASH]);
    }
  }
}
