package com.rivanne.load.traffic;

import java.util.SplittableRandom;

/**
 * Draws from a large table in blocks, so that the cache misses overlap and a line serves several
 * draws. Not thread-safe.
 */
final class BufferedSampler {
  private static final int BLOCK_SIZE = 4096;

  private final AliasTable table;
  private final SplittableRandom random;
  private final int[] values = new int[BLOCK_SIZE];
  private int remainingCount;

  BufferedSampler(AliasTable table, SplittableRandom random) {
    this.table = table;
    this.random = random;
  }

  int drawValue() {
    if (remainingCount == 0) {
      drawBlock();
    }
    return values[--remainingCount];
  }

  private void drawBlock() {
    for (int position = 0; position < BLOCK_SIZE; position++) {
      values[position] = table.drawValue(random);
    }
    remainingCount = BLOCK_SIZE;
  }
}
