package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/** Sums by asset for a batch of consecutive firms, which fit the CPU cache. Not thread-safe. */
final class FirmSums {
  static final int NO_FIRM = Integer.MAX_VALUE;
  private static final int BATCH_FIRM_COUNT = 32;

  // By firm minus firstFirm, and then by asset minus NetsReader.CASH.
  private final Int128Sums[] sums = new Int128Sums[BATCH_FIRM_COUNT];
  private final BitSet[] usedIndexes = new BitSet[BATCH_FIRM_COUNT];
  private final ByteWriter positions = new ByteWriter();
  private int firstFirm;
  private int lastFirm;

  FirmSums() {
    Arrays.setAll(sums, _ -> new Int128Sums());
    Arrays.setAll(usedIndexes, _ -> new BitSet());
  }

  /** Starts a batch at {@code newFirstFirm} that ends at {@code maxFirm} at the latest. */
  void startBatch(int newFirstFirm, int maxFirm) {
    firstFirm = newFirstFirm;
    lastFirm = Math.min(maxFirm, newFirstFirm + BATCH_FIRM_COUNT - 1);
  }

  int getFirstFirm() {
    return firstFirm;
  }

  int getLastFirm() {
    return lastFirm;
  }

  /**
   * Adds the batch's rows from {@code reader}, which stands at the start of a firm.
   *
   * @return whether the reader stopped at a later firm, and not at the end of its rows
   */
  boolean addRows(NetsReader reader) {
    do {
      if (reader.getFirm() > lastFirm) {
        return true;
      }
      if (reader.getFirm() >= firstFirm) {
        Int128Sums firmSums = sums[reader.getFirm() - firstFirm];
        BitSet used = usedIndexes[reader.getFirm() - firstFirm];
        while (reader.nextRow()) {
          int index = reader.getAsset() - NetsReader.CASH;
          firmSums.addValue(index, reader.getChangeHigh(), reader.getChangeLow());
          used.set(index);
        }
      }
    } while (reader.nextFirm());
    return false;
  }

  /** Appends the sums that are not zero to {@code rows}, and resets them. */
  void drainRows(ByteWriter rows) {
    for (int offset = 0; offset < BATCH_FIRM_COUNT; offset++) {
      if (!usedIndexes[offset].isEmpty()) {
        drainFirm(firstFirm + offset, sums[offset], usedIndexes[offset], rows);
      }
    }
  }

  private void drainFirm(int firm, Int128Sums firmSums, BitSet used, ByteWriter rows) {
    positions.clear();
    for (int index = used.nextSetBit(1); index >= 0; index = used.nextSetBit(index + 1)) {
      if (!firmSums.isZero(index)) {
        NetsWriter.writePosition(
            positions, index + NetsReader.CASH, firmSums.getHigh(index), firmSums.getLow(index));
        firmSums.resetSum(index);
      }
    }
    if (!positions.isEmpty() || !firmSums.isZero(0)) {
      NetsWriter.writeGroupHeader(
          rows, firm, firmSums.getHigh(0), firmSums.getLow(0), positions.getLength());
      rows.writeBytes(positions);
    }
    firmSums.resetSum(0);
    used.clear();
  }
}
