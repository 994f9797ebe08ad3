package com.rivanne.matching.book;

import java.util.Arrays;

/**
 * Counts live orders by firm. Counts change with every order but are read only in a nearly full
 * shard, so changes are applied in groups, whose cache misses overlap. Not thread-safe.
 */
final class FirmOrderCounts {
  // A firm for an increment, or its negation for a decrement.
  private final int[] changes = new int[64];
  private int changeCount;
  private int[] countsByFirm = {};

  void incrementCount(int firm) {
    if (firm >= countsByFirm.length) {
      countsByFirm = Arrays.copyOf(countsByFirm, 2 * Integer.highestOneBit(firm));
    }
    bufferChange(firm);
  }

  void decrementCount(int firm) {
    bufferChange(-firm);
  }

  int getCount(int firm) {
    applyChanges();
    return firm < countsByFirm.length ? countsByFirm[firm] : 0;
  }

  private void bufferChange(int change) {
    changes[changeCount++] = change;
    if (changeCount == changes.length) {
      applyChanges();
    }
  }

  private void applyChanges() {
    for (int index = 0; index < changeCount; index++) {
      countsByFirm[Math.abs(changes[index])] += Integer.signum(changes[index]);
    }
    changeCount = 0;
  }
}
