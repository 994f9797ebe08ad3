package com.rivanne.load.traffic;

import com.rivanne.load.workload.Flow.Retries;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;

/** Repeats requests as a flow's {@link Retries} prescribe. Owned by one event loop. */
final class RetryInjector {
  private static final int ANY_AGE_SAMPLE_SIZE = 65_536;

  private final SplittableRandom random;
  private final LongConsumer sender;
  private final RequestSample anyAgeRequests;
  private final RequestSample recentRequests;
  private final boolean isEnabled;
  private long lastStormNs;

  RetryInjector(
      List<PhaseSampler> phases,
      RequestTracker tracker,
      SplittableRandom random,
      LongConsumer sender) {
    this.random = random;
    this.sender = sender;
    boolean retriesAnyAge =
        phases.stream().anyMatch(phase -> phase.getFlow().retries().anyAgeShare() > 0);
    anyAgeRequests = tracker.createSample(retriesAnyAge ? ANY_AGE_SAMPLE_SIZE : 0);
    recentRequests =
        tracker.createSample(phases.stream().mapToInt(PhaseSampler::getStormSize).max().orElse(0));
    isEnabled =
        retriesAnyAge
            || phases.stream()
                .map(phase -> phase.getFlow().retries())
                .anyMatch(retries -> retries.inFlightShare() > 0 || retries.stormSize() > 0);
  }

  /** Returns whether any phase has retries. */
  boolean isEnabled() {
    return isEnabled;
  }

  void onPhaseStart(long startNs) {
    lastStormNs = startNs;
  }

  void onRequestSent(long key, long scheduledNs, PhaseSampler phase) {
    Retries retries = phase.getFlow().retries();
    anyAgeRequests.addToReservoir(key, random);
    recentRequests.addAsMostRecent(key);
    if (drawBoolean(retries.inFlightShare())) {
      sender.accept(key);
    }
    if (drawBoolean(retries.anyAgeShare())) {
      sender.accept(anyAgeRequests.drawKey(random));
    }
    if (retries.stormSize() > 0 && scheduledNs - lastStormNs >= retries.stormPeriodS() * 1e9) {
      lastStormNs = scheduledNs;
      recentRequests.forEachMostRecent(phase.getStormSize(), sender);
    }
  }

  private boolean drawBoolean(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }
}
