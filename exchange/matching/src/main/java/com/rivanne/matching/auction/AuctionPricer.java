package com.rivanne.matching.auction;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Applies the price rule of auctions to one book, in time linear in its crossed levels. Market buys
 * whose total exceeds the largest value of a fill are visited too.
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

  private AuctionPricer(OrderBook book, long referencePrice, long marketBuyQuantity) {
    this.book = book;
    this.referencePrice = referencePrice;
    bids = new Depth(book, Side.BUY, marketBuyQuantity);
    offers = new Depth(book, Side.SELL, book.getMarketQuantity(Side.SELL));
  }

  /**
   * A limit buy bounds the value of its fills, but a market buy does not. So the largest market
   * buys are excluded for as long as their value at the price is too large.
   *
   * @param referencePrice on a tick, or {@link Prices#NONE}
   */
  static Outcome computeOutcome(OrderBook book, long referencePrice) {
    long buyQuantity = book.getMarketQuantity(Side.BUY);
    var outcome = new Outcome(computeIndication(book, referencePrice, buyQuantity), Long.MAX_VALUE);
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
        long price =
            new AuctionPricer(book, referencePrice, buyQuantity - sumAbove(quantities, largest))
                .selectPrice();
        if (Limits.isValidNotional(price, largest)) {
          keptCount = count;
        } else {
          invalidCount = count;
        }
      }
      long maxQuantity = keptCount == 0 ? validQuantity : quantities[keptCount - 1];
      buyQuantity -= sumAbove(quantities, maxQuantity);
      outcome = new Outcome(computeIndication(book, referencePrice, buyQuantity), maxQuantity);
    }
    return outcome;
  }

  /**
   * One round of the rule of cluster version 5. The indication still counts the buys that its price
   * excludes.
   */
  static Outcome computeOutcomeOfVersion5(OrderBook book, long referencePrice) {
    long buyQuantity = book.getMarketQuantity(Side.BUY);
    AuctionIndication indication = computeIndication(book, referencePrice, buyQuantity);
    long price = indication.getPrice();
    return new Outcome(
        indication,
        Limits.isValidNotional(price, buyQuantity) ? Long.MAX_VALUE : Limits.MAX_NOTIONAL / price);
  }

  private static long sumAbove(long[] quantities, long maxQuantity) {
    return Arrays.stream(quantities).filter(quantity -> quantity > maxQuantity).sum();
  }

  private static AuctionIndication computeIndication(
      OrderBook book, long referencePrice, long marketBuyQuantity) {
    AuctionPricer pricer = new AuctionPricer(book, referencePrice, marketBuyQuantity);
    long price = pricer.selectPrice();
    if (price != Prices.NONE) {
      return AuctionIndication.createAtPrice(
          price, pricer.bids.sumQuantity(price), pricer.offers.sumQuantity(price));
    }
    long bid = book.getBestPrice(Side.BUY);
    long offer = book.getBestPrice(Side.SELL);
    return new AuctionIndication(
        bid,
        bid == Prices.NONE ? 0 : book.sumTradableQuantity(Side.SELL, bid),
        offer,
        offer == Prices.NONE ? 0 : book.sumTradableQuantity(Side.BUY, offer));
  }

  private long selectPrice() {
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

  /** Visits the limit prices of both sides in ascending order. */
  private void rateCandidates() {
    long buyQuantity = bids.sumQuantity(Limits.MIN_PRICE);
    long sellQuantity = offers.marketQuantity;
    int bidIndex = bids.prices.size() - 1;
    int offerIndex = 0;
    while (bidIndex >= 0 || offerIndex < offers.prices.size()) {
      long bid = bids.getPriceOrMax(bidIndex);
      long offer = offers.getPriceOrMax(offerIndex);
      if (offer <= bid) {
        sellQuantity += offers.quantities.getLong(offerIndex++);
      }
      rateCandidate(Math.min(bid, offer), buyQuantity, sellQuantity);
      if (bid <= offer) {
        buyQuantity -= bids.quantities.getLong(bidIndex--);
      }
    }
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
    final LongArrayList prices = new LongArrayList();
    final LongArrayList quantities = new LongArrayList();
    final long marketQuantity;
    private final Side side;

    Depth(OrderBook book, Side side, long marketQuantity) {
      this.side = side;
      this.marketQuantity = marketQuantity;
      boolean facesMarketOrder = book.getMarketQuantity(side.getOpposite()) > 0;
      book.visitLevels(
          side,
          Prices.NONE,
          (price, quantity) ->
              (facesMarketOrder || book.canTrade(side, price))
                  && prices.addLong(price)
                  && quantities.addLong(quantity));
    }

    long getPriceOrMax(int index) {
      return index >= 0 && index < prices.size() ? prices.getLong(index) : Long.MAX_VALUE;
    }

    /** Returns the quantity that could trade at {@code price}. The shard's limits bound the sum. */
    long sumQuantity(long price) {
      long sum = marketQuantity;
      for (int index = 0; index < prices.size(); index++) {
        long limitPrice = prices.getLong(index);
        if (side == Side.BUY ? limitPrice >= price : limitPrice <= price) {
          sum += quantities.getLong(index);
        }
      }
      return sum;
    }
  }
}
