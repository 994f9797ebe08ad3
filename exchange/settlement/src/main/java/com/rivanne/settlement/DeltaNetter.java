package com.rivanne.settlement;

import com.rivanne.cluster.ledger.Int128;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsWriter;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * Nets the fills of a {@link ShardDelta} by firm and instrument. Keeps its arrays between calls, so
 * each worker has its own instance.
 */
public final class DeltaNetter {
  private final RadixSorter fillsByInstrument = new RadixSorter();
  // A value is the index of a fill for its buy side, and the complement of it for its sell side.
  private final RadixSorter sidesByFirm = new RadixSorter();
  private final ByteWriter positions = new ByteWriter();
  private final ByteWriter rows = new ByteWriter();
  private int[] instrumentIds = new int[0];
  private int[] buyFirms = new int[0];
  private int[] sellFirms = new int[0];
  private long[] prices = new long[0];
  private long[] quantities = new long[0];

  /**
   * Returns the delta's changes in the encoding of {@link NetsWriter}.
   *
   * @throws DivergenceException if they differ from the digest that the replica has reported
   */
  public byte[] computeNets(ShardDelta delta) {
    decodeFills(delta);
    sortSides(delta.fillCount());
    rows.clear();
    int sideIndex = 0;
    while (sideIndex < sidesByFirm.getPairCount()) {
      sideIndex = writeGroup(sideIndex);
    }
    byte[] nets = rows.toByteArray();
    checkDigest(delta, nets);
    return nets;
  }

  private static void checkDigest(ShardDelta delta, byte[] nets) {
    long digest = 0;
    NetsReader reader = new NetsReader().wrap(nets);
    while (reader.nextFirm()) {
      while (reader.nextRow()) {
        digest += NetsDigest.digestRow(reader.getFirm(), reader.getAsset(), reader.getChangeLow());
      }
    }
    if (digest != delta.digest()) {
      throw new DivergenceException(
          "this replica's fills of epoch %d have digest %d, but were sealed with digest %d"
              .formatted(delta.epoch(), digest, delta.digest()));
    }
  }

  private void decodeFills(ShardDelta delta) {
    if (delta.fillCount() > instrumentIds.length) {
      int capacity = delta.fillCount() + delta.fillCount() / 4;
      instrumentIds = new int[capacity];
      buyFirms = new int[capacity];
      sellFirms = new int[capacity];
      prices = new long[capacity];
      quantities = new long[capacity];
    }
    ByteReader reader = new ByteReader(delta.fills().getArray(), 0, delta.fills().getLength());
    for (int fill = 0; fill < delta.fillCount(); fill++) {
      instrumentIds[fill] = reader.readVarInt();
      buyFirms[fill] = ByteReader.toInt(reader.readVarLongPair());
      sellFirms[fill] = ByteReader.toInt(reader.getSecondValue());
      prices[fill] = reader.readVarLongPair();
      quantities[fill] = reader.getSecondValue();
    }
  }

  /** Orders the sides by firm and, because the sort is stable, by instrument within a firm. */
  private void sortSides(int fillCount) {
    fillsByInstrument.resetPairs(fillCount);
    for (int fill = 0; fill < fillCount; fill++) {
      fillsByInstrument.addPair(instrumentIds[fill], fill);
    }
    fillsByInstrument.sortByKey();
    sidesByFirm.resetPairs(2 * fillCount);
    for (int index = 0; index < fillCount; index++) {
      int fill = fillsByInstrument.getValue(index);
      sidesByFirm.addPair(buyFirms[fill], fill);
      sidesByFirm.addPair(sellFirms[fill], ~fill);
    }
    sidesByFirm.sortByKey();
  }

  /** Nets the sides of one firm, and returns the index of the next firm's first side. */
  private int writeGroup(int firstSideIndex) {
    int firm = sidesByFirm.getKey(firstSideIndex);
    long cashHigh = 0;
    long cashLow = 0;
    long positionHigh = 0;
    long positionLow = 0;
    int instrumentId = 0;
    positions.clear();
    int index = firstSideIndex;
    for (; index < sidesByFirm.getPairCount() && sidesByFirm.getKey(index) == firm; index++) {
      // Buys and sells alternate at random, so the sign is applied without a branch.
      int sellMask = sidesByFirm.getValue(index) >> 31;
      int fill = sidesByFirm.getValue(index) ^ sellMask;
      if (instrumentIds[fill] != instrumentId) {
        writePosition(instrumentId, positionHigh, positionLow);
        instrumentId = instrumentIds[fill];
        positionHigh = 0;
        positionLow = 0;
      }
      long quantity = (quantities[fill] ^ sellMask) - sellMask;
      long cash = -quantity * prices[fill];
      positionHigh =
          Int128.addHigh(positionHigh, positionLow, Int128.extendSign(quantity), quantity);
      positionLow += quantity;
      cashHigh = Int128.addHigh(cashHigh, cashLow, Int128.extendSign(cash), cash);
      cashLow += cash;
    }
    writePosition(instrumentId, positionHigh, positionLow);
    if ((cashHigh | cashLow) != 0 || !positions.isEmpty()) {
      NetsWriter.writeGroupHeader(rows, firm, cashHigh, cashLow, positions.getLength());
      rows.writeBytes(positions);
    }
    return index;
  }

  private void writePosition(int instrumentId, long changeHigh, long changeLow) {
    if ((changeHigh | changeLow) != 0) {
      NetsWriter.writePosition(positions, instrumentId, changeHigh, changeLow);
    }
  }
}
