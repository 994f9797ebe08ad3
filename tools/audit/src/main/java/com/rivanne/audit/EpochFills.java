package com.rivanne.audit;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.protocol.Side;
import java.util.Arrays;

/** The fills of one shard in one epoch, in a flat array. Used by one thread at a time. */
final class EpochFills {
  private static final int VALUES_PER_FILL = 4;

  private final int shard;
  private final long epoch;
  private final long firstFillNumber;
  private long[] values = new long[VALUES_PER_FILL];
  private int length;

  EpochFills(int shard, long epoch, long firstFillNumber) {
    this.shard = shard;
    this.epoch = epoch;
    this.firstFillNumber = firstFillNumber;
  }

  int getShard() {
    return shard;
  }

  long getEpoch() {
    return epoch;
  }

  long getFirstFillNumber() {
    return firstFillNumber;
  }

  int getFillCount() {
    return length / VALUES_PER_FILL;
  }

  void addFill(Fill fill) {
    if (length == values.length) {
      values = Arrays.copyOf(values, 2 * length);
    }
    values[length++] = Changes.createKey(fill.getSettlingFirm(Side.BUY), fill.getInstrumentId());
    values[length++] = Changes.createKey(fill.getSettlingFirm(Side.SELL), fill.getInstrumentId());
    values[length++] = fill.getQuantity();
    values[length++] = Math.multiplyExact(fill.getPrice(), fill.getQuantity());
  }

  /** Moves each fill's quantity from its seller to its buyer, and its cash the other way. */
  void applyTo(Changes changes) {
    for (int offset = 0; offset < length; offset += VALUES_PER_FILL) {
      long buyerPosition = values[offset];
      long sellerPosition = values[offset + 1];
      long quantity = values[offset + 2];
      long cash = values[offset + 3];
      changes.addAmount(buyerPosition, quantity);
      changes.addAmount(sellerPosition, -quantity);
      changes.addAmount(Changes.createKey(Changes.getFirm(buyerPosition), NetsReader.CASH), -cash);
      changes.addAmount(Changes.createKey(Changes.getFirm(sellerPosition), NetsReader.CASH), cash);
    }
  }
}
