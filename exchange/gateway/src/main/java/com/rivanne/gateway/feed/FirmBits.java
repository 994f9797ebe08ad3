package com.rivanne.gateway.feed;

import com.rivanne.protocol.FirmSet;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A mutable set of firms, for building large unions. Not thread-safe. */
final class FirmBits {
  private final BitSet bits = new BitSet();

  boolean isEmpty() {
    return bits.isEmpty();
  }

  void setFirm(int firm, boolean included) {
    bits.set(firm, included);
  }

  void addFirms(FirmSet firms) {
    for (int index = 0; index < firms.getRangeCount(); index++) {
      bits.set(firms.getFirstFirm(index), firms.getLastFirm(index) + 1);
    }
  }

  /** As {@link #addFirms}, and returns those that the set lacked. */
  FirmSet addMissingFirms(FirmSet firms) {
    IntStream.Builder bounds = IntStream.builder();
    for (int index = 0; index < firms.getRangeCount(); index++) {
      int firstFirm = bits.nextClearBit(firms.getFirstFirm(index));
      while (firstFirm <= firms.getLastFirm(index)) {
        int nextFirm = bits.nextSetBit(firstFirm);
        int lastFirm =
            Math.min(firms.getLastFirm(index), nextFirm < 0 ? Integer.MAX_VALUE : nextFirm - 1);
        bounds.add(firstFirm).add(lastFirm);
        firstFirm = bits.nextClearBit(lastFirm + 1);
      }
    }
    addFirms(firms);
    return FirmSet.ofRanges(bounds.build().toArray());
  }

  void clear() {
    bits.clear();
  }

  FirmSet toFirmSet() {
    IntStream.Builder bounds = IntStream.builder();
    int firstFirm = bits.nextSetBit(0);
    while (firstFirm >= 0) {
      int endFirm = bits.nextClearBit(firstFirm);
      bounds.add(firstFirm).add(endFirm - 1);
      firstFirm = bits.nextSetBit(endFirm);
    }
    return FirmSet.ofRanges(bounds.build().toArray());
  }
}
