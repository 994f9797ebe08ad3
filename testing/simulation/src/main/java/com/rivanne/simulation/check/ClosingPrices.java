package com.rivanne.simulation.check;

import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Delisting;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.protocol.Prices;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Derives the closing price that one instrument's latest day close made its reference. It has
 * several candidates only if the day may have had a closing auction.
 */
final class ClosingPrices {
  private final List<Long> closeEpochs;
  private final List<InstrumentChange> changes;
  private final Set<Long> bustedSequences;
  private final Set<Long> auctionPrices = new HashSet<>();
  private Set<Long> candidates = Set.of();
  private long lastUnbustedPrice = Prices.NONE;
  private long tickSize;
  private int openDay = 1;

  /** {@code changes} are the applied ones, in order, and {@code tickSize} precedes them. */
  ClosingPrices(
      List<Long> closeEpochs,
      List<InstrumentChange> changes,
      Set<Long> bustedSequences,
      long tickSize) {
    this.closeEpochs = closeEpochs;
    this.changes = changes;
    this.bustedSequences = bustedSequences;
    this.tickSize = tickSize;
  }

  /** Closes every day that ends before {@code epoch}. */
  void advanceToEpoch(long epoch) {
    while (openDay <= closeEpochs.size() && closeEpochs.get(openDay - 1) < epoch) {
      closeDay();
    }
  }

  /** Adds a fill of the open day. Its bust, if it has one, precedes that day's close. */
  void addFill(long fillSequence, long price, boolean mayBeOfClosingAuction) {
    if (!bustedSequences.contains(fillSequence)) {
      lastUnbustedPrice = price;
      if (mayBeOfClosingAuction) {
        auctionPrices.add(price);
      }
    }
  }

  Set<Long> getCandidates() {
    return candidates;
  }

  private void closeDay() {
    changes.stream().filter(change -> change.day() == openDay).forEach(this::applyChange);
    if (lastUnbustedPrice != Prices.NONE) {
      candidates = new HashSet<>(auctionPrices);
      candidates.add(lastUnbustedPrice);
    }
    auctionPrices.clear();
    lastUnbustedPrice = Prices.NONE;
    openDay++;
  }

  private void applyChange(InstrumentChange change) {
    switch (change.terms()) {
      case TickChange(long newSize) -> {
        tickSize = newSize;
        scaleCandidates(1, 1);
      }
      case Split split -> scaleCandidates(split.oldShares(), split.newShares());
      case Delisting _ -> {}
    }
  }

  private void scaleCandidates(long numerator, long denominator) {
    candidates =
        candidates.stream()
            .map(price -> Math.round((double) (price * numerator) / (denominator * tickSize)))
            .map(tickCount -> Math.max(tickCount, 1) * tickSize)
            .collect(Collectors.toSet());
  }
}
