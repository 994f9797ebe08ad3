package com.rivanne.transport.netty;

import java.util.concurrent.TimeUnit;

/** The moving average of one connection's output, over about its last eight writes. */
final class OutputRate {
  private static final double SAMPLE_WEIGHT = 1.0 / 8;
  // Bounds the writes for which an idle period outweighs a burst.
  private static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private double meanByteCount;
  private double meanGapNs = MAX_GAP_NS;
  private long lastWriteNs;

  OutputRate(long nowNs) {
    lastWriteNs = nowNs;
  }

  void recordWrite(int byteCount, long nowNs) {
    long gapNs = Math.max(1, Math.min(nowNs - lastWriteNs, MAX_GAP_NS));
    meanByteCount += SAMPLE_WEIGHT * (byteCount - meanByteCount);
    meanGapNs += SAMPLE_WEIGHT * ((double) gapNs - meanGapNs);
    lastWriteNs = nowNs;
  }

  double getBytesPerNs() {
    return meanByteCount / meanGapNs;
  }
}
