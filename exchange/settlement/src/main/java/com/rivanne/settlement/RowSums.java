package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.MalformedDataException;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** The sums by asset and the {@link NetsDigest} of an epoch's rows, whose firms must ascend. */
final class RowSums {
  /** No list of chunks holds enough changes with smaller zigzag values to overflow a long. */
  static final long SMALL_ZIGZAG_LIMIT = 1L << 28;

  private static final int MAX_INSTRUMENT_ID = 0xFFFF;

  private final Int128Sums sumsByAsset = new Int128Sums();
  // For each instrument, the sum of its small changes, and that of their products with their firms'
  // weights. They are not yet part of the other sums and of the digest.
  private long[] smallSums = new long[0];
  private long digest;
  private int firstFirm;
  private int firm;
  private long firmWeight;

  long getDigest() {
    mergeSmallSums();
    return digest;
  }

  /** Returns the first asset whose sum is not zero. */
  OptionalInt findUnbalancedAsset() {
    mergeSmallSums();
    return IntStream.range(0, sumsByAsset.getCapacity())
        .filter(index -> !sumsByAsset.isZero(index))
        .map(index -> index + NetsReader.CASH)
        .findFirst();
  }

  /** Adds unpacked rows. */
  void addRows(byte[] rows) {
    NetsReader reader = new NetsReader().wrap(rows);
    while (reader.nextFirm()) {
      startFirm(reader.getFirm());
      while (reader.nextRow()) {
        int asset = checkAsset(reader.getAsset());
        sumsByAsset.addValue(
            asset - NetsReader.CASH, reader.getChangeHigh(), reader.getChangeLow());
        digest += firmWeight * NetsDigest.weighChange(asset, reader.getChangeLow());
      }
    }
  }

  /** Adds the rows that {@code later} has summed. */
  void addSums(RowSums later) {
    if (later.firm == 0) {
      return;
    }
    startFirm(later.firstFirm);
    firm = later.firm;
    digest += later.digest;
    reserveSmallSums(later.smallSums.length / 2);
    for (int index = 0; index < later.smallSums.length; index++) {
      smallSums[index] += later.smallSums[index];
    }
    for (int index = 0; index < later.sumsByAsset.getCapacity(); index++) {
      sumsByAsset.addValue(
          index, later.sumsByAsset.getHigh(index), later.sumsByAsset.getLow(index));
    }
  }

  /** Adds a row of the firm that has been started last. */
  void addChange(int asset, long change) {
    sumsByAsset.addValue(checkAsset(asset) - NetsReader.CASH, change);
    digest += firmWeight * NetsDigest.weighChange(asset, change);
  }

  /** Lets {@link #addSmallChange} take the instrument IDs below {@code instrumentCount}. */
  void reserveSmallSums(int instrumentCount) {
    if (2 * instrumentCount > smallSums.length) {
      smallSums = Arrays.copyOf(smallSums, 2 * instrumentCount);
    }
  }

  long[] getSmallSums() {
    return smallSums;
  }

  long getFirmWeight() {
    return firmWeight;
  }

  /** As {@link #addChange}, for a loop that holds the results of the two getters in registers. */
  static void addSmallChange(long[] smallSums, int instrumentId, long change, long firmWeight) {
    smallSums[2 * instrumentId] += change;
    smallSums[2 * instrumentId + 1] += change * firmWeight;
  }

  void startFirm(int newFirm) {
    if (newFirm <= firm || newFirm > EpochStore.MAX_FIRM) {
      throw new MalformedDataException("firm " + newFirm + " cannot follow firm " + firm);
    }
    firstFirm = firm == 0 ? newFirm : firstFirm;
    firm = newFirm;
    firmWeight = NetsDigest.getFirmWeight(newFirm);
  }

  private void mergeSmallSums() {
    for (int instrumentId = 0; instrumentId < smallSums.length / 2; instrumentId++) {
      sumsByAsset.addValue(instrumentId - NetsReader.CASH, smallSums[2 * instrumentId]);
      digest += NetsDigest.weighChange(instrumentId, smallSums[2 * instrumentId + 1]);
    }
    smallSums = new long[0];
  }

  private static int checkAsset(int asset) {
    if (asset > MAX_INSTRUMENT_ID) {
      throw new MalformedDataException("instrument " + asset + " exceeds " + MAX_INSTRUMENT_ID);
    }
    return asset;
  }
}
