package com.rivanne.replication.host;

import com.rivanne.transport.Host;
import java.util.concurrent.TimeUnit;

/**
 * Postpones scrubbing while the log is busy, because its reads delay the log's syncs. Under
 * sustained load scrubbing is slower, but it never stops.
 */
final class ScrubPacer {
  static final long BUSY_LOG_BYTES_PER_SECOND = 512 << 10;
  static final long MAX_POSTPONEMENT_NS = TimeUnit.SECONDS.toNanos(4);
  private static final long MIN_STEP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private long sampleTimeNs;
  private long sampledLogBytes;
  private long stepTimeNs;

  ScrubPacer(long nowNs) {
    sampleTimeNs = nowNs;
    stepTimeNs = nowNs;
  }

  /** Returns the least delay between steps. The shared disk of very many nodes counts as busy. */
  static long getMinStepDelayNs(Host host) {
    return host.isOversubscribed() ? MAX_POSTPONEMENT_NS : MIN_STEP_DELAY_NS;
  }

  /** {@code logBytes} is the total that the event loop's replicas have appended. */
  boolean admitStep(long nowNs, long logBytes) {
    double bytesPerSecond = 1e9 * (logBytes - sampledLogBytes) / (nowNs - sampleTimeNs);
    sampleTimeNs = nowNs;
    sampledLogBytes = logBytes;
    if (bytesPerSecond > BUSY_LOG_BYTES_PER_SECOND && nowNs - stepTimeNs < MAX_POSTPONEMENT_NS) {
      return false;
    }
    stepTimeNs = nowNs;
    return true;
  }
}
