package com.rivanne.transport.netty;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether an event loop without work polls its sockets or sleeps. Waking a thread takes 50
 * µs to milliseconds on a virtual machine, and a request needs seven wake-ups. So a loop that has a
 * CPU to itself polls while requests flow; see journal/decisions/performance/polling.md. Owned by
 * that loop.
 */
final class PollingPolicy {
  static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);
  // About three times what the heartbeats and seals of an idle cluster cause.
  static final int MIN_READS_PER_WINDOW = 100;
  // About 10 µs.
  private static final int PAUSE_INSTRUCTION_COUNT = 400;

  private boolean cpuReserved;
  private long windowStartNs;
  private int readCount;
  private int previousReadCount;

  /** Leaves the core to its other hardware thread between two polls that find nothing. */
  static void pauseCpu() {
    for (int count = 0; count < PAUSE_INSTRUCTION_COUNT; count++) {
      Thread.onSpinWait();
    }
  }

  void reserveCpu(long nowNs) {
    cpuReserved = true;
    windowStartNs = nowNs;
  }

  void countRead() {
    readCount++;
  }

  /** Call once in each iteration. */
  boolean shouldPoll(long nowNs) {
    if (nowNs - windowStartNs >= WINDOW_NS) {
      previousReadCount = nowNs - windowStartNs < 2 * WINDOW_NS ? readCount : 0;
      readCount = 0;
      windowStartNs = nowNs;
    }
    return cpuReserved && Math.max(readCount, previousReadCount) >= MIN_READS_PER_WINDOW;
  }
}
