package com.rivanne.matching.auction;

import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import org.agrona.collections.LongArrayList;

/** Applies the price rule of auctions to one book, in time linear in its crossed levels. */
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

  private AuctionPricer(OrderBook book, long referencePrice) {
    this.book = book;
    this.referencePrice = referencePrice;
    bids = new Depth(book, Side.BUY);
    offers = new Depth(book, Side.SELL);
  }

  /** {@code referencePrice} is on a tick, or {@link Prices#NONE}. */
  static AuctionIndication computeIndication(OrderBook book, long referencePrice) {
    AuctionPricer pricer = new AuctionPricer(book, referencePrice);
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

    Depth(OrderBook book, Side side) {
      this.side = side;
      marketQuantity = book.getMarketQuantity(side);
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
