package com.rivanne.replication.host;

import java.util.concurrent.TimeUnit;

/**
 * Postpones scrubbing while the log is busy, because its reads delay the log's syncs. Under
 * sustained load scrubbing is slower, but it never stops. The disk of an oversubscribed host always
 * counts as busy.
 */
final class ScrubPacer {
  static final long BUSY_LOG_BYTES_PER_SECOND = 512 << 10;
  static final long MAX_POSTPONEMENT_NS = TimeUnit.SECONDS.toNanos(4);

  private final boolean alwaysBusy;
  private long sampleTimeNs;
  private long sampledLogBytes;
  private long stepTimeNs;

  ScrubPacer(long nowNs, boolean alwaysBusy) {
    this.alwaysBusy = alwaysBusy;
    sampleTimeNs = nowNs;
    stepTimeNs = nowNs;
  }

  /** {@code logBytes} is the total that the event loop's replicas have appended. */
  boolean admitStep(long nowNs, long logBytes) {
    double bytesPerSecond = 1e9 * (logBytes - sampledLogBytes) / (nowNs - sampleTimeNs);
    sampleTimeNs = nowNs;
    sampledLogBytes = logBytes;
    boolean busy = alwaysBusy || bytesPerSecond > BUSY_LOG_BYTES_PER_SECOND;
    if (busy && nowNs - stepTimeNs < MAX_POSTPONEMENT_NS) {
      return false;
    }
    stepTimeNs = nowNs;
    return true;
  }
}
