package com.rivanne.fix.session;

import java.util.concurrent.Semaphore;

/**
 * Bounds the messages that QuickFIX/J queues for one connection because they follow a sequence gap.
 * Owned by the event loop.
 */
public final class GapBudget {
  private static final int GUARANTEED_BYTES = 64 << 10;
  private static final int MAX_BYTES = 1 << 20;
  // QuickFIX/J processes the queued successor of such a message recursively.
  private static final int MAX_ADMIN_MESSAGES = 256;

  private final Semaphore sharedPermits;
  private int totalBytes;
  private int adminMessageCount;
  private int permitCount;

  /** Each byte beyond the guaranteed number takes one of {@code sharedPermits}. */
  public GapBudget(Semaphore sharedPermits) {
    this.sharedPermits = sharedPermits;
  }

  public boolean tryAddMessage(int byteCount, boolean admin) {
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

  public void releasePermits() {
    sharedPermits.release(permitCount);
    permitCount = 0;
  }
}
