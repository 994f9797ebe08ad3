package com.rivanne.settlement;

import com.rivanne.codec.ByteWriter;
import java.util.Arrays;

/**
 * Nets the fills of a {@link ShardDelta} by asset and firm. Keeps its arrays between calls, so each
 * worker has its own instance. Only {@link EpochAccumulator} reads the output:
 *
 * <pre>
 * nets    = cash:section (instrumentId:varint section)*   by ID
 * section = changeCount:int32 (firm:varint amount:zigzag)*   in no order
 * </pre>
 *
 * <p>A sum that reaches {@link #SPLIT_CASH} or {@link #SPLIT_POSITION} is written and starts again
 * at zero, so a firm may have several changes in a section, and none needs more than 64 bits.
 */
public final class DeltaNetter {
  static final long SPLIT_CASH = 1L << 61;
  static final long SPLIT_POSITION = 1L << 46;

  private final ByteWriter nets = new ByteWriter();
  private int[] instrumentIds = new int[0];
  private long[] quantities = new long[0];
  // Two longs for each fill: the buy firm above the sell firm, and the change of the buy firm.
  private long[] cashTransfers = new long[0];
  private long[] positionTransfers = new long[0];
  private int[] indexByInstrument = new int[0];
  // Zero outside writeSection.
  private long[] sumsByFirm = new long[0];
  private int[] changedFirms = new int[0];
  private int changedFirmCount;
  private int maxInstrumentId;

  /**
   * Returns the delta's changes.
   *
   * @throws DivergenceException if its fills differ from the digest that the replica has reported
   */
  public byte[] computeNets(ShardDelta delta) {
    decodeFills(delta);
    nets.clear();
    writeSection(cashTransfers, 0, delta.fillCount(), SPLIT_CASH);
    int[] endIndexes = sortByInstrument(delta.fillCount());
    int startIndex = 0;
    for (int instrumentId = 0; instrumentId <= maxInstrumentId; instrumentId++) {
      if (endIndexes[instrumentId] > startIndex) {
        nets.writeVarInt(instrumentId);
        writeSection(positionTransfers, startIndex, endIndexes[instrumentId], SPLIT_POSITION);
        startIndex = endIndexes[instrumentId];
      }
    }
    return nets.toByteArray();
  }

  private void decodeFills(ShardDelta delta) {
    ensureFillCapacity(delta.fillCount());
    long[] fills = delta.fills();
    long digest = 0;
    int firmBits = 0;
    maxInstrumentId = 0;
    for (int fill = 0; fill < delta.fillCount(); fill++) {
      int instrumentId = FillWords.getInstrumentId(fills, fill);
      int buyFirm = FillWords.getBuyFirm(fills, fill);
      int sellFirm = FillWords.getSellFirm(fills, fill);
      long price = FillWords.getPrice(fills, fill);
      long quantity = FillWords.getQuantity(fills, fill);
      digest += NetsDigest.digestFill(instrumentId, buyFirm, sellFirm, quantity, price * quantity);
      instrumentIds[fill] = instrumentId;
      cashTransfers[2 * fill] = ((long) buyFirm << Integer.SIZE) | sellFirm;
      cashTransfers[2 * fill + 1] = -price * quantity;
      quantities[fill] = quantity;
      firmBits |= buyFirm | sellFirm;
      maxInstrumentId = Math.max(maxInstrumentId, instrumentId);
    }
    if (digest != delta.digest()) {
      throw new DivergenceException(
          "this replica's fills of epoch %d have digest %d, but were sealed with digest %d"
              .formatted(delta.epoch(), digest, delta.digest()));
    }
    if (firmBits >= sumsByFirm.length) {
      sumsByFirm = new long[2 * Integer.highestOneBit(firmBits | 1)];
    }
  }

  private void ensureFillCapacity(int fillCount) {
    if (fillCount > instrumentIds.length) {
      int capacity = fillCount + fillCount / 4;
      instrumentIds = new int[capacity];
      quantities = new long[capacity];
      cashTransfers = new long[2 * capacity];
      positionTransfers = new long[2 * capacity];
      changedFirms = new int[2 * capacity];
    }
  }

  /** Fills {@link #positionTransfers}, and returns the index after each instrument's last fill. */
  private int[] sortByInstrument(int fillCount) {
    if (indexByInstrument.length < maxInstrumentId + 2) {
      indexByInstrument = new int[maxInstrumentId + 2];
    }
    int[] indexes = indexByInstrument;
    Arrays.fill(indexes, 0, maxInstrumentId + 2, 0);
    for (int fill = 0; fill < fillCount; fill++) {
      indexes[instrumentIds[fill] + 1]++;
    }
    for (int instrumentId = 1; instrumentId <= maxInstrumentId; instrumentId++) {
      indexes[instrumentId] += indexes[instrumentId - 1];
    }
    for (int fill = 0; fill < fillCount; fill++) {
      int index = indexes[instrumentIds[fill]]++;
      positionTransfers[2 * index] = cashTransfers[2 * fill];
      positionTransfers[2 * index + 1] = quantities[fill];
    }
    return indexes;
  }

  private void writeSection(long[] transfers, int startIndex, int endIndex, long splitMagnitude) {
    int countOffset = nets.reserveBytes(Integer.BYTES);
    int changeCount = 0;
    changedFirmCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      long firms = transfers[2 * index];
      long amount = transfers[2 * index + 1];
      changeCount += addChange((int) (firms >>> Integer.SIZE), amount, splitMagnitude);
      changeCount += addChange((int) firms, -amount, splitMagnitude);
    }
    for (int index = 0; index < changedFirmCount; index++) {
      changeCount += drainSum(changedFirms[index]);
    }
    nets.setInt(countOffset, changeCount);
  }

  /** Returns the number of changes that it has written. */
  private int addChange(int firm, long amount, long splitMagnitude) {
    long sum = sumsByFirm[firm];
    // Lists the firm if its sum is zero. A branch on that would be unpredictable.
    changedFirms[changedFirmCount] = firm;
    changedFirmCount += (int) (~(sum | -sum) >>> (Long.SIZE - 1));
    sumsByFirm[firm] = sum + amount;
    return Math.abs(sum + amount) < splitMagnitude ? 0 : drainSum(firm);
  }

  /** Writes and resets the sum of {@code firm} unless it is zero, and returns 1 or 0. */
  private int drainSum(int firm) {
    long sum = sumsByFirm[firm];
    if (sum == 0) {
      return 0;
    }
    sumsByFirm[firm] = 0;
    nets.writeVarLongPair(firm, Zigzag.encodeValue(sum));
    return 1;
  }
}
