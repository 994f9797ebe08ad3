package com.rivanne.load.workload;

import static com.rivanne.load.workload.Settings.checkRange;
import static com.rivanne.load.workload.Settings.checkWeights;

import java.util.Map;

/** The composition of a phase's requests. Maps hold relative weights; open.toml explains each. */
public record Flow(
    double firmSkew,
    double instrumentSkew,
    double hotInstrumentShare,
    double buyShare,
    Map<RequestKind, Double> mix,
    Map<AggressiveType, Double> aggressiveTypes,
    Map<CancelTarget, Double> cancelTargets,
    Map<IdScheme, Double> idSchemes,
    MarketMakers marketMakers,
    Pricing prices,
    Sizes sizes,
    Microbursts microbursts,
    Retries retries) {

  public Flow {
    checkRange("firm_skew", firmSkew, 0, 10);
    checkRange("instrument_skew", instrumentSkew, 0, 10);
    checkRange("hot_instrument_share", hotInstrumentShare, 0, 1);
    checkRange("buy_share", buyShare, 0, 1);
    checkWeights("mix", mix);
    checkWeights("aggressive_types", aggressiveTypes);
    checkWeights("cancel_targets", cancelTargets);
    checkWeights("id_schemes", idSchemes);
  }

  /** Returns the flow that fills the books for this one: passive orders on both sides. */
  public Flow createFillingFlow() {
    return new Flow(
        firmSkew,
        instrumentSkew,
        hotInstrumentShare,
        0.5,
        Map.of(RequestKind.PASSIVE, 1.0),
        aggressiveTypes,
        cancelTargets,
        idSchemes,
        marketMakers,
        new Pricing(0, prices.meanPassiveOffsetTicks(), prices.aggressiveOffsetTicks()),
        sizes,
        new Microbursts(1, 0, 1),
        new Retries(0, 0, 1, 0));
  }

  /** A sweep is an aggressive order of several times the usual size. */
  public enum RequestKind {
    PASSIVE,
    AGGRESSIVE,
    SWEEP,
    CANCEL,
    REPLACE;

    public boolean takesLiquidity() {
      return this == AGGRESSIVE || this == SWEEP;
    }
  }

  /** A market order, or the time in force of a marketable limit order. */
  public enum AggressiveType {
    DAY,
    IOC,
    FOK,
    MARKET
  }

  /** The order that a cancel or replace names. */
  public enum CancelTarget {
    RECENT,
    ANY,
    FILLED
  }

  /** The form of a firm's client order IDs. */
  public enum IdScheme {
    SEQUENTIAL,
    RANDOM,
    TIMESTAMP,
    PREFIXED,
    TEXT
  }

  /** The distribution of order quantities. */
  public enum SizeDistribution {
    UNIFORM,
    LOG_UNIFORM
  }

  /** {@code count} otherwise quiet firms send {@code share} of the passive orders. */
  public record MarketMakers(int count, double share) {
    public MarketMakers {
      checkRange("count", count, 1, 1_000_000);
      checkRange("share", share, 0, 1);
    }
  }

  /** The movement of the mid price, and the distance of limit prices from it. */
  public record Pricing(
      double trendTicksPerS, double meanPassiveOffsetTicks, int aggressiveOffsetTicks) {
    public Pricing {
      checkRange("trend_ticks_per_s", trendTicksPerS, -10_000, 10_000);
      checkRange("mean_passive_offset_ticks", meanPassiveOffsetTicks, 0, 10_000);
      checkRange("aggressive_offset_ticks", aggressiveOffsetTicks, 0, 100_000);
    }
  }

  /** Order quantities, from {@code min} to {@code max} inclusive. */
  public record Sizes(SizeDistribution distribution, int min, int max, int sweepFactor) {
    public Sizes {
      checkRange("min", min, 1, 100_000);
      checkRange("max", max, min, 100_000);
      checkRange("sweep_factor", sweepFactor, 1, 10_000);
    }
  }

  /**
   * For the first {@code durationMs} of each period, the rate is {@code factor} times the rest's.
   */
  public record Microbursts(double periodMs, double durationMs, double factor) {
    public Microbursts {
      checkRange("period_ms", periodMs, 0.1, 3_600_000);
      checkRange("duration_ms", durationMs, 0, periodMs);
      checkRange("factor", factor, 1, 10_000);
    }
  }

  /** Deliberate repeats of requests, which do not count toward the rate. */
  public record Retries(
      double inFlightShare, double anyAgeShare, double stormPeriodS, int stormSize) {
    public Retries {
      checkRange("in_flight_share", inFlightShare, 0, 1);
      checkRange("any_age_share", anyAgeShare, 0, 1);
      checkRange("storm_period_s", stormPeriodS, 0.01, 86_400);
      checkRange("storm_size", stormSize, 0, 1_000_000);
    }

    boolean isEnabled() {
      return inFlightShare > 0 || anyAgeShare > 0 || stormSize > 0;
    }
  }
}
