package com.rivanne.load.workload;

import static com.rivanne.load.workload.Settings.checkRange;

import java.util.List;

/**
 * A load run's traffic: the books are filled, and then the phases follow without a pause.
 *
 * @param rate requests per second in a phase whose rate factor is 1
 * @param auctionOverlapTicks 0, or the books are filled during an opening auction, with bids this
 *     many ticks higher and offers this many lower
 */
public record Workload(
    int version,
    double rate,
    int restingOrders,
    int auctionOverlapTicks,
    FirmOptions firmOptions,
    List<Phase> phases) {
  private static final int FORMAT_VERSION = 1;

  public Workload {
    checkRange("version", version, FORMAT_VERSION, FORMAT_VERSION);
    checkRange("rate", rate, 1, 100_000_000);
    checkRange("resting_orders", restingOrders, 0, 50_000_000);
    checkRange("auction_overlap_ticks", auctionOverlapTicks, 0, 1000);
    checkRange("the number of phases", phases.size(), 1, 100);
    phases = List.copyOf(phases);
    if (firmOptions.dropRefusedRequests()
        && phases.stream().anyMatch(phase -> phase.flow().retries().isEnabled())) {
      throw new IllegalArgumentException("drop_refused_requests = true allows no flow.retries");
    }
  }

  public Workload withRate(double newRate) {
    return new Workload(version, newRate, restingOrders, auctionOverlapTicks, firmOptions, phases);
  }

  public Workload withRestingOrders(int orderCount) {
    return new Workload(version, rate, orderCount, auctionOverlapTicks, firmOptions, phases);
  }

  public boolean hasOpeningAuction() {
    return auctionOverlapTicks > 0;
  }

  public Workload withoutOpeningAuction() {
    return new Workload(version, rate, restingOrders, 0, firmOptions, phases);
  }

  /** Scales all phases in proportion, so that the burst phase lasts {@code durationS}. */
  public Workload withBurstDuration(double durationS) {
    return scaleDuration(durationS / phases.get(findBurstIndex()).durationS());
  }

  public Workload scaleDuration(double factor) {
    return withPhases(phases.stream().map(phase -> phase.scaleDuration(factor)).toList());
  }

  public Workload withPhases(List<Phase> newPhases) {
    return new Workload(version, rate, restingOrders, auctionOverlapTicks, firmOptions, newPhases);
  }

  public double computePeakRate() {
    return rate * phases.stream().mapToDouble(Phase::rateFactor).max().orElseThrow();
  }

  /** Returns the index of the phase named "burst", or else of the first with the highest rate. */
  public int findBurstIndex() {
    int burstIndex = 0;
    for (int index = 0; index < phases.size(); index++) {
      if (phases.get(index).name().equals("burst")) {
        return index;
      }
      if (phases.get(index).rateFactor() > phases.get(burstIndex).rateFactor()) {
        burstIndex = index;
      }
    }
    return burstIndex;
  }
}
