package com.rivanne.settlement;

/** Writes ranges of {@link FirmRows} as {@link PackedRows}. Not thread-safe. */
final class RowPacker {
  // Every this many positions of a firm, one is sampled to choose the orders of the codes.
  private static final int SAMPLE_INTERVAL = 32;

  private final FirmRows rows;
  private final int shardCount;
  private final int slotCount;
  private final int[] keysByInstrument;
  private final GolombWriter codes = new GolombWriter();
  private final OrderEstimator firmOrder = new OrderEstimator();
  private final OrderEstimator cashOrders = new OrderEstimator();
  private final OrderEstimator keyOrders = new OrderEstimator();
  private final OrderEstimator changeOrders = new OrderEstimator();

  RowPacker(FirmRows rows, int shardCount, int maxInstrumentId) {
    this.rows = rows;
    this.shardCount = shardCount;
    slotCount = maxInstrumentId / shardCount + 1;
    keysByInstrument = new int[slotCount * shardCount];
    for (int slot = 0; slot < slotCount; slot++) {
      for (int shard = 0; shard < shardCount; shard++) {
        keysByInstrument[slot * shardCount + shard] = shard * slotCount + slot;
      }
    }
  }

  /** Packs a range that has no wide cash and no split position. */
  byte[] packRows(int startGroup, int endGroup) {
    int classCount = 0;
    int previousFirm = rows.getFirm(startGroup) - 1;
    for (int group = startGroup; group < endGroup; group++) {
      firmOrder.addSample(0, rows.getFirm(group) - previousFirm - 1);
      classCount = Math.max(classCount, sampleGroup(group) + 1);
      previousFirm = rows.getFirm(group);
    }
    writeHeader(classCount, endGroup - startGroup);
    previousFirm = 0;
    for (int group = startGroup; group < endGroup; group++) {
      codes.writePair(
          rows.getFirm(group) - previousFirm - 1,
          firmOrder.getOrder(0),
          rows.getPositionCount(group),
          PackedRows.POSITION_COUNT_ORDER);
      writeChanges(group);
      previousFirm = rows.getFirm(group);
    }
    return codes.drainBytes();
  }

  /** Returns the group's size class. */
  private int sampleGroup(int group) {
    int sizeClass = PackedRows.getSizeClass(rows.getPositionCount(group));
    cashOrders.addSample(sizeClass, encodeCash(rows.getCash(group)));
    int startIndex = rows.getStartIndex(group);
    for (int index = rows.getStartIndex(group + 1) - 1;
        index >= startIndex;
        index -= SAMPLE_INTERVAL) {
      int previousKey = index == startIndex ? -1 : getKey(index - 1);
      keyOrders.addSample(sizeClass, computeKeyGap(previousKey, getKey(index)));
      changeOrders.addSample(sizeClass, rows.getZigzagChange(index));
    }
    return sizeClass;
  }

  private void writeHeader(int classCount, int firmCount) {
    codes.writeBits(PackedRows.MARKER, Byte.SIZE);
    writeHeaderField(shardCount - 1);
    writeHeaderField(slotCount - 1);
    writeHeaderField(classCount);
    for (int sizeClass = 0; sizeClass < classCount; sizeClass++) {
      writeHeaderField(cashOrders.chooseOrder(sizeClass));
      writeHeaderField(keyOrders.chooseOrder(sizeClass));
      writeHeaderField(changeOrders.chooseOrder(sizeClass));
    }
    writeHeaderField(firmOrder.chooseOrder(0));
    writeHeaderField(firmCount);
  }

  private void writeHeaderField(int value) {
    codes.writeCode(value, PackedRows.HEADER_ORDER);
  }

  private void writeChanges(int group) {
    int sizeClass = PackedRows.getSizeClass(rows.getPositionCount(group));
    codes.writeCode(encodeCash(rows.getCash(group)), cashOrders.getOrder(sizeClass));
    int keyOrder = keyOrders.getOrder(sizeClass);
    int changeOrder = changeOrders.getOrder(sizeClass);
    int previousKey = -1;
    int endIndex = rows.getStartIndex(group + 1);
    for (int index = rows.getStartIndex(group); index < endIndex; index++) {
      int key = getKey(index);
      codes.writePair(
          computeKeyGap(previousKey, key), keyOrder, rows.getZigzagChange(index), changeOrder);
      previousKey = key;
    }
  }

  private int getKey(int index) {
    return keysByInstrument[rows.getInstrumentId(index)];
  }

  private int computeKeyGap(int previousKey, int key) {
    int gap = key - previousKey - 1;
    return gap + ((gap >> (Integer.SIZE - 1)) & (shardCount * slotCount));
  }

  private static long encodeCash(long cash) {
    return cash % PackedRows.UNITS_PER_CENT == 0
        ? (Zigzag.encodeValue(cash / PackedRows.UNITS_PER_CENT) << 1) | 1
        : Zigzag.encodeValue(cash) << 1;
  }

  /** Chooses for each size class the order of a code: the mean bit length of its samples. */
  private static final class OrderEstimator {
    private final int[] bitCounts = new int[PackedRows.CLASS_COUNT];
    private final int[] sampleCounts = new int[PackedRows.CLASS_COUNT];
    private final int[] orders = new int[PackedRows.CLASS_COUNT];

    void addSample(int sizeClass, long value) {
      bitCounts[sizeClass] += Long.SIZE - Long.numberOfLeadingZeros(value);
      sampleCounts[sizeClass]++;
    }

    /** Consumes the samples of {@code sizeClass}. */
    int chooseOrder(int sizeClass) {
      int meanBitCount = bitCounts[sizeClass] / Math.max(1, sampleCounts[sizeClass]);
      bitCounts[sizeClass] = 0;
      sampleCounts[sizeClass] = 0;
      orders[sizeClass] = Math.min(meanBitCount, PackedRows.MAX_ORDER);
      return orders[sizeClass];
    }

    int getOrder(int sizeClass) {
      return orders[sizeClass];
    }
  }
}
