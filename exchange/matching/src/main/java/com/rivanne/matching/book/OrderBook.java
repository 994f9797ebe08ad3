package com.rivanne.matching.book;

import static com.rivanne.matching.book.OrderStore.NONE;

import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * The resting orders of one instrument, in price-time priority. Not thread-safe.
 *
 * <p>Orders are handles into an {@link OrderStore}, which many books can share. The caller
 * validates prices and quantities. No operation allocates, except to grow a table. Sides are
 * unpredictable, so they enter only arithmetic, by their codes.
 */
public final class OrderBook extends PriceLevels {
  // An order that has emptied this many levels is taken to be a sweep.
  private static final int FIRST_PRELOADED_LEVEL = 2;

  private final OrderStore orders;

  // Both are replicated, so that market data has the same sequences under every leader.
  private long fillCount;
  private long levelChangeCount;
  private long lastPrice = Prices.NONE;
  // Null unless this replica leads and the instrument has a subscriber.
  private @Nullable BookObserver observer;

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
   * @return the quantity that was not filled
   */
  public long matchOrder(
      OrderRequest incoming, long limitPrice, long quantity, FillListener listener) {
    int restingSide = incoming.getSideCode() ^ 1;
    long minRank = toRank(restingSide, limitPrice);
    long remainingQuantity = quantity;
    for (int levelCount = 0;
        remainingQuantity > 0 && getBestRank(restingSide) >= minRank;
        levelCount++) {
      if (levelCount % SweepPreloader.MAX_LEVELS == FIRST_PRELOADED_LEVEL) {
        orders.getSweepPreloader().preloadOrders(this, restingSide, minRank, remainingQuantity);
      }
      remainingQuantity -= fillBestLevel(incoming, restingSide, remainingQuantity, listener);
    }
    return remainingQuantity;
  }

  /** Returns the order of {@code side} with the highest priority, or {@link OrderStore#NONE}. */
  public int findBestOrder(Side side) {
    return getHead(getQueue(getBestLevel(side.getCode())));
  }

  /** Returns the order that follows {@code order} in priority, or {@link OrderStore#NONE}. */
  public int findNextOrder(int order) {
    int next = orders.getNext(order);
    long rank = orders.getRank(order);
    return next != NONE ? next : getHead(findQueueBelow(getSideCode(rank), rank));
  }

  /** Queues an order, which must not cross the book, last at its price. Returns its handle. */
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

  /** Lowers an order's quantity by less than its remaining quantity. It keeps its priority. */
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
    int level = subtractQuantity(side, rank, orders.getRemainingQuantity(order));
    publishLevel(level, rank);
    orders.setNext(previous, next);
    orders.setPrevious(next, previous);
    long queue = getQueue(level);
    int head = selectIfNone(previous, next, getHead(queue));
    shortenQueue(side, level, toQueue(head, selectIfNone(next, previous, getTail(queue))));
    orders.deleteOrder(order);
  }

  /** Replaces each end of the queue at the existing {@code rank} by its entry in the array. */
  void remapQueue(long rank, int[] newHandles) {
    int side = getSideCode(rank);
    int level = subtractQuantity(side, rank, 0);
    long queue = getQueue(level);
    setQueue(side, level, toQueue(newHandles[getHead(queue)], newHandles[getTail(queue)]));
  }

  /**
   * Reads the fields and both sides' headers into the CPU cache, and returns an arbitrary value.
   */
  long preloadBook() {
    return preloadHeaders() + lastPrice;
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

  /** As {@link #guessQueueEnd(OrderRequest)}, for the level of an order that may be free. */
  int guessQueueEnd(int order) {
    long rank = orders.getRank(order);
    return 2 * guessLevel(getSideCode(rank), rank);
  }

  /** Returns the head or tail of a level's queue, or {@link OrderStore#NONE}. */
  int getQueueEnd(int queueEnd) {
    return (int) (getQueue(queueEnd >> 1) >> (Integer.SIZE * (queueEnd & 1)));
  }

  /** Returns the quantity that was filled. */
  private long fillBestLevel(
      OrderRequest incoming, int side, long maxQuantity, FillListener listener) {
    long rank = getBestRank(side);
    long price = Math.abs(rank);
    int level = getBestLevel(side);
    long queue = getQueue(level);
    long quantity = takeQuantity(level, maxQuantity);
    long unfilledQuantity = quantity;
    int order = getHead(queue);
    do {
      int next = orders.getNext(order);
      long orderQuantity = orders.getRemainingQuantity(order);
      long fillQuantity = Math.min(unfilledQuantity, orderQuantity);
      unfilledQuantity -= fillQuantity;
      orders.setRemainingQuantity(order, orderQuantity - fillQuantity);
      fillCount++;
      if (observer != null) {
        observer.onTrade(fillCount, incoming.getSide(), price, fillQuantity);
      }
      listener.onFill(incoming, order, fillCount, price, fillQuantity);
      if (fillQuantity < orderQuantity) {
        break;
      }
      orders.deleteOrder(order);
      order = next;
    } while (unfilledQuantity > 0);
    lastPrice = price;
    orders.setPrevious(order, NONE);
    publishLevel(level, rank);
    shortenQueue(side, level, toQueue(order, selectIfNone(order, NONE, getTail(queue))));
    return quantity;
  }

  private void publishLevel(int level, long rank) {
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
