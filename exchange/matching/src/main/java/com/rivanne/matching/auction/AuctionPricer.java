package com.rivanne.matching.auction;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;

/**
 * Applies the price rule of auctions to one book. It reads the crossed levels once, in steps if
 * need be, and then finds a price in logarithmic time. Market buys whose total exceeds the largest
 * value of a fill are visited too. The book must not change meanwhile.
 */
final class AuctionPricer {
  private final OrderBook book;
  private final long referencePrice;
  private final Depth bids;
  private final Depth offers;

  // Of the candidates that have the highest volume, and among those the lowest absolute surplus.
  private long volume;
  private long surplus;
  private long lowestPrice;
  private long highestPrice;
  private long highestBuySurplusPrice;
  private long lowestSellSurplusPrice;

  /**
   * What the end of an auction does.
   *
   * @param maxMarketBuyQuantity a larger market buy is cancelled first, and takes no part
   */
  record Outcome(AuctionIndication indication, long maxMarketBuyQuantity) {}

  /** {@code referencePrice} is on a tick, or {@link Prices#NONE}. */
  AuctionPricer(OrderBook book, long referencePrice) {
    this.book = book;
    this.referencePrice = referencePrice;
    bids = new Depth(book, Side.BUY);
    offers = new Depth(book, Side.SELL);
  }

  /** Reads up to {@code maxCount} further levels of each side. Returns whether none is left. */
  boolean readLevels(int maxCount) {
    return bids.readLevels(maxCount) && offers.readLevels(maxCount);
  }

  /**
   * A limit buy bounds the value of its fills, but a market buy does not. So the largest market
   * buys are excluded for as long as their value at the price is too large.
   */
  Outcome computeOutcome() {
    readLevels(Integer.MAX_VALUE);
    long buyQuantity = book.getMarketQuantity(Side.BUY);
    var outcome = new Outcome(computeIndication(buyQuantity), Long.MAX_VALUE);
    while (!Limits.isValidNotional(outcome.indication().getPrice(), buyQuantity)) {
      long validQuantity = Limits.MAX_NOTIONAL / outcome.indication().getPrice();
      long[] quantities =
          book.listMarketQuantities(Side.BUY, validQuantity, outcome.maxMarketBuyQuantity());
      if (quantities.length == 0) {
        break;
      }
      Arrays.sort(quantities);
      // An exclusion never raises the price, so a binary search finds how many can stay.
      int keptCount = 0;
      for (int invalidCount = quantities.length; invalidCount - keptCount > 1; ) {
        int count = (keptCount + invalidCount) / 2;
        long largest = quantities[count - 1];
        long price = selectPrice(buyQuantity - sumAbove(quantities, largest));
        if (Limits.isValidNotional(price, largest)) {
          keptCount = count;
        } else {
          invalidCount = count;
        }
      }
      long maxQuantity = keptCount == 0 ? validQuantity : quantities[keptCount - 1];
      buyQuantity -= sumAbove(quantities, maxQuantity);
      outcome = new Outcome(computeIndication(buyQuantity), maxQuantity);
    }
    return outcome;
  }

  /**
   * One round of the rule of cluster version 5. The indication still counts the buys that its price
   * excludes.
   */
  Outcome computeOutcomeOfVersion5() {
    readLevels(Integer.MAX_VALUE);
    long buyQuantity = book.getMarketQuantity(Side.BUY);
    AuctionIndication indication = computeIndication(buyQuantity);
    long price = indication.getPrice();
    return new Outcome(
        indication,
        Limits.isValidNotional(price, buyQuantity) ? Long.MAX_VALUE : Limits.MAX_NOTIONAL / price);
  }

  private static long sumAbove(long[] quantities, long maxQuantity) {
    return Arrays.stream(quantities).filter(quantity -> quantity > maxQuantity).sum();
  }

  private AuctionIndication computeIndication(long marketBuyQuantity) {
    long price = selectPrice(marketBuyQuantity);
    if (price != Prices.NONE) {
      return AuctionIndication.createAtPrice(
          price, bids.sumQuantity(price), offers.sumQuantity(price));
    }
    long bid = book.getBestPrice(Side.BUY);
    long offer = book.getBestPrice(Side.SELL);
    return new AuctionIndication(
        bid,
        bid == Prices.NONE ? 0 : book.sumTradableQuantity(Side.SELL, bid),
        offer,
        offer == Prices.NONE ? 0 : book.sumTradableQuantity(Side.BUY, offer));
  }

  private long selectPrice(long marketBuyQuantity) {
    bids.marketQuantity = marketBuyQuantity;
    rateCandidates();
    if (volume == 0) {
      // With a limit order, market orders on both sides would have given a volume.
      return bids.marketQuantity > 0 && offers.marketQuantity > 0 ? referencePrice : Prices.NONE;
    }
    if (surplus == 0) {
      return selectInInterval(lowestPrice, highestPrice);
    }
    if (lowestSellSurplusPrice == Prices.NONE) {
      return highestPrice;
    }
    return highestBuySurplusPrice == Prices.NONE
        ? lowestPrice
        : selectInInterval(highestBuySurplusPrice, lowestSellSurplusPrice);
  }

  /**
   * Volume rises and the surplus falls with the price until the sells reach the buys, and the
   * reverse holds beyond. Two candidates that tie are not of one side. So only each side's two
   * levels around that point can win.
   */
  private void rateCandidates() {
    volume = 0;
    surplus = 0;
    int bidCount = bids.countLevelsWhile(price -> !hasBuySurplus(price));
    int offerCount = offers.countLevelsWhile(this::hasBuySurplus);
    long[] prices = {
      bids.findPrice(bidCount - 1),
      bids.findPrice(bidCount),
      offers.findPrice(offerCount - 1),
      offers.findPrice(offerCount)
    };
    Arrays.sort(prices);
    for (long price : prices) {
      if (price != Prices.NONE) {
        rateCandidate(price, bids.sumQuantity(price), offers.sumQuantity(price));
      }
    }
  }

  private boolean hasBuySurplus(long price) {
    return bids.sumQuantity(price) > offers.sumQuantity(price);
  }

  private void rateCandidate(long price, long buyQuantity, long sellQuantity) {
    long candidateVolume = Math.min(buyQuantity, sellQuantity);
    long candidateSurplus = Math.abs(buyQuantity - sellQuantity);
    if (candidateVolume > volume || (candidateVolume == volume && candidateSurplus < surplus)) {
      volume = candidateVolume;
      surplus = candidateSurplus;
      lowestPrice = price;
      highestBuySurplusPrice = Prices.NONE;
      lowestSellSurplusPrice = Prices.NONE;
    } else if (candidateVolume < volume || candidateSurplus > surplus) {
      return;
    }
    highestPrice = price;
    if (buyQuantity > sellQuantity) {
      highestBuySurplusPrice = price;
    } else if (buyQuantity < sellQuantity && lowestSellSurplusPrice == Prices.NONE) {
      lowestSellSurplusPrice = price;
    }
  }

  private long selectInInterval(long lowerPrice, long upperPrice) {
    long tickSize = book.getTickSize();
    return referencePrice == Prices.NONE
        ? Math.ceilDiv(lowerPrice + upperPrice, 2 * tickSize) * tickSize
        : Math.clamp(referencePrice, lowerPrice, upperPrice);
  }

  /** The levels of one side that reach any opposite order, from the best on. */
  private static final class Depth {
    private final OrderBook book;
    private final Side side;
    private final LongArrayList prices = new LongArrayList();
    // The quantity of each level and all better ones. The shard's limits bound it.
    private final LongArrayList totals = new LongArrayList();
    private long marketQuantity;
    private boolean complete;

    Depth(OrderBook book, Side side) {
      this.book = book;
      this.side = side;
      marketQuantity = book.getMarketQuantity(side);
    }

    boolean readLevels(int maxCount) {
      if (!complete) {
        boolean facesMarketOrder = book.getMarketQuantity(side.getOpposite()) > 0;
        int initialCount = prices.size();
        book.visitLevels(
            side,
            findPrice(initialCount - 1),
            (price, quantity) ->
                (facesMarketOrder || book.canTrade(side, price))
                    && totals.addLong(sumLevels(prices.size()) + quantity)
                    && prices.addLong(price)
                    && prices.size() - initialCount < maxCount);
        complete = prices.size() - initialCount < maxCount;
      }
      return complete;
    }

    /** Returns {@link Prices#NONE} unless there is a level at {@code index}. */
    long findPrice(int index) {
      return index >= 0 && index < prices.size() ? prices.getLong(index) : Prices.NONE;
    }

    /** Returns the quantity that could trade at {@code price}. */
    long sumQuantity(long price) {
      return marketQuantity
          + sumLevels(
              countLevelsWhile(
                  limitPrice -> side == Side.BUY ? limitPrice >= price : limitPrice <= price));
    }

    /** {@code priceFilter} must accept the best levels up to some point, and no further one. */
    int countLevelsWhile(LongPredicate priceFilter) {
      int acceptedCount = 0;
      for (int endIndex = prices.size(); acceptedCount < endIndex; ) {
        int index = (acceptedCount + endIndex) >>> 1;
        if (priceFilter.test(prices.getLong(index))) {
          acceptedCount = index + 1;
        } else {
          endIndex = index;
        }
      }
      return acceptedCount;
    }

    private long sumLevels(int levelCount) {
      return levelCount == 0 ? 0 : totals.getLong(levelCount - 1);
    }
  }
}
