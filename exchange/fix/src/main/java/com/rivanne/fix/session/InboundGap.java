package com.rivanne.fix.session;

import java.util.concurrent.TimeUnit;

/**
 * Detects an inbound sequence gap that no resend is filling. QuickFIX/J sends one ResendRequest for
 * a gap, so a message that is garbled in the resend or just after it would block the session. Owned
 * by the event loop.
 */
public final class InboundGap {
  private static final long RESEND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_TIMEOUT_COUNT = 10;

  private int missingSequence;
  private long missingSinceNs;
  private int timeoutCount;

  /**
   * Notes a message that arrived ahead of {@code expectedSequence}. Returns whether that number is
   * overdue and must be requested again.
   */
  public boolean checkResendTimeout(int expectedSequence, long nowNs) {
    boolean sameGap = expectedSequence == missingSequence;
    boolean timedOut = sameGap && nowNs - missingSinceNs >= RESEND_TIMEOUT_NS;
    if (timedOut || !sameGap) {
      missingSequence = expectedSequence;
      missingSinceNs = nowNs;
      timeoutCount = timedOut ? timeoutCount + 1 : 0;
    }
    return timedOut;
  }

  /** Returns whether the same number has been requested too often to expect it any longer. */
  public boolean isExhausted() {
    return timeoutCount >= MAX_TIMEOUT_COUNT;
  }
}
