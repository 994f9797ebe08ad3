package com.rivanne.audit;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.history.Fill;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Prices;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compares the closing prices of one day with its fills. Each instrument's fills arrive in order,
 * but those of different shards may arrive on different threads.
 */
final class ClosingPriceAudit {
  private final List<InstrumentConfig> instruments;
  private final Map<Integer, ClosingPrice> closesById = new HashMap<>();
  // Indexed by instrument ID.
  private final long[] lastPrices;
  private final boolean[] hasAuctionAtClosingPrice;
  private final boolean[] hasBust;

  ClosingPriceAudit(List<InstrumentConfig> instruments, List<InstrumentClose> closes) {
    this.instruments = instruments;
    closes.forEach(close -> closesById.put(close.instrumentId(), close.close()));
    lastPrices = new long[instruments.size()];
    hasAuctionAtClosingPrice = new boolean[instruments.size()];
    hasBust = new boolean[instruments.size()];
  }

  /** Takes a bust or an unbusted trade, whose instrument must be listed. */
  void addFill(Fill fill) {
    int instrumentId = fill.getInstrumentId();
    if (fill.getBust() != null) {
      hasBust[instrumentId] = true;
      return;
    }
    lastPrices[instrumentId] = fill.getPrice();
    if (fill.getAggressorSide() == null) {
      ClosingPrice close = closesById.get(instrumentId);
      hasAuctionAtClosingPrice[instrumentId] |= close != null && close.price() == fill.getPrice();
    }
  }

  /** Call after the day's last fill. */
  void reportDifferences(AuditResults results) {
    // A shard that closed the day before cluster version 5 has no price at all.
    Set<Integer> pricingShards =
        instruments.stream()
            .filter(instrument -> closesById.containsKey(instrument.id()))
            .map(InstrumentConfig::shard)
            .collect(Collectors.toSet());
    for (InstrumentConfig instrument : instruments) {
      ClosingPrice close = closesById.get(instrument.id());
      if (pricingShards.contains(instrument.shard()) && !agreesWithFills(instrument.id(), close)) {
        results.addDifference(
            "the closing price of %s is %s, which its fills contradict"
                .formatted(
                    instrument.symbol(),
                    close == null
                        ? "missing"
                        : Prices.toDecimal(close.price()) + " from " + close.source().getLabel()));
      }
    }
  }

  private boolean agreesWithFills(int instrumentId, @Nullable ClosingPrice close) {
    boolean hasTraded = lastPrices[instrumentId] != Prices.NONE;
    if (close == null) {
      return !hasTraded;
    }
    return switch (close.source()) {
      case AUCTION -> hasAuctionAtClosingPrice[instrumentId];
      // Release 0.4.0 archived an earlier day's last trade as that of the day of its upgrade.
      case LAST_TRADE ->
          (!hasTraded && !hasBust[instrumentId]) || lastPrices[instrumentId] == close.price();
      case PREVIOUS_CLOSE -> !hasTraded;
    };
  }
}
