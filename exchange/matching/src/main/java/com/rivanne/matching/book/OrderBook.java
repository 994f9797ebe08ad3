package com.rivanne.matching.book;

import static com.rivanne.matching.book.OrderStore.NONE;

import com.rivanne.cluster.control.PriceBand;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The resting orders of one instrument, in price-time priority. Not thread-safe.
 *
 * <p>Orders are handles into an {@link OrderStore}, which many books can share. The caller
 * validates prices and quantities. No operation allocates, except to grow a table. Sides are
 * unpredictable, so they enter only arithmetic, by their codes.
 *
 * <p>While it collects orders for an auction, the book may be crossed and hold market orders, and
 * its levels are not public.
 */
public final class OrderBook extends PriceLevels {
  // An order that has emptied this many levels is taken to be a sweep.
  private static final int FIRST_PRELOADED_LEVEL = 2;

  // The absolute rank of a market order, which is in no level. A record has 48 bits for a rank.
  static final long MARKET_RANK = 1L << 46;

  private final OrderStore orders;

  // Both are replicated, so that market data has the same sequences under every leader.
  private long fillCount;
  private long levelChangeCount;
  private long lastPrice = Prices.NONE;
  // Null unless this replica leads and the instrument has a subscriber.
  private @Nullable BookObserver observer;
  private boolean collecting;
  // Copies of the instrument's rules, so that continuous trading reads no further object.
  private boolean restricted;
  // Zero without volatility ranges.
  private int dynamicBasisPoints;
  private long dynamicReferencePrice;
  private long staticLowerPrice;
  private long staticUpperPrice;
  // Not replicated.
  private int hiddenChangeCount;
  // Indexed by the code of the side.
  private final MarketOrderQueue[] marketOrders = {new MarketOrderQueue(), new MarketOrderQueue()};

  /** The price of every resting order must be a multiple of {@code tickSize}. */
  public OrderBook(OrderStore orders, long tickSize) {
    super(tickSize, orders.getLevelMemory());
    this.orders = orders;
  }

  @Override
  LevelMemory getLevelMemory() {
    return orders.getLevelMemory();
  }

  public long getFillCount() {
    return fillCount;
  }

  public void setFillCount(long value) {
    fillCount = value;
  }

  /** Returns the price of the latest fill, or {@link Prices#NONE}. */
  public long getLastPrice() {
    return lastPrice;
  }

  public void setLastPrice(long value) {
    lastPrice = value;
  }

  public long getLevelChangeCount() {
    return levelChangeCount;
  }

  public void setLevelChangeCount(long value) {
    levelChangeCount = value;
  }

  public @Nullable BookObserver getObserver() {
    return observer;
  }

  public void setObserver(@Nullable BookObserver value) {
    observer = value;
  }

  /** Returns whether the instrument is in any phase but continuous trading. */
  public boolean isRestricted() {
    return restricted;
  }

  public void setRestricted(boolean value) {
    restricted = value;
  }

  /** Returns whether the instrument has volatility ranges. */
  public boolean hasRanges() {
    return dynamicBasisPoints != 0;
  }

  /**
   * Sets the volatility ranges, or lifts them if {@code basisPoints} is 0. Each later fill moves
   * {@code referencePrice}, which may be {@link Prices#NONE}.
   */
  public void setRanges(int basisPoints, long referencePrice, long lowerPrice, long upperPrice) {
    dynamicBasisPoints = basisPoints;
    dynamicReferencePrice = referencePrice;
    staticLowerPrice = Math.max(Limits.MIN_PRICE, lowerPrice);
    staticUpperPrice = upperPrice;
  }

  /**
   * Returns the worst price, not beyond {@code limitPrice}, to which an incoming order may trade
   * without a fill outside a volatility range.
   */
  public long restrictLimitPrice(int incomingSide, long limitPrice) {
    long distance =
        dynamicReferencePrice == Prices.NONE
            ? Limits.MAX_PRICE
            : PriceBand.computeDistance(dynamicReferencePrice, dynamicBasisPoints);
    long lowerPrice = Math.max(staticLowerPrice, dynamicReferencePrice - distance);
    long upperPrice = Math.min(staticUpperPrice, dynamicReferencePrice + distance);
    int side = incomingSide ^ 1;
    // Offers have negated ranks, so their bounds are swapped.
    long swapBits = (lowerPrice ^ upperPrice) & -side;
    if (getBestRank(side) > toRank(side, upperPrice ^ swapBits)) {
      return getUnreachablePrice(Side.fromCode(incomingSide));
    }
    return toRank(side, Math.max(toRank(side, limitPrice), toRank(side, lowerPrice ^ swapBits)));
  }

  public boolean isCollecting() {
    return collecting;
  }

  /** Sets the mode of a restored book, and publishes nothing. */
  public void restoreCollecting(boolean value) {
    collecting = value;
  }

  /** Publishes the removal of every level, and no further change until the collection ends. */
  public void startCollecting() {
    publishAllLevels(false);
    collecting = true;
  }

  /** Publishes every level again. The book must have no market order, and must not be crossed. */
  public void stopCollecting() {
    if (getMarketQuantity(Side.BUY) + getMarketQuantity(Side.SELL) > 0
        || getBestRank(0) + getBestRank(1) >= 0) {
      throw new IllegalStateException("the book is crossed or has a market order");
    }
    collecting = false;
    publishAllLevels(true);
  }

  /** Returns a number that differs after each change during a collection. It is not replicated. */
  public int getHiddenChangeCount() {
    return hiddenChangeCount;
  }

  /** Returns the remaining quantity of the market orders of {@code side}. */
  public long getMarketQuantity(Side side) {
    return marketOrders[side.getCode()].getQuantity();
  }

  /** Returns the market orders' remaining quantities above {@code lower}, through {@code upper}. */
  public long[] listMarketQuantities(Side side, long lower, long upper) {
    return IntStream.iterate(
            marketOrders[side.getCode()].getHead(), order -> order != NONE, orders::getNext)
        .mapToLong(orders::getRemainingQuantity)
        .filter(quantity -> quantity > lower && quantity <= upper)
        .toArray();
  }

  /** Returns the best limit price of {@code side}, or {@link Prices#NONE}. */
  public long getBestPrice(Side side) {
    long rank = getBestRank(side.getCode());
    return rank == LevelTree.NO_RANK ? Prices.NONE : Math.abs(rank);
  }

  /**
   * Visits the levels that are worse than {@code afterPrice}, or all if it is {@link Prices#NONE}.
   * Returns false if {@code visitor} stopped.
   */
  public boolean visitLevels(Side side, long afterPrice, LevelVisitor visitor) {
    long maxRank =
        afterPrice == Prices.NONE ? Long.MAX_VALUE : toRank(side.getCode(), afterPrice) - 1;
    return visitLevelsFrom(side.getCode(), maxRank, visitor);
  }

  /** Returns the worst price at which {@code request} may trade. */
  public static long getLimitPrice(OrderRequest request) {
    long marketPrice =
        Limits.MAX_PRICE - request.getSideCode() * (Limits.MAX_PRICE - Limits.MIN_PRICE);
    long limitMask = request.getOrderTypeCode() - 1L;
    return (request.getPrice() & limitMask) | (marketPrice & ~limitMask);
  }

  /** Returns a limit price at which an incoming order of {@code side} cannot trade. */
  public static long getUnreachablePrice(Side side) {
    return side == Side.BUY ? Limits.MIN_PRICE - 1 : Limits.MAX_PRICE + 1;
  }

  /** Returns whether an incoming order would get at least one fill. */
  public boolean canTrade(Side side, long limitPrice) {
    int restingSide = side.getCode() ^ 1;
    return getBestRank(restingSide) >= toRank(restingSide, limitPrice);
  }

  /** Returns whether an incoming order would be filled completely. */
  public boolean canFill(Side side, long limitPrice, long quantity) {
    int restingSide = side.getCode() ^ 1;
    return sumQuantity(restingSide, toRank(restingSide, limitPrice), quantity) >= quantity;
  }

  /** Returns the largest quantity that an incoming order could trade. */
  public long sumTradableQuantity(Side side, long limitPrice) {
    int restingSide = side.getCode() ^ 1;
    return sumQuantity(restingSide, toRank(restingSide, limitPrice), Long.MAX_VALUE);
  }

  /**
   * Trades up to {@code quantity} of {@code incoming} against the book, and deletes the resting
   * orders that it exhausts.
   *
   * @param maxFillCount after this many fills, the book must not change until a call with the
   *     remaining quantity, which also publishes a partly traded level
   * @return the quantity that was not filled
   */
  public long matchOrder(
      OrderRequest incoming,
      long limitPrice,
      long quantity,
      long maxFillCount,
      FillListener listener) {
    long endFillCount = fillCount + maxFillCount;
    int restingSide = incoming.getSideCode() ^ 1;
    long minRank = toRank(restingSide, limitPrice);
    long remainingQuantity = quantity;
    for (int levelCount = 0;
        remainingQuantity > 0 && getBestRank(restingSide) >= minRank && fillCount != endFillCount;
        levelCount++) {
      if (levelCount % SweepPreloader.MAX_LEVELS == FIRST_PRELOADED_LEVEL) {
        orders.getSweepPreloader().preloadOrders(this, restingSide, minRank, remainingQuantity);
      }
      remainingQuantity -=
          fillBestLevel(incoming, restingSide, remainingQuantity, endFillCount, listener);
    }
    return remainingQuantity;
  }

  /** Returns the order of {@code side} with the highest priority, or {@link OrderStore#NONE}. */
  public int findBestOrder(Side side) {
    int marketOrder = marketOrders[side.getCode()].getHead();
    return marketOrder != NONE ? marketOrder : findBestLimitOrder(side.getCode());
  }

  /**
   * Trades the first orders of both sides with each other at {@code price}, for the smaller of
   * their remainders, and deletes those that it exhausts. Both sides must have an order.
   *
   * @return the quantity that was filled
   */
  public long matchBestOrders(long price, AuctionFillListener listener) {
    int buyOrder = findBestOrder(Side.BUY);
    int sellOrder = findBestOrder(Side.SELL);
    long quantity =
        Math.min(orders.getRemainingQuantity(buyOrder), orders.getRemainingQuantity(sellOrder));
    fillRestingOrder(buyOrder, quantity);
    fillRestingOrder(sellOrder, quantity);
    fillCount++;
    lastPrice = price;
    dynamicReferencePrice = price;
    if (observer != null) {
      observer.onTrade(fillCount, null, price, quantity);
    }
    listener.onAuctionFill(buyOrder, sellOrder, fillCount, price, quantity);
    removeIfFilled(buyOrder);
    removeIfFilled(sellOrder);
    return quantity;
  }

  /** Returns the order that follows {@code order} in priority, or {@link OrderStore#NONE}. */
  public int findNextOrder(int order) {
    int next = orders.getNext(order);
    long rank = orders.getRank(order);
    if (next != NONE) {
      return next;
    }
    return isMarketRank(rank)
        ? findBestLimitOrder(getSideCode(rank))
        : getHead(findQueueBelow(getSideCode(rank), rank));
  }

  /**
   * Queues an order of any type and time in force in a book that is collecting or being restored.
   * Returns its handle.
   */
  public int addAuctionOrder(long orderId, OrderRequest terms, long remainingQuantity) {
    int order =
        terms.getOrderType() == OrderType.MARKET
            ? addMarketOrder(orderId, terms, remainingQuantity)
            : addOrder(orderId, terms, remainingQuantity);
    orders.setTimeInForce(order, terms.getTimeInForce());
    return order;
  }

  /**
   * Queues a limit order for the day last at its price, and returns its handle. It must not cross
   * the book, unless that is collecting.
   */
  public int addOrder(long orderId, OrderRequest terms, long remainingQuantity) {
    int side = terms.getSideCode();
    long rank = toRank(side, terms.getPrice());
    int level = addQuantity(side, rank, remainingQuantity);
    publishLevel(level, rank);
    long queue = getQueue(level);
    int tail = getTail(queue);
    int order = orders.createOrder(orderId, terms, rank, remainingQuantity, tail);
    orders.setNext(tail, order);
    setQueue(side, level, toQueue(selectIfNone(tail, order, getHead(queue)), order));
    return order;
  }

  /** Lowers a limit order's quantity by less than its remaining quantity. It keeps its priority. */
  public void reduceOrder(int order, long reduction) {
    long rank = orders.getRank(order);
    publishLevel(subtractQuantity(getSideCode(rank), rank, reduction), rank);
    orders.reduceQuantity(order, reduction);
  }

  /** Removes an order from the book and deletes it from the store. */
  public void cancelOrder(int order) {
    long rank = orders.getRank(order);
    int previous = orders.getPrevious(order);
    int next = orders.getNext(order);
    int side = getSideCode(rank);
    long quantity = orders.takeQuantity(order, Long.MAX_VALUE);
    orders.setNext(previous, next);
    orders.setPrevious(next, previous);
    if (isMarketRank(rank)) {
      marketOrders[side].removeOrder(previous, next, quantity);
      hiddenChangeCount++;
    } else {
      int level = subtractQuantity(side, rank, quantity);
      publishLevel(level, rank);
      long queue = getQueue(level);
      int head = selectIfNone(previous, next, getHead(queue));
      shortenQueue(side, level, toQueue(head, selectIfNone(next, previous, getTail(queue))));
    }
    orders.deleteOrder(order);
  }

  /** Replaces each end of the queue at the existing {@code rank} by its entry in the array. */
  void remapQueue(long rank, int[] newHandles) {
    int side = getSideCode(rank);
    if (isMarketRank(rank)) {
      marketOrders[side].remapHandles(newHandles);
      return;
    }
    int level = subtractQuantity(side, rank, 0);
    long queue = getQueue(level);
    setQueue(side, level, toQueue(newHandles[getHead(queue)], newHandles[getTail(queue)]));
  }

  /**
   * Reads the fields and both sides' headers into the CPU cache, and returns an arbitrary value.
   */
  long preloadBook() {
    return preloadHeaders() + lastPrice + staticUpperPrice;
  }

  /**
   * Guesses where {@code request}, which need not be valid, will trade first or rest. Returns an
   * argument for {@link #getQueueEnd}: twice the level, plus 1 for its head.
   */
  int guessQueueEnd(OrderRequest request) {
    int side = request.getSideCode();
    long rank = toRank(side, getLimitPrice(request));
    int restsMask = (int) ((getBestRank(side ^ 1) + rank) >> 63);
    return (2 * guessLevel(side, rank) & restsMask)
        | ((2 * getBestLevel(side ^ 1) + 1) & ~restsMask);
  }

  /** Reads the level of an order, which may be free, into the CPU cache. */
  long preloadLevel(int order) {
    long rank = orders.getRank(order);
    int level = guessLevel(getSideCode(rank), rank);
    return getQueue(level) + preloadBitmap(level);
  }

  /** Returns the head or tail of a level's queue, or {@link OrderStore#NONE}. */
  int getQueueEnd(int queueEnd) {
    return (int) (getQueue(queueEnd >> 1) >> (Integer.SIZE * (queueEnd & 1)));
  }

  /** Returns the quantity that was filled. */
  private long fillBestLevel(
      OrderRequest incoming, int side, long maxQuantity, long endFillCount, FillListener listener) {
    long rank = getBestRank(side);
    long price = Math.abs(rank);
    int level = getBestLevel(side);
    long queue = getQueue(level);
    long quantity = Math.min(getQuantity(level), maxQuantity);
    long unfilledQuantity = quantity;
    int order = getHead(queue);
    lastPrice = price;
    dynamicReferencePrice = price;
    do {
      long orderQuantity = orders.takeQuantity(order, unfilledQuantity);
      long fillQuantity = Math.min(unfilledQuantity, orderQuantity);
      unfilledQuantity -= fillQuantity;
      fillCount++;
      if (observer != null) {
        observer.onTrade(fillCount, incoming.getSide(), price, fillQuantity);
      }
      listener.onFill(incoming, order, fillCount, price, fillQuantity);
      if (fillQuantity < orderQuantity) {
        break;
      }
      orders.deleteOrder(order);
      order = orders.getNext(order);
    } while (unfilledQuantity > 0 && fillCount != endFillCount);
    long filledQuantity = takeQuantity(level, quantity - unfilledQuantity);
    if (unfilledQuantity == 0) {
      publishLevel(level, rank);
    }
    if (order == NONE) {
      removeBestLevel(side, level);
    } else {
      orders.setPrevious(order, NONE);
      setQueue(side, level, toQueue(order, getTail(queue)));
    }
    return filledQuantity;
  }

  private int findBestLimitOrder(int side) {
    return getHead(getQueue(getBestLevel(side)));
  }

  private int addMarketOrder(long orderId, OrderRequest terms, long remainingQuantity) {
    MarketOrderQueue queue = marketOrders[terms.getSideCode()];
    long rank = toRank(terms.getSideCode(), MARKET_RANK);
    int order = orders.createOrder(orderId, terms, rank, remainingQuantity, queue.getTail());
    orders.setNext(queue.getTail(), order);
    queue.appendOrder(order, remainingQuantity);
    hiddenChangeCount++;
    return order;
  }

  /** An exhausted order stays in its queue until {@link #removeIfFilled}. */
  private void fillRestingOrder(int order, long quantity) {
    long rank = orders.getRank(order);
    if (isMarketRank(rank)) {
      marketOrders[getSideCode(rank)].subtractQuantity(quantity);
    } else {
      subtractQuantity(getSideCode(rank), rank, quantity);
    }
    orders.takeQuantity(order, quantity);
  }

  private void removeIfFilled(int order) {
    if (orders.getRemainingQuantity(order) == 0) {
      cancelOrder(order);
    }
  }

  private void publishAllLevels(boolean visible) {
    for (Side side : Side.values()) {
      visitLevels(
          side,
          Prices.NONE,
          (price, quantity) -> {
            levelChangeCount++;
            if (observer != null) {
              observer.onLevelChange(levelChangeCount, side, price, visible ? quantity : 0);
            }
            return true;
          });
    }
  }

  private static boolean isMarketRank(long rank) {
    return Math.abs(rank) == MARKET_RANK;
  }

  private void publishLevel(int level, long rank) {
    if (collecting) {
      hiddenChangeCount++;
      return;
    }
    levelChangeCount++;
    if (observer != null) {
      Side side = Side.fromCode(getSideCode(rank));
      observer.onLevelChange(levelChangeCount, side, Math.abs(rank), getQuantity(level));
    }
  }

  /** Negates ask prices, so that on both sides a higher rank is better. */
  private static long toRank(int side, long price) {
    return (price ^ -side) + side;
  }

  static int getSideCode(long rank) {
    return (int) (rank >>> 63);
  }

  /** Returns {@code order == NONE ? ifNone : otherwise} without a branch. */
  private static int selectIfNone(int order, int ifNone, int otherwise) {
    int noneMask = (order - 1) >> 31;
    return (ifNone & noneMask) | (otherwise & ~noneMask);
  }

  /** Packs the ends of a queue. {@link LevelTree#EMPTY_QUEUE} unpacks to NONE for both. */
  private static long toQueue(int head, int tail) {
    return ((long) head << Integer.SIZE) | tail;
  }

  static int getHead(long queue) {
    return (int) (queue >> Integer.SIZE);
  }

  private static int getTail(long queue) {
    return (int) queue;
  }
}
