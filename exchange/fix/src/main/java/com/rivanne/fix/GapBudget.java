package com.rivanne.fix;

import java.util.concurrent.Semaphore;

/**
 * Bounds the messages that QuickFIX/J queues for one connection because they follow a sequence gap.
 * Owned by the event loop.
 */
final class GapBudget {
  private static final int GUARANTEED_BYTES = 64 << 10;
  private static final int MAX_BYTES = 1 << 20;
  // QuickFIX/J processes the queued successor of such a message recursively.
  private static final int MAX_ADMIN_MESSAGES = 256;

  private final Semaphore sharedPermits;
  private int totalBytes;
  private int adminMessageCount;
  private int permitCount;

  /** Each byte beyond the guaranteed number takes one of {@code sharedPermits}. */
  GapBudget(Semaphore sharedPermits) {
    this.sharedPermits = sharedPermits;
  }

  boolean tryAddMessage(int byteCount, boolean admin) {
    totalBytes += byteCount;
    adminMessageCount += admin ? 1 : 0;
    int sharedBytes = totalBytes > GUARANTEED_BYTES ? byteCount : 0;
    if (totalBytes > MAX_BYTES
        || adminMessageCount > MAX_ADMIN_MESSAGES
        || !sharedPermits.tryAcquire(sharedBytes)) {
      return false;
    }
    permitCount += sharedBytes;
    return true;
  }

  void releasePermits() {
    sharedPermits.release(permitCount);
    permitCount = 0;
  }
}
