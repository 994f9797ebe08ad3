package com.rivanne.client;

import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The price levels of one instrument. Read it only on the client's thread, which updates it. */
public final class DepthBook {
  private final String instrument;
  // From price to quantity, with the best price first.
  private final NavigableMap<Long, Long> bids = new TreeMap<>(Comparator.reverseOrder());
  private final NavigableMap<Long, Long> asks = new TreeMap<>();
  private long sequence;
  private long timeUs;
  private TradingState state = TradingState.UNRESTRICTED;
  private @Nullable AuctionIndication indication;
  private long indicationBuyPrice;
  private long indicationBuyQuantity;
  private long openingPrice = Prices.NONE;
  private @Nullable ClosingPrice closingPrice;

  DepthBook(String instrument) {
    this.instrument = instrument;
  }

  public String getInstrument() {
    return instrument;
  }

  /** Returns the number of level changes so far. All readers have the same book at one sequence. */
  public long getSequence() {
    return sequence;
  }

  /** Returns the time of the latest change or snapshot, or null if the venue gave none. */
  public @Nullable Instant getTime() {
    return Timestamps.toInstant(timeUs);
  }

  /** Returns an immutable copy of the best {@code maxCount} levels, the best first. */
  public List<PriceLevel> getLevels(Side side, int maxCount) {
    return getQuantities(side).entrySet().stream()
        .limit(maxCount)
        .map(level -> new PriceLevel(side, Prices.toDecimal(level.getKey()), level.getValue()))
        .toList();
  }

  /** Returns the instrument's phase and price band. */
  public TradingState getState() {
    return state;
  }

  /** Returns what the running auction would do if it ended now, or null if none is published. */
  public @Nullable AuctionIndication getIndication() {
    return indication;
  }

  /** Returns the price of the day's opening auction, or null if it has none. */
  public @Nullable BigDecimal getOpeningPrice() {
    return openingPrice == Prices.NONE ? null : Prices.toDecimal(openingPrice);
  }

  /** Returns the latest closing price, or null if the instrument has had none. */
  public @Nullable ClosingPrice getClosingPrice() {
    return closingPrice;
  }

  void setState(TradingState value) {
    state = value;
    if (value.phase() != TradingPhase.AUCTION) {
      indication = null;
    }
  }

  void beginIndication(long buyPrice, long buyQuantity) {
    indicationBuyPrice = buyPrice;
    indicationBuyQuantity = buyQuantity;
  }

  void completeIndication(long sellPrice, long sellQuantity) {
    indication =
        new AuctionIndication(indicationBuyPrice, indicationBuyQuantity, sellPrice, sellQuantity);
  }

  void setOpeningPrice(long price) {
    openingPrice = price;
  }

  void setClosingPrice(@Nullable ClosingPrice value) {
    closingPrice = value;
  }

  void setPosition(long changeCount, long changeTimeUs) {
    sequence = changeCount;
    timeUs = changeTimeUs;
  }

  void setQuantity(Side side, long price, long quantity) {
    if (quantity == 0) {
      getQuantities(side).remove(price);
    } else {
      getQuantities(side).put(price, quantity);
    }
  }

  private NavigableMap<Long, Long> getQuantities(Side side) {
    return side == Side.BUY ? bids : asks;
  }
}
