package com.rivanne.load.traffic;

import com.rivanne.load.workload.Flow.Microbursts;
import java.util.SplittableRandom;

/**
 * The send times of one phase: a Poisson process that no answer or delay influences. Microbursts
 * warp the time axis of a constant-rate process within each period, which keeps the mean rate.
 */
final class ArrivalSchedule {
  private final long startNs;
  private final long endNs;
  private final double meanGapNs;
  private final ExponentialSampler gaps;
  private final double periodNs;
  private final double burstNs;
  // The rates outside and inside a microburst, as multiples of the mean rate.
  private final double baseFactor;
  private final double burstFactor;
  private double uniformTimeNs;
  private long nextNs;

  ArrivalSchedule(
      long startNs, long endNs, double rate, Microbursts microbursts, SplittableRandom random) {
    this.startNs = startNs;
    this.endNs = endNs;
    this.meanGapNs = 1e9 / rate;
    gaps = new ExponentialSampler(random);
    periodNs = microbursts.periodMs() * 1e6;
    burstNs = microbursts.durationMs() * 1e6;
    baseFactor = periodNs / (periodNs + burstNs * (microbursts.factor() - 1));
    burstFactor = baseFactor * microbursts.factor();
    nextNs = endNs;
    if (Double.isFinite(meanGapNs)) {
      advanceArrival();
    }
  }

  long getStartNs() {
    return startNs;
  }

  long getEndNs() {
    return endNs;
  }

  /** Returns the time of the next arrival, or the end of the phase if there is none. */
  long getNextNs() {
    return nextNs;
  }

  boolean hasArrival() {
    return nextNs != endNs;
  }

  void advanceArrival() {
    uniformTimeNs += gaps.drawValue(1) * meanGapNs;
    double elapsedNs = baseFactor == 1 ? uniformTimeNs : computeBurstyTimeNs();
    nextNs = startNs + Math.min((long) elapsedNs, endNs - startNs);
  }

  private double computeBurstyTimeNs() {
    double periodStartNs = Math.floor(uniformTimeNs / periodNs) * periodNs;
    double offsetNs = uniformTimeNs - periodStartNs;
    double burstPartNs = Math.min(offsetNs, burstNs * burstFactor);
    return periodStartNs + burstPartNs / burstFactor + (offsetNs - burstPartNs) / baseFactor;
  }
}
