package com.rivanne.matching;

import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.List;

/** The price rule of docs/firms/auctions.md, step by step over a plain list of orders. */
final class NaiveAuction {
  private NaiveAuction() {}

  /** A market order has the price {@link Prices#NONE}. */
  record Interest(Side side, long price, long quantity) {
    boolean acceptsPrice(long tradePrice) {
      return price == Prices.NONE || (side == Side.BUY ? price >= tradePrice : price <= tradePrice);
    }
  }

  /** Removes the largest market buys for as long as their value at the price is too large. */
  static List<Interest> selectParticipants(
      List<Interest> orders, long referencePrice, long tickSize) {
    long quantity =
        orders.stream()
            .filter(order -> order.side() == Side.BUY && order.price() == Prices.NONE)
            .mapToLong(Interest::quantity)
            .max()
            .orElse(0);
    if (Limits.isValidNotional(findPrice(orders, referencePrice, tickSize), quantity)) {
      return orders;
    }
    var largest = new Interest(Side.BUY, Prices.NONE, quantity);
    return selectParticipants(
        orders.stream().filter(order -> !order.equals(largest)).toList(), referencePrice, tickSize);
  }

  /** Returns {@link Prices#NONE} if nothing trades. */
  static long findPrice(List<Interest> orders, long referencePrice, long tickSize) {
    List<Long> prices =
        orders.stream()
            .map(Interest::price)
            .filter(price -> price != Prices.NONE)
            .distinct()
            .sorted()
            .toList();
    if (prices.isEmpty()) {
      return computeVolume(orders, 1) > 0 ? referencePrice : Prices.NONE;
    }
    long volume =
        prices.stream().mapToLong(price -> computeVolume(orders, price)).max().orElseThrow();
    if (volume == 0) {
      return Prices.NONE;
    }
    prices = prices.stream().filter(price -> computeVolume(orders, price) == volume).toList();
    long surplus =
        prices.stream()
            .mapToLong(price -> Math.abs(computeSurplus(orders, price)))
            .min()
            .orElseThrow();
    prices =
        prices.stream()
            .filter(price -> Math.abs(computeSurplus(orders, price)) == surplus)
            .toList();
    List<Long> positive =
        prices.stream().filter(price -> computeSurplus(orders, price) > 0).toList();
    List<Long> negative =
        prices.stream().filter(price -> computeSurplus(orders, price) < 0).toList();
    if (positive.equals(prices)) {
      return prices.getLast();
    }
    if (negative.equals(prices)) {
      return prices.getFirst();
    }
    long lowerPrice = surplus == 0 ? prices.getFirst() : positive.getLast();
    long upperPrice = surplus == 0 ? prices.getLast() : negative.getFirst();
    if (referencePrice != Prices.NONE) {
      return Math.min(Math.max(referencePrice, lowerPrice), upperPrice);
    }
    long price = lowerPrice;
    while (2 * price < lowerPrice + upperPrice) {
      price += tickSize;
    }
    return price;
  }

  static long sumQuantity(List<Interest> orders, Side side, long price) {
    return orders.stream()
        .filter(order -> order.side() == side && order.acceptsPrice(price))
        .mapToLong(Interest::quantity)
        .sum();
  }

  static long computeVolume(List<Interest> orders, long price) {
    return Math.min(sumQuantity(orders, Side.BUY, price), sumQuantity(orders, Side.SELL, price));
  }

  private static long computeSurplus(List<Interest> orders, long price) {
    return sumQuantity(orders, Side.BUY, price) - sumQuantity(orders, Side.SELL, price);
  }
}
