package com.rivanne.matching.auction;

import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.history.BackwardFillScan;
import com.rivanne.history.BustTable;
import com.rivanne.history.ShardHistory;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.Prices;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the history the prices that a shard did not keep before cluster version 5: each
 * instrument's last trade, its previous close, and where its day began. If version 5 has closed
 * days without them, their closing prices are completed too. Every replica runs it within the entry
 * that starts version 6, so the result is a function of the log. Owned by the shard's event loop.
 */
final class LegacyPriceRebuilder implements BackwardFillScan.Visitor {
  private final int upgradeDay;
  private final int openDay;
  private final ClosingPriceLog closingPrices;
  // No entry changes it during the scan, so the worker may read it.
  private final BustTable busts;
  private final BackwardFillScan scan;
  // By instrument ID, in the order of the markets.
  private final Map<Integer, Instrument> instruments = new LinkedHashMap<>();

  /** {@code upgradeDay} was open when version 5 started, and is not archived. */
  LegacyPriceRebuilder(
      List<Market> markets, ShardHistory history, ClosingPriceLog closingPrices, int upgradeDay) {
    this.upgradeDay = upgradeDay;
    this.closingPrices = closingPrices;
    openDay = history.getDays().getOpenDay();
    busts = history.getRecorder().getBusts();
    Map<Integer, ClosingPrice> closes = readCloses(upgradeDay);
    for (Market market : markets) {
      ClosingPrice close = closes.get(market.getInstrumentId());
      long closePrice = close == null ? Prices.NONE : close.price();
      long storedPrice = upgradeDay == openDay ? market.getBook().getLastPrice() : closePrice;
      instruments.put(market.getInstrumentId(), new Instrument(market, storedPrice));
    }
    scan = history.getReader().createBackwardScan(upgradeDay, this);
  }

  /** Returns false if the entry must be suspended, and the call repeated. */
  boolean rebuildPrices(List<ChangeRecord> changes) {
    if (!scan.continueScan()) {
      return false;
    }
    if (upgradeDay == openDay) {
      instruments.values().forEach(Instrument::restoreUpgradeDay);
      return true;
    }
    changes.stream()
        .filter(record -> record.state() == ChangeRecord.State.APPLIED)
        .sorted(Comparator.comparingInt(record -> record.change().day()))
        .forEach(record -> getInstrument(record.instrumentId()).changes.add(record.change()));
    for (int day = upgradeDay; day < openDay; day++) {
      completeCloses(day);
    }
    instruments.values().forEach(Instrument::restoreLaterDay);
    return true;
  }

  @Override
  public boolean needsTrades(int day) {
    return day == upgradeDay
        || instruments.values().stream().anyMatch(Instrument::needsEarlierTrade);
  }

  @Override
  public void onTrade(int day, int instrumentId, long fillSequence, long price) {
    Instrument instrument = getInstrument(instrumentId);
    if (day < upgradeDay) {
      instrument.earlierTrade.keepLatest(fillSequence, price);
      return;
    }
    instrument.firstSequence = Math.min(instrument.firstSequence, fillSequence);
    instrument.lastTrade.keepLatest(fillSequence, price);
    if (busts.findBust(instrumentId, fillSequence) == null) {
      instrument.lastUnbustedTrade.keepLatest(fillSequence, price);
    }
  }

  private void completeCloses(int day) {
    Map<Integer, ClosingPrice> stored = readCloses(day);
    List<InstrumentClose> closes = new ArrayList<>();
    instruments.forEach(
        (instrumentId, instrument) -> {
          ClosingPrice close = instrument.completeClose(day, stored.get(instrumentId));
          if (close != null) {
            closes.add(new InstrumentClose(instrumentId, close));
          }
        });
    closingPrices.addDay(day, closes);
  }

  private Map<Integer, ClosingPrice> readCloses(int day) {
    Map<Integer, ClosingPrice> closes = new HashMap<>();
    closingPrices.listCloses(day).forEach(close -> closes.put(close.instrumentId(), close.close()));
    return closes;
  }

  private Instrument getInstrument(int instrumentId) {
    return Objects.requireNonNull(instruments.get(instrumentId));
  }

  private static final class Trade {
    long sequence;
    long price = Prices.NONE;

    void keepLatest(long otherSequence, long otherPrice) {
      if (otherSequence > sequence) {
        sequence = otherSequence;
        price = otherPrice;
      }
    }
  }

  private final class Instrument {
    // Those that are applied, in that order.
    final List<InstrumentChange> changes = new ArrayList<>();
    final Trade earlierTrade = new Trade();
    // These three are of the upgrade day.
    final Trade lastTrade = new Trade();
    final Trade lastUnbustedTrade = new Trade();
    long firstSequence = Long.MAX_VALUE;

    private final Market market;
    // The last price that the shard has for the upgrade day, which may be of an earlier day.
    private final long storedPrice;
    // Both are of the latest day that completeClose has visited.
    private @Nullable ClosingPrice storedClose;
    private @Nullable ClosingPrice completedClose;

    Instrument(Market market, long storedPrice) {
      this.market = market;
      this.storedPrice = storedPrice;
    }

    boolean needsEarlierTrade() {
      return countEarlierFills() > 0 && getEarlierPrice() == Prices.NONE;
    }

    void restoreUpgradeDay() {
      ReferencePrices prices = market.getPrices();
      prices.restoreDayStart(countEarlierFills(), lastUnbustedTrade.price);
      prices.restoreMissingPrices(getEarlierPrice(), getLastPrice());
      if (market.isClosed() && market.getAuctionType() == null) {
        prices.publishClosingPrice();
      }
    }

    /** Call for each closed day in order, with the price that version 5 has given it. */
    @Nullable ClosingPrice completeClose(int day, @Nullable ClosingPrice stored) {
      if (day > upgradeDay) {
        long previousPrice = applyChanges(getCompletedPrice(), day, day);
        completedClose = stored == null ? createPreviousClose(previousPrice) : stored;
      } else if (stored != null && stored.source() == ClosingPriceSource.AUCTION) {
        completedClose = stored;
      } else if (lastUnbustedTrade.sequence != 0) {
        completedClose = new ClosingPrice(lastUnbustedTrade.price, ClosingPriceSource.LAST_TRADE);
      } else {
        completedClose = createPreviousClose(getEarlierPrice());
      }
      storedClose = stored;
      return completedClose;
    }

    void restoreLaterDay() {
      market
          .getPrices()
          .restoreMissingPrices(
              applyChanges(getCompletedPrice(), openDay, openDay),
              applyChanges(getLastPrice(), upgradeDay + 1, openDay));
      market.getPrices().replaceClosingPrice(storedClose, completedClose);
    }

    /** Is an upper bound if the upgrade day is closed and has no trade. */
    private long countEarlierFills() {
      return Math.min(firstSequence - 1, market.getBook().getFillCount());
    }

    /** Returns the price of the last trade before the upgrade day, or {@link Prices#NONE}. */
    private long getEarlierPrice() {
      return lastTrade.sequence == 0 && storedPrice != Prices.NONE
          ? storedPrice
          : earlierTrade.price;
    }

    /** Returns the price of the last trade through the upgrade day, even if that is busted. */
    private long getLastPrice() {
      return lastTrade.sequence == 0 ? getEarlierPrice() : lastTrade.price;
    }

    private long getCompletedPrice() {
      return completedClose == null ? Prices.NONE : completedClose.price();
    }

    /** Returns {@code startPrice} after the changes of {@code firstDay} through {@code lastDay}. */
    private long applyChanges(long startPrice, int firstDay, int lastDay) {
      // The shard no longer has the tick size from before a change.
      boolean hasTickChange =
          changes.stream().anyMatch(change -> change.terms() instanceof TickChange);
      long tickSize = hasTickChange ? 1 : market.getBook().getTickSize();
      long price = startPrice;
      for (InstrumentChange change : changes) {
        tickSize = change.terms() instanceof TickChange tick ? tick.tickSize() : tickSize;
        if (change.day() >= firstDay && change.day() <= lastDay) {
          price =
              change.terms() instanceof Split split
                  ? ReferencePrices.scalePrice(
                      price, split.oldShares(), split.newShares(), tickSize)
                  : ReferencePrices.scalePrice(price, 1, 1, tickSize);
        }
      }
      return price;
    }

    private static @Nullable ClosingPrice createPreviousClose(long price) {
      return price == Prices.NONE
          ? null
          : new ClosingPrice(price, ClosingPriceSource.PREVIOUS_CLOSE);
    }
  }
}
