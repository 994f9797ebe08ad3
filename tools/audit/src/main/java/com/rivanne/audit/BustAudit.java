package com.rivanne.audit;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.Fill;
import com.rivanne.protocol.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Checks that each bust of one shard reverses exactly one fill of an earlier epoch. The shard lists
 * its busts beforehand, so that a fill is known to be busted when it is read, and none needs to be
 * kept. Used by one thread at a time.
 */
final class BustAudit {
  private final Consumer<String> differenceListener;
  // The listed busts whose fills have not been read, and those that have not been read themselves.
  private final Map<FillKey, Bust> bustsBeforeFill = new HashMap<>();
  private final Set<Bust> bustsAfterFill = new HashSet<>();

  private record FillKey(int instrumentId, long sequence) {
    FillKey(Fill fill) {
      this(fill.getInstrumentId(), fill.getFillSequence());
    }
  }

  BustAudit(Consumer<String> differenceListener) {
    this.differenceListener = differenceListener;
  }

  void addListedBust(Fill row) {
    Bust bust = row.getBust();
    if (bust != null && bustsBeforeFill.putIfAbsent(new FillKey(row), bust) != null) {
      reportDifference(bust, "repeats an earlier bust");
    }
  }

  /** Takes each trade, and returns whether it is busted. */
  boolean checkTrade(Fill fill) {
    Bust bust = bustsBeforeFill.isEmpty() ? null : bustsBeforeFill.remove(new FillKey(fill));
    if (bust == null) {
      return false;
    }
    bustsAfterFill.add(bust);
    BustedFill busted = bust.fill();
    if (busted.epoch() != fill.getEpoch()
        || busted.price() != fill.getPrice()
        || busted.quantity() != fill.getQuantity()
        || busted.buyer().firm() != fill.getFirm(Side.BUY)
        || busted.seller().firm() != fill.getFirm(Side.SELL)) {
      reportDifference(bust, "has other terms than the fill");
    }
    if (bust.epoch() <= fill.getEpoch()) {
      reportDifference(bust, "does not follow the fill's epoch " + fill.getEpoch());
    }
    return true;
  }

  /** Takes each bust at its position in the history. */
  void checkBust(Bust bust) {
    if (!bustsAfterFill.remove(bust)) {
      reportDifference(bust, "is not listed, or follows no fill that it could reverse");
    }
  }

  /** Call after the shard's last event. */
  void reportMissingBusts() {
    Stream.concat(bustsBeforeFill.values().stream(), bustsAfterFill.stream())
        .sorted(Comparator.comparingLong(Bust::reportSequence))
        .forEach(bust -> reportDifference(bust, "is listed, but the history lacks it or its fill"));
  }

  private void reportDifference(Bust bust, String problem) {
    differenceListener.accept(
        "the bust in epoch %d of sequence %d of instrument %d %s"
            .formatted(bust.epoch(), bust.fill().sequence(), bust.fill().instrumentId(), problem));
  }
}
