package com.rivanne.verification.check;

import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prices an auction for the checkers of the simulation and the fault tests, from
 * docs/firms/auctions.md and with no code of the shard.
 */
public final class ExpectedAuction {
  private final List<Interest> orders = new ArrayList<>();

  private record Interest(Side side, long price, long quantity) {}

  /** The inclusive prices among which the reference price decides. */
  public record PriceInterval(long lowerPrice, long upperPrice) {
    public long findNearestPrice(long referencePrice) {
      return Math.clamp(referencePrice, lowerPrice, upperPrice);
    }
  }

  /** {@code price} is in units of 0.0001, or {@link Prices#NONE} for a market order. */
  public void addOrder(Side side, long price, long openQuantity) {
    orders.add(new Interest(side, price, openQuantity));
  }

  /** Returns null if nothing can trade. */
  public @Nullable PriceInterval findPriceInterval() {
    List<Long> prices =
        orders.stream()
            .map(Interest::price)
            .filter(price -> price != Prices.NONE)
            .distinct()
            .sorted()
            .toList();
    if (prices.isEmpty()) {
      return computeVolume(Limits.MIN_PRICE) == 0
          ? null
          : new PriceInterval(Limits.MIN_PRICE, Limits.MAX_PRICE);
    }
    Comparator<Long> quality =
        Comparator.comparingLong(this::computeVolume)
            .thenComparingLong(price -> -Math.abs(computeSurplus(price)));
    long bestPrice = Collections.max(prices, quality);
    if (computeVolume(bestPrice) == 0) {
      return null;
    }
    List<Long> candidates =
        prices.stream().filter(price -> quality.compare(price, bestPrice) == 0).toList();
    return new PriceInterval(
        candidates.reversed().stream()
            .filter(price -> computeSurplus(price) > 0)
            .findFirst()
            .orElse(candidates.getFirst()),
        candidates.stream()
            .filter(price -> computeSurplus(price) < 0)
            .findFirst()
            .orElse(candidates.getLast()));
  }

  public long computeVolume(long price) {
    return Math.min(sumQuantity(Side.BUY, price), sumQuantity(Side.SELL, price));
  }

  /** Returns the quantity of {@code side} that accepts {@code price}. */
  public long sumQuantity(Side side, long price) {
    return orders.stream()
        .filter(order -> order.side() == side)
        .filter(
            order ->
                order.price() == Prices.NONE
                    || (side == Side.BUY ? order.price() >= price : order.price() <= price))
        .mapToLong(Interest::quantity)
        .sum();
  }

  private long computeSurplus(long price) {
    return sumQuantity(Side.BUY, price) - sumQuantity(Side.SELL, price);
  }
}
