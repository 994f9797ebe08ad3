package com.rivanne.cli.temporary;

/** Passes or blocks everything that one node sends to another. Thread-safe. */
final class TrafficGate {
  private boolean blocked;

  synchronized void setBlocked(boolean blocked) {
    this.blocked = blocked;
    notifyAll();
  }

  synchronized void waitUntilOpen() throws InterruptedException {
    while (blocked) {
      wait();
    }
  }
}
