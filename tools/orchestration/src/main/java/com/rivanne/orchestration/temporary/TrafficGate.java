package com.rivanne.orchestration.temporary;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** Passes, delays or blocks everything that one node sends to another. Thread-safe. */
final class TrafficGate {
  private static final int LOSS_PERCENT = 5;
  private static final Duration RETRANSMISSION_TIMEOUT = Duration.ofMillis(200);

  private volatile boolean lossy;
  private boolean blocked;
  private boolean withholding;

  synchronized void setBlocked(boolean blocked) {
    this.blocked = blocked;
    withholding &= blocked;
    notifyAll();
  }

  /** Returns whether any traffic has been held back since the gate was last opened. */
  synchronized boolean isWithholding() {
    return withholding;
  }

  void setLossy(boolean lossy) {
    this.lossy = lossy;
  }

  /** TCP turns a lost packet into a delay of it and of all later ones. */
  void waitForRetransmission() throws InterruptedException {
    if (lossy && ThreadLocalRandom.current().nextInt(100) < LOSS_PERCENT) {
      synchronized (this) {
        withholding = true;
      }
      Thread.sleep(RETRANSMISSION_TIMEOUT);
    }
  }

  synchronized void waitUntilOpen() throws InterruptedException {
    while (blocked) {
      withholding = true;
      wait();
    }
  }
}
