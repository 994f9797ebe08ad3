package com.rivanne.orchestration.temporary;

/** Passes or blocks everything that one node sends to another. Thread-safe. */
final class TrafficGate {
  private boolean blocked;
  private boolean withholding;

  synchronized void setBlocked(boolean blocked) {
    this.blocked = blocked;
    withholding &= blocked;
    notifyAll();
  }

  /** Returns whether any traffic has arrived since the gate was blocked. */
  synchronized boolean isWithholding() {
    return withholding;
  }

  synchronized void waitUntilOpen() throws InterruptedException {
    while (blocked) {
      withholding = true;
      wait();
    }
  }
}
