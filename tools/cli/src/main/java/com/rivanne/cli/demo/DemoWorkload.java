package com.rivanne.cli.demo;

import com.rivanne.deployment.planning.Machine;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;

/** A short market open, at a rate that newly started JVMs can hold on the given machine. */
final class DemoWorkload {
  static final String BURST_PHASE = "burst";

  // Ten processes and their compiler threads keep about this many cores busy at any rate.
  private static final int RESERVED_CORE_COUNT = 2;
  private static final int RATE_PER_CORE = 10_000;
  private static final int MIN_RATE = 2_000;
  private static final int MAX_RATE = 300_000;
  private static final int MIN_RESTING_ORDERS = 20_000;

  private static final String PHASES =
      """
      phases = [
        { name = "before", duration_s = 5, rate_factor = 0.2 },
        { name = "burst", duration_s = 12 },
        { name = "after", duration_s = 3, rate_factor = 0.2 },
      ]
      """;

  private DemoWorkload() {}

  static Workload createWorkload(Machine machine) {
    int spareCoreCount = machine.coreCount() - RESERVED_CORE_COUNT;
    int rate = Math.clamp((long) spareCoreCount * RATE_PER_CORE, MIN_RATE, MAX_RATE);
    return WorkloadLoader.parseWorkload("demo", PHASES)
        .withRate(rate)
        .withRestingOrders(Math.max(MIN_RESTING_ORDERS, rate));
  }
}
