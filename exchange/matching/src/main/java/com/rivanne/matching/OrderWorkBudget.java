package com.rivanne.matching;

/**
 * The fills and cancellations that incoming orders may cause before the shard yields its event
 * loop. Each order adds a few, so ordinary orders never yield, while many deep ones do. No result
 * depends on it, and it is not replicated. Owned by the shard's event loop.
 */
final class OrderWorkBudget {
  private static final int WORK_PER_ORDER = 16;

  private long workPerStep = ShardState.DEFAULT_ORDER_WORK_PER_STEP;
  private long remainingWork = workPerStep;

  void setWorkPerStep(int work) {
    if (work < 1) {
      throw new IllegalArgumentException("work " + work + " of a step is not positive");
    }
    workPerStep = work;
    startStep();
  }

  void startOrder() {
    remainingWork = Math.min(remainingWork + WORK_PER_ORDER, workPerStep);
  }

  void startStep() {
    remainingWork = workPerStep;
  }

  long getRemainingWork() {
    return remainingWork;
  }

  boolean isExhausted() {
    return remainingWork == 0;
  }

  /** {@code work} must not exceed {@link #getRemainingWork}. */
  void spendWork(long work) {
    remainingWork -= work;
  }
}
