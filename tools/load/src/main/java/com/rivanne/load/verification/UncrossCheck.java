package com.rivanne.load.verification;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Checks an opening auction against the orders of one event loop, which owns it. An instrument
 * uncrosses in one epoch at one price, within the orders' limits, and leaves no better limit and no
 * crossed book. Together these imply the highest possible volume.
 */
public final class UncrossCheck {
  private static final long NONE = 0;

  private final ReferenceData referenceData;
  private final Violations violations;
  // For each instrument and side, from a limit price to the quantity that has not traded.
  private final Long2LongHashMap[] levels;
  private final long[] epochs;
  private final long[] prices;

  /** The result for one instrument. Each value is 0 if there is none. */
  public record Outcome(long epoch, long price, long bestBid, long bestOffer) {}

  public UncrossCheck(ReferenceData referenceData, Violations violations) {
    this.referenceData = referenceData;
    this.violations = violations;
    int instrumentCount = referenceData.getInstruments().size();
    levels =
        IntStream.range(0, 2 * instrumentCount)
            .mapToObj(_ -> new Long2LongHashMap(0))
            .toArray(Long2LongHashMap[]::new);
    epochs = new long[instrumentCount];
    prices = new long[instrumentCount];
  }

  public void addOrder(OrderRequest order) {
    addQuantity(order, order.getQuantity());
  }

  /** Checks the auction's {@code fill} of {@code order}. */
  public void addFill(ExecutionReport fill, OrderRequest order) {
    int instrumentId = fill.getInstrumentId();
    if (epochs[instrumentId] == NONE) {
      epochs[instrumentId] = fill.getEpoch();
      prices[instrumentId] = fill.getPrice();
    }
    if (epochs[instrumentId] != fill.getEpoch() || prices[instrumentId] != fill.getPrice()) {
      violations.addViolation(describeSplit(referenceData.getSymbol(instrumentId)));
    }
    if ((order.getPrice() - fill.getPrice()) * (order.getSide() == Side.BUY ? 1 : -1) < 0) {
      violations.addViolation(
          "the auction of "
              + referenceData.getSymbol(instrumentId)
              + " traded through the limit of "
              + order.getClientOrderId());
    }
    addQuantity(order, -fill.getQuantity());
  }

  /** Returns an outcome for each instrument, by ID. */
  public List<Outcome> listOutcomes() {
    return IntStream.range(0, epochs.length)
        .mapToObj(
            id ->
                new Outcome(
                    epochs[id],
                    prices[id],
                    getLevels(id, Side.BUY).keySet().stream().max(Long::compare).orElse(NONE),
                    getLevels(id, Side.SELL).keySet().stream().min(Long::compare).orElse(NONE)))
        .toList();
  }

  /** Merges the outcomes of all event loops, and reports the instruments that break a rule. */
  public static void reportViolations(
      List<List<Outcome>> outcomesByLoop, ReferenceData referenceData, Violations violations) {
    for (int id = 0; id < referenceData.getInstruments().size(); id++) {
      List<Outcome> traded = new ArrayList<>();
      long bestBid = NONE;
      long bestOffer = Long.MAX_VALUE;
      for (List<Outcome> outcomes : outcomesByLoop) {
        Outcome outcome = outcomes.get(id);
        bestBid = Math.max(bestBid, outcome.bestBid());
        bestOffer =
            outcome.bestOffer() == NONE ? bestOffer : Math.min(bestOffer, outcome.bestOffer());
        if (outcome.epoch() != NONE) {
          traded.add(new Outcome(outcome.epoch(), outcome.price(), NONE, NONE));
        }
      }
      String symbol = referenceData.getSymbol(id);
      if (traded.stream().distinct().count() > 1) {
        violations.addViolation(describeSplit(symbol));
      } else if (bestBid >= bestOffer) {
        violations.addViolation("the auction of " + symbol + " left a crossed book");
      } else if (!traded.isEmpty()
          && (bestBid > traded.getFirst().price() || bestOffer < traded.getFirst().price())) {
        violations.addViolation(
            "the auction of " + symbol + " left a limit that is better than its price");
      }
    }
  }

  private static String describeSplit(String symbol) {
    return "the auction of " + symbol + " has more than one epoch or price";
  }

  private void addQuantity(OrderRequest order, long change) {
    Long2LongHashMap quantities = getLevels(order.getInstrumentId(), order.getSide());
    long quantity = quantities.get(order.getPrice()) + change;
    if (quantity == 0) {
      quantities.remove(order.getPrice());
    } else {
      quantities.put(order.getPrice(), quantity);
    }
  }

  private Long2LongHashMap getLevels(int instrumentId, Side side) {
    return levels[2 * instrumentId + side.getCode()];
  }
}
