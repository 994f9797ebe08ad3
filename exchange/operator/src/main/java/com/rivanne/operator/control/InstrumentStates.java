package com.rivanne.operator.control;

import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The phases, prices and price bands that the shards have reported. */
public final class InstrumentStates {
  private final ShardAnswers<Outcome> answers;
  private final Map<Integer, InstrumentStatus> statusesByInstrument = new HashMap<>();
  private final Map<Integer, PriceBand> bandsByInstrument = new HashMap<>();

  /** The prices are null until the band has a reference. */
  public record Band(
      @Nullable BigDecimal lowerPrice,
      @Nullable BigDecimal upperPrice,
      @Nullable BigDecimal referencePrice,
      BigDecimal percent,
      boolean followsTrades) {}

  public InstrumentStates(ShardAnswers<Outcome> answers) {
    this.answers = answers;
    for (Outcome outcome : answers.values().values()) {
      outcome.bands().forEach(set -> bandsByInstrument.put(set.instrumentId(), set.band()));
      outcome
          .auctions()
          .instruments()
          .forEach(status -> statusesByInstrument.put(status.instrumentId(), status));
    }
  }

  /**
   * Returns the label of the instrument's phase, or {@code unknown} if the shard did not answer.
   */
  public String describeState(int instrumentId, int shard) {
    Outcome outcome = answers.values().get(shard);
    if (outcome == null) {
      return "unknown";
    }
    InstrumentStatus status = statusesByInstrument.get(instrumentId);
    return (status == null ? outcome.controls().getPhase(instrumentId) : status.phase()).getLabel();
  }

  public MarketSummary summarizeMarket(int instrumentId) {
    InstrumentStatus status = statusesByInstrument.get(instrumentId);
    return status == null ? MarketSummary.EMPTY : MarketSummary.of(status);
  }

  public @Nullable Band findBand(int instrumentId) {
    PriceBand band = bandsByInstrument.get(instrumentId);
    if (band == null) {
      return null;
    }
    long reference = band.referencePrice();
    BigDecimal percent = BigDecimal.valueOf(band.basisPoints(), 2);
    return reference == Prices.NONE
        ? new Band(null, null, null, percent, band.followsTrades())
        : new Band(
            Prices.toDecimal(band.computeLowerPrice(reference)),
            Prices.toDecimal(band.computeUpperPrice(reference)),
            Prices.toDecimal(reference),
            percent,
            band.followsTrades());
  }
}
