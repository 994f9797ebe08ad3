package com.rivanne.settlement;

import com.rivanne.cluster.ledger.Int128;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;

/**
 * The changes of a range of firms in arrays. Each firm that has any is a <em>group</em>; groups are
 * numbered from 0 in the order of their firms, and ranges of them exclude their end.
 */
final class FirmRows {
  private static final int INSTRUMENT_BITS = 16;

  private final int firstFirm;
  private final Int128Sums cash;
  private final long[] positions;
  // By group, relative to firstFirm.
  private final int[] firmIndexes;
  // By group, and then the number of positions.
  private final int[] startIndexes;
  private final int groupCount;

  /**
   * Takes over the arrays. {@code cash} and {@code startIndexes} start at {@code firstFirm}.
   *
   * @param startIndexes ends with the number of positions
   * @param positions results of {@link #joinPosition}; those of a split sum are adjacent
   */
  FirmRows(int firstFirm, Int128Sums cash, int[] startIndexes, long[] positions) {
    this.firstFirm = firstFirm;
    this.cash = cash;
    this.positions = positions;
    this.startIndexes = startIndexes;
    firmIndexes = new int[startIndexes.length - 1];
    int count = 0;
    for (int index = 0; index < firmIndexes.length; index++) {
      int startIndex = startIndexes[index];
      long changeBits =
          (startIndexes[index + 1] - startIndex) | cash.getLow(index) | cash.getHigh(index);
      firmIndexes[count] = index;
      startIndexes[count] = startIndex;
      // A branch on whether a firm has changes would be unpredictable.
      count += (int) ((changeBits | -changeBits) >>> (Long.SIZE - 1));
    }
    startIndexes[count] = positions.length;
    groupCount = count;
  }

  static long joinPosition(int instrumentId, long zigzagChange) {
    return (zigzagChange << INSTRUMENT_BITS) | instrumentId;
  }

  int getGroupCount() {
    return groupCount;
  }

  int getFirm(int group) {
    return firstFirm + firmIndexes[group];
  }

  int getStartIndex(int group) {
    return startIndexes[group];
  }

  int getPositionCount(int group) {
    return startIndexes[group + 1] - startIndexes[group];
  }

  int getInstrumentId(int index) {
    return (int) positions[index] & ((1 << INSTRUMENT_BITS) - 1);
  }

  long getZigzagChange(int index) {
    return positions[index] >>> INSTRUMENT_BITS;
  }

  /** Returns the cash of {@code group}, which must not be {@linkplain #hasWideCash wide}. */
  long getCash(int group) {
    return cash.getLow(firmIndexes[group]);
  }

  /** Returns the end of the longest range within {@code maxRowCount}, of at least one group. */
  int findChunkEnd(int startGroup, int maxRowCount) {
    int rowLimit = countRowsBefore(startGroup) + maxRowCount;
    int endGroup = startGroup + 1;
    while (endGroup < groupCount && countRowsBefore(endGroup + 1) <= rowLimit) {
      endGroup++;
    }
    return endGroup;
  }

  /** Returns whether the cash of some group in the range needs more than 62 bits. */
  boolean hasWideCash(int startGroup, int endGroup) {
    for (int group = startGroup; group < endGroup; group++) {
      long high = cash.getHigh(firmIndexes[group]);
      if (high != Int128.extendSign(getCash(group)) || high != getCash(group) >> 61) {
        return true;
      }
    }
    return false;
  }

  /** Returns the range in the encoding of {@link NetsWriter}, which has room for every sum. */
  byte[] encodeRows(int startGroup, int endGroup) {
    ByteWriter rows = new ByteWriter();
    ByteWriter groupPositions = new ByteWriter();
    for (int group = startGroup; group < endGroup; group++) {
      groupPositions.clear();
      encodePositions(group, groupPositions);
      int firmIndex = firmIndexes[group];
      if (!groupPositions.isEmpty() || !cash.isZero(firmIndex)) {
        NetsWriter.writeGroupHeader(
            rows,
            getFirm(group),
            cash.getHigh(firmIndex),
            getCash(group),
            groupPositions.getLength());
        rows.writeBytes(groupPositions);
      }
    }
    return rows.toByteArray();
  }

  /** Counts one row of cash for each group. */
  private int countRowsBefore(int group) {
    return group + startIndexes[group];
  }

  private void encodePositions(int group, ByteWriter target) {
    Int128Sums sum = new Int128Sums();
    int endIndex = getStartIndex(group + 1);
    for (int index = getStartIndex(group); index < endIndex; index++) {
      sum.addValue(0, Zigzag.decodeValue(getZigzagChange(index)));
      boolean isLastPart =
          index + 1 == endIndex || getInstrumentId(index + 1) != getInstrumentId(index);
      if (isLastPart && !sum.isZero(0)) {
        NetsWriter.writePosition(target, getInstrumentId(index), sum.getHigh(0), sum.getLow(0));
        sum.resetSum(0);
      }
    }
  }
}
