package com.rivanne.settlement;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.MalformedDataException;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** The sums by asset and the {@link NetsDigest} of an epoch's rows, whose firms must ascend. */
final class RowSums {
  private static final int MAX_INSTRUMENT_ID = 0xFFFF;

  private final Int128Sums sumsByAsset = new Int128Sums();
  private long digest;
  private int firstFirm;
  private int firm;
  private long firmWeight;

  long getDigest() {
    return digest;
  }

  /** Returns the first asset whose sum is not zero. */
  OptionalInt findUnbalancedAsset() {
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

  void startFirm(int newFirm) {
    if (newFirm <= firm || newFirm > EpochStore.MAX_FIRM) {
      throw new MalformedDataException("firm " + newFirm + " cannot follow firm " + firm);
    }
    firstFirm = firm == 0 ? newFirm : firstFirm;
    firm = newFirm;
    firmWeight = NetsDigest.getFirmWeight(newFirm);
  }

  private static int checkAsset(int asset) {
    if (asset > MAX_INSTRUMENT_ID) {
      throw new MalformedDataException("instrument " + asset + " exceeds " + MAX_INSTRUMENT_ID);
    }
    return asset;
  }
}
