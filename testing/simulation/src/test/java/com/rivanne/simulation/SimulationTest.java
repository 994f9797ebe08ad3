package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  private static final int SEED_COUNT = 40;
  private static final int FURTHER_SEED_COUNT = 20;
  private static final int MAX_SEED_COUNT = 160;
  private static final List<String> EXPECTED_EVENTS =
      List.of(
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
          "bust BUSTED",
          "bust ALREADY_BUSTED",
          "bust UNKNOWN_FILL",
          "bust DAY_CLOSED",
          "bust of an auction fill",
          "result REJECTED FIRM_QUANTITY_LIMIT",
          "result REJECTED FIRM_VALUE_LIMIT",
          "result REJECTED CREDIT_LIMIT",
          "result BUSY CREDIT_PENDING",
          "order of the remaining credit",
          "checked credit rejections",
          "applied TickChange",
          "nets of splits",
          "change WITHDRAWN",
          "result REJECTED INSTRUMENT_DELISTED",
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

  /**
   * Any change shifts what a seed draws, so further seeds run until the rare events have occurred.
   */
  @Test
  void shouldKeepEveryPromiseUnderEveryFault() {
    List<String> expectedEvents = new ArrayList<>(EXPECTED_EVENTS);
    Stream.of(Fault.values()).forEach(fault -> expectedEvents.add("fault " + fault));
    Coverage coverage = runSeeds(1, SEED_COUNT);
    for (long seed = SEED_COUNT + 1;
        seed <= MAX_SEED_COUNT && !coverage.getCounts().keySet().containsAll(expectedEvents);
        seed += FURTHER_SEED_COUNT) {
      coverage.addCounts(runSeeds(seed, FURTHER_SEED_COUNT));
    }

    assertThat(coverage.getCounts().keySet()).containsAll(expectedEvents);
  }

  @Test
  void shouldReproduceRunFromSeed() {
    assertThat(runSeed(0).fingerprint()).isEqualTo(runSeed(0).fingerprint());
  }

  private static Coverage runSeeds(long firstSeed, int seedCount) {
    Coverage coverage = new Coverage();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .mapToObj(seed -> runSeed(seed).coverage())
        .forEachOrdered(coverage::addCounts);
    return coverage;
  }

  private static Simulation.Outcome runSeed(long seed) {
    try {
      return Simulation.runSeed(seed, _ -> {});
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError("reproduce with: scripts/simulate --trace --seed " + seed, failure);
    }
  }
}
