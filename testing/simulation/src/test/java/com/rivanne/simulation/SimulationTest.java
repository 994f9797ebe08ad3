package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 40;

  @Test
  void shouldKeepEveryPromiseUnderEveryFault() {
    Coverage coverage = new Coverage();
    LongStream.rangeClosed(1, SEED_COUNT)
        .parallel()
        .mapToObj(seed -> runSeed(seed).coverage())
        .forEachOrdered(coverage::addCounts);

    for (Fault fault : Fault.values()) {
      assertThat(coverage.getCounts()).containsKey("fault " + fault);
    }
    assertThat(coverage.getCounts())
        .containsKeys(
            "result BUSY SETTLEMENT_LAG",
            "result UNAVAILABLE NO_LEADER",
            "result UNKNOWN TIMEOUT",
            "result REJECTED CANCELLED_BEFORE_ARRIVAL",
            "result REJECTED INSTRUMENT_HALTED",
            "result REJECTED PRICE_BAND",
            "result REJECTED MARKET_CLOSED",
            "result REJECTED NOT_ALLOWED_IN_PHASE",
            "auction episode VOLATILITY",
            "auction fill reports",
            "indicative prices",
            "result REJECTED FIRM_QUANTITY_LIMIT",
            "result REJECTED FIRM_VALUE_LIMIT",
            "result REJECTED CREDIT_LIMIT",
            "result BUSY CREDIT_PENDING",
            "result UNKNOWN TRADING_DAY_REQUIRED",
            "ID of an earlier day used again",
            "result BUSY RATE_LIMITED",
            "cancelled SELF_TRADE",
            "cancelled MASS_CANCEL",
            "cancelled DISCONNECT",
            "cancelled FIRM_BLOCKED",
            "operator command repeated",
            "query NONE",
            "loop move requested",
            "replica move requested",
            "node added",
            "heap limit exceeded",
            "log of a running node damaged",
            "node refused a cluster version",
            "session resumed from a cursor",
            "node lost power during a write",
            "node stopped after an I/O error",
            "snapshots compared between replicas");
  }

  @Test
  void shouldReproduceRunFromSeed() {
    assertThat(runSeed(0).fingerprint()).isEqualTo(runSeed(0).fingerprint());
  }

  private static Simulation.Outcome runSeed(long seed) {
    try {
      return Simulation.runSeed(seed, _ -> {});
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("reproduce with: scripts/simulate --trace --seed " + seed, failure);
    }
  }
}
