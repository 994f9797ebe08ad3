package com.rivanne.replication.host;

import com.rivanne.transport.RateLimiter;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the sum of a node's snapshot uploads while its logs grow by 8 MiB/s or more, which is
 * about 750,000 requests/s. Its peer is then missing at the worst time, and a download at full
 * speed would take the event loops' and the disk's remaining capacity. See
 * journal/decisions/consensus/restart-at-peak.md. Thread-safe.
 *
 * <p>The limit is 1.5 times the growth of the logs, and at least 40 MiB/s. Retained files grow
 * about that fast, and each of a node's two peers uploads half of them, so a download gains on the
 * leaders at any rate.
 */
final class UploadPacer {
  private static final long MIN_BUSY_LOG_BYTES_PER_SECOND = 8 << 20;
  private static final long MIN_UPLOAD_BYTES_PER_SECOND = 40 << 20;
  private static final double UPLOAD_BYTES_PER_LOG_BYTE = 1.5;
  private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final double NANOSECONDS_PER_SECOND = 1e9;

  private final LongSupplier appendedBytesGetter;
  private boolean hasSample;
  private long sampleTimeNs;
  private long sampledBytes;
  // 0 while there is no limit.
  private double costNsPerByte;
  private long idleTimeNs;

  /** {@code appendedBytesGetter} gives the bytes that the node's replicas have appended so far. */
  UploadPacer(LongSupplier appendedBytesGetter) {
    this.appendedBytesGetter = appendedBytesGetter;
  }

  /** Call at least once a second. */
  synchronized void sampleLogs(long nowNs) {
    if (hasSample && nowNs - sampleTimeNs < SAMPLE_INTERVAL_NS) {
      return;
    }
    long appendedBytes = appendedBytesGetter.getAsLong();
    double logRate =
        hasSample
            ? (double) (appendedBytes - sampledBytes)
                * NANOSECONDS_PER_SECOND
                / (double) (nowNs - sampleTimeNs)
            : 0;
    if (logRate < MIN_BUSY_LOG_BYTES_PER_SECOND) {
      costNsPerByte = 0;
      idleTimeNs = nowNs;
    } else {
      double uploadRate =
          Math.max(MIN_UPLOAD_BYTES_PER_SECOND, UPLOAD_BYTES_PER_LOG_BYTE * logRate);
      costNsPerByte = NANOSECONDS_PER_SECOND / uploadRate;
    }
    hasSample = true;
    sampleTimeNs = nowNs;
    sampledBytes = appendedBytes;
  }

  /** Returns the time after which {@code byteCount} bytes may be sent. */
  synchronized long reserveBytes(int byteCount, long nowNs) {
    if (costNsPerByte == 0) {
      return 0;
    }
    long delayNs = Math.max(0, idleTimeNs - nowNs);
    idleTimeNs =
        RateLimiter.computeFullTimeNs(idleTimeNs, (long) (byteCount * costNsPerByte), nowNs);
    return delayNs;
  }
}
