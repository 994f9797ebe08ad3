package com.rivanne.load.traffic;

import java.util.SplittableRandom;

/**
 * Draws exponential values with a mean of 1 in blocks. The JDK's sampler is too large to be inlined
 * among a request's other draws. Not thread-safe.
 */
final class ExponentialSampler {
  private static final int BLOCK_SIZE = 256;

  private final SplittableRandom random;
  private final double[] values = new double[BLOCK_SIZE];
  private int remainingCount;

  ExponentialSampler(SplittableRandom random) {
    this.random = random;
  }

  /** If {@code flag}, one of {@link Flags}, is 0, the next call returns the same value. */
  double drawValue(int flag) {
    if (remainingCount == 0) {
      drawBlock();
    }
    double value = values[remainingCount - 1];
    remainingCount -= flag;
    return value;
  }

  private void drawBlock() {
    for (int index = 0; index < BLOCK_SIZE; index++) {
      values[index] = random.nextExponential();
    }
    remainingCount = BLOCK_SIZE;
  }
}
