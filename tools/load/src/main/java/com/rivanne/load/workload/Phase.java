package com.rivanne.load.workload;

import static com.rivanne.load.workload.Settings.checkRange;

/** A period with one mean rate, given as a multiple of the workload's, and one flow. */
public record Phase(String name, double durationS, double rateFactor, Flow flow) {
  public Phase {
    checkRange("duration_s", durationS, 0, 86_400);
    checkRange("rate_factor", rateFactor, 0, 100);
  }

  public long getDurationNs() {
    return Math.round(durationS * 1e9);
  }

  Phase scaleDuration(double factor) {
    return new Phase(name, durationS * factor, rateFactor, flow);
  }
}
