package com.rivanne.matching.auction;

import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.AuctionIndication;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends auctions, and removes the orders that a takeover leaves without their auction. All queued
 * work is one atomic change, done in steps of bounded work. Between two steps the shard's entry is
 * suspended, and the loop serves its other shards. Owned by the shard's event loop.
 */
final class Uncrosser {
  // A unit of work is one visit of an order. A step takes about 0.2 ms, and every replica of a
  // loop may take one in the same iteration.
  private static final int WORK_PER_STEP = 2_048;
  private static final int WORK_PER_CANCELLATION = 4;
  private static final int WORK_PER_FILL = 8;
  private static final int WORK_PER_PRICE = 256;
  // Each step first skips the levels of the book's window, of which there are at most this many.
  private static final int LEVELS_PER_STEP = 16_384;

  private final OrderStore orders;
  private final ShardHistory history;
  private final AuctionClock clock;
  private final AuctionEffects effects;
  // Each does a bounded part of its work, and returns whether it is complete.
  private final Deque<BooleanSupplier> tasks = new ArrayDeque<>();
  private int remainingWork;
  private boolean hasVersion6Rules;

  Uncrosser(OrderStore orders, ShardHistory history, AuctionClock clock, AuctionEffects effects) {
    this.orders = orders;
    this.history = history;
    this.clock = clock;
    this.effects = effects;
  }

  void enableVersion6() {
    hasVersion6Rules = true;
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  /** Queues the end of the running auction, or its extension, and then {@code continuation}. */
  void addUncross(Market market, Runnable continuation) {
    tasks.addLast(new Uncross(market)::runStep);
    tasks.addLast(
        () -> {
          continuation.run();
          return true;
        });
  }

  /** Queues the cancellation of the orders whose time in force the running auction lacks. */
  void addTakeover(Market market) {
    IntPredicate filter = order -> !market.allowsTimeInForce(orders.getTimeInForce(order));
    tasks.addLast(new Scan(market, market.mayHaveAuctionOnlyOrders(), filter)::runStep);
  }

  /**
   * Returns false if the caller must suspend its entry, and call again when it is offered again.
   */
  boolean runTasks() {
    if (tasks.isEmpty()) {
      return true;
    }
    orders.setHandlesPinned(true);
    if (history.suspendIfBacklogged()) {
      return false;
    }
    remainingWork = WORK_PER_STEP;
    while (!tasks.isEmpty()) {
      if (remainingWork <= 0) {
        history.yieldApply();
        return false;
      }
      if (tasks.getFirst().getAsBoolean()) {
        tasks.removeFirst();
      }
    }
    orders.setHandlesPinned(false);
    return true;
  }

  /** The end of one auction: its price, its fills, and the cancellation of what may not rest. */
  private final class Uncross {
    private final Market market;
    private final OrderBook book;
    private @Nullable AuctionPricer pricer;
    private @Nullable AuctionIndication result;
    private @Nullable Scan valueScan;
    private long remainingVolume;
    private final Scan remainderScan;

    Uncross(Market market) {
      this.market = market;
      book = market.getBook();
      remainderScan = new Scan(market, market.mayHaveAuctionOnlyOrders(), orders::isAuctionOnly);
    }

    boolean runStep() {
      if (result == null) {
        if (pricer == null) {
          pricer = market.createPricer();
        }
        if (!pricer.readLevels(LEVELS_PER_STEP)) {
          remainingWork = 0;
          return false;
        }
        remainingWork -= WORK_PER_PRICE;
        AuctionPricer.Outcome outcome =
            hasVersion6Rules ? pricer.computeOutcome() : pricer.computeOutcomeOfVersion5();
        pricer = null;
        result = outcome.indication();
        remainingVolume = result.getVolume();
        valueScan = createValueScan(outcome.maxMarketBuyQuantity());
        return extendAuction(result.getPrice());
      }
      if (valueScan != null) {
        if (valueScan.runStep()) {
          result = valueScan.hasCancelled && !hasVersion6Rules ? null : result;
          valueScan = null;
        }
        return false;
      }
      matchOrders(result.getPrice());
      if (remainingVolume > 0 || !remainderScan.runStep()) {
        return false;
      }
      finishAuction(result.getPrice());
      return true;
    }

    /** Is compiled by itself, so that a rare branch of {@link #runStep} does not discard it. */
    private void matchOrders(long price) {
      for (; remainingVolume > 0 && remainingWork > 0; remainingWork -= WORK_PER_FILL) {
        remainingVolume -= book.matchBestOrders(price, effects);
      }
    }

    private @Nullable Scan createValueScan(long maxMarketBuyQuantity) {
      return book.getMarketQuantity(Side.BUY) <= maxMarketBuyQuantity
          ? null
          : new Scan(
              market,
              /* includesLimitOrders= */ false,
              order ->
                  orders.getSide(order) == Side.BUY
                      && orders.getRemainingQuantity(order) > maxMarketBuyQuantity);
    }

    private boolean extendAuction(long price) {
      VolatilityRanges ranges = market.getRanges();
      long referencePrice = market.getPrices().getReferencePrice();
      if (!market.isExtensible()
          || ranges == null
          || price == Prices.NONE
          || referencePrice == Prices.NONE
          || Math.abs(price - referencePrice)
              <= PriceBand.computeDistance(referencePrice, 2 * ranges.dynamicBasisPoints())) {
        return false;
      }
      market.setEnd(
          clock.drawEndTime(
              market.getInstrumentId(), ranges.durationEpochs(), ranges.randomEpochs()),
          /* mayExtend= */ false);
      return true;
    }

    private void finishAuction(long price) {
      if (price != Prices.NONE) {
        market
            .getPrices()
            .applyAuctionPrice(Objects.requireNonNull(market.getAuctionType()), price);
        effects.centerBand(market.getInstrumentId(), price);
      }
      market.finishAuction();
      effects.publishState(market.getInstrumentId());
    }
  }

  /** Cancels the orders that a filter accepts: the buys and then the sells, each by priority. */
  private final class Scan {
    private final OrderBook book;
    private final boolean includesLimitOrders;
    private final IntPredicate filter;
    private int startedSideCount;
    private int nextOrder = OrderStore.NONE;
    private boolean hasCancelled;

    Scan(Market market, boolean includesLimitOrders, IntPredicate filter) {
      book = market.getBook();
      this.includesLimitOrders = includesLimitOrders;
      this.filter = filter;
    }

    boolean runStep() {
      for (; remainingWork > 0; remainingWork--) {
        int order = nextOrder;
        if (order != OrderStore.NONE
            && (includesLimitOrders || orders.getPrice(order) == Prices.NONE)) {
          nextOrder = book.findNextOrder(order);
          if (filter.test(order)) {
            effects.cancelOrder(order);
            hasCancelled = true;
            remainingWork -= WORK_PER_CANCELLATION;
          }
        } else if (startedSideCount == Side.values().length) {
          return true;
        } else {
          nextOrder = book.findBestOrder(Side.fromCode(startedSideCount++));
        }
      }
      return false;
    }
  }
}
