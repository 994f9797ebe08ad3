package com.rivanne.history;

import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * Selects the blocks that a storm of retries needs in the {@link RetryCache}. The blocks in which
 * the latest searches have ended are a sample of those in which the waiting ones would. If loading
 * the sample's whole range costs less than those searches, it is loaded instead. Not thread-safe.
 */
final class RetriedBlocks {
  static final long NONE = -1;

  private static final int SAMPLE_SIZE = 16;
  // At each end, so that a few retries of any age do not hide a storm.
  private static final int OUTLIER_COUNT = 2;
  // The searches that cost as much as loading one block.
  private static final int SEARCHES_PER_BLOCK = 4;
  private static final int MAX_RANGE_LENGTH = 4096;

  private final LongPredicate isLoaded;
  private final long[] sample = new long[SAMPLE_SIZE];
  private int sampleCount;
  // The selected range, as far as it has not been taken.
  private long nextBlock;
  private long endBlock;

  RetriedBlocks(LongPredicate isLoaded) {
    this.isLoaded = isLoaded;
  }

  /** Notes that a search has ended in the complete {@code block}, while others wait to start. */
  void addSearch(long block, int waitingCount) {
    // That search started before the block was selected.
    if (nextBlock < endBlock || isLoaded.test(block)) {
      return;
    }
    sample[sampleCount++] = block;
    if (sampleCount < SAMPLE_SIZE) {
      return;
    }
    sampleCount = 0;
    Arrays.sort(sample);
    if (!trySelectRange(0, waitingCount)) {
      trySelectRange(OUTLIER_COUNT, waitingCount);
    }
  }

  /** Returns the next selected block that is not loaded, or {@link #NONE}. */
  long takeBlock() {
    while (nextBlock < endBlock && isLoaded.test(nextBlock)) {
      nextBlock++;
    }
    return nextBlock < endBlock ? nextBlock++ : NONE;
  }

  void clear() {
    sampleCount = 0;
    nextBlock = endBlock;
  }

  private boolean trySelectRange(int outlierCount, int waitingCount) {
    long firstBlock = sample[outlierCount];
    long lastBlock = sample[SAMPLE_SIZE - 1 - outlierCount];
    int affordableCount = waitingCount / SEARCHES_PER_BLOCK;
    if (lastBlock - firstBlock >= MAX_RANGE_LENGTH) {
      return false;
    }
    for (long block = firstBlock; block <= lastBlock; block++) {
      if (!isLoaded.test(block) && --affordableCount < 0) {
        return false;
      }
    }
    nextBlock = firstBlock;
    endBlock = lastBlock + 1;
    return true;
  }
}
