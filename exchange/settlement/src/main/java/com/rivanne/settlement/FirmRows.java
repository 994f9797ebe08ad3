package com.rivanne.settlement;

import com.rivanne.cluster.ledger.Int128;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteWriter;

/**
 * The changes of a range of firms in arrays, ordered by firm. Ranges of firms exclude their end.
 */
final class FirmRows {
  private static final int INSTRUMENT_BITS = 16;

  private final Int128Sums cashByFirm;
  private final long[] positions;
  private final int firstFirm;
  private final int[] startIndexesByFirm;

  /**
   * Wraps the arrays.
   *
   * @param positions results of {@link #joinPosition}; those of a split sum are adjacent
   * @param startIndexesByFirm starts at {@code firstFirm}, and ends with the number of positions
   */
  FirmRows(Int128Sums cashByFirm, long[] positions, int firstFirm, int[] startIndexesByFirm) {
    this.firstFirm = firstFirm;
    this.cashByFirm = cashByFirm;
    this.positions = positions;
    this.startIndexesByFirm = startIndexesByFirm;
  }

  static long joinPosition(int instrumentId, long zigzagChange) {
    return (zigzagChange << INSTRUMENT_BITS) | instrumentId;
  }

  int getStartFirm() {
    return firstFirm;
  }

  int getEndFirm() {
    return firstFirm + startIndexesByFirm.length - 1;
  }

  int getStartIndex(int firm) {
    return startIndexesByFirm[firm - firstFirm];
  }

  int getPositionCount(int firm) {
    return getStartIndex(firm + 1) - getStartIndex(firm);
  }

  int getInstrumentId(int index) {
    return (int) positions[index] & ((1 << INSTRUMENT_BITS) - 1);
  }

  long getZigzagChange(int index) {
    return positions[index] >>> INSTRUMENT_BITS;
  }

  /** Returns the cash of {@code firm}, which must not be {@linkplain #hasWideCash wide}. */
  long getCash(int firm) {
    return cashByFirm.getLow(firm);
  }

  boolean hasRows(int firm) {
    return getPositionCount(firm) > 0 || !cashByFirm.isZero(firm);
  }

  /** Returns the first firm with rows from {@code startFirm} on, or {@link #getEndFirm}. */
  int findNextFirm(int startFirm) {
    int firm = startFirm;
    while (firm < getEndFirm() && !hasRows(firm)) {
      firm++;
    }
    return firm;
  }

  /** Returns the end of the longest range within {@code maxRowCount}, of at least one firm. */
  int findChunkEnd(int startFirm, int maxRowCount) {
    int rowCount = 1 + getPositionCount(startFirm);
    int firm = findNextFirm(startFirm + 1);
    while (firm < getEndFirm() && rowCount + getPositionCount(firm) < maxRowCount) {
      rowCount += 1 + getPositionCount(firm);
      firm = findNextFirm(firm + 1);
    }
    return firm;
  }

  /** Returns whether the cash of some firm in the range needs more than 62 bits. */
  boolean hasWideCash(int startFirm, int endFirm) {
    for (int firm = startFirm; firm < endFirm; firm++) {
      long high = cashByFirm.getHigh(firm);
      if (high != Int128.extendSign(getCash(firm)) || high != getCash(firm) >> 61) {
        return true;
      }
    }
    return false;
  }

  /** Returns the range in the encoding of {@link NetsWriter}, which has room for every sum. */
  byte[] encodeRows(int startFirm, int endFirm) {
    ByteWriter rows = new ByteWriter();
    ByteWriter firmPositions = new ByteWriter();
    for (int firm = startFirm; firm < endFirm; firm++) {
      firmPositions.clear();
      encodePositions(firm, firmPositions);
      if (!firmPositions.isEmpty() || !cashByFirm.isZero(firm)) {
        NetsWriter.writeGroupHeader(
            rows, firm, cashByFirm.getHigh(firm), getCash(firm), firmPositions.getLength());
        rows.writeBytes(firmPositions);
      }
    }
    return rows.toByteArray();
  }

  private void encodePositions(int firm, ByteWriter target) {
    Int128Sums sum = new Int128Sums();
    int endIndex = getStartIndex(firm + 1);
    for (int index = getStartIndex(firm); index < endIndex; index++) {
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
