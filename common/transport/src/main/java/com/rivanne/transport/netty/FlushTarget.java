package com.rivanne.transport.netty;

/** A socket whose writes an event loop's {@link FlushScheduler} paces. */
interface FlushTarget {
  void runScheduledFlush();

  void samplePath(WriteIntervalController controller, long nowNs);
}
