package com.rivanne.matching.book;

import static com.rivanne.matching.book.OrderStore.NONE;

import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Side;

/**
 * The resting orders of one instrument, in price-time priority. Not thread-safe.
 *
 * <p>Orders are handles into an {@link OrderStore}, which many books can share. The caller
 * validates prices and quantities. No operation allocates, except to grow a table.
 */
public final class OrderBook {
  private final OrderStore orders;
  private final LevelTree bids = new LevelTree();
  private final LevelTree asks = new LevelTree();

  public OrderBook(OrderStore orders) {
    this.orders = orders;
  }

  /** Returns the worst price at which {@code request} may trade. */
  public static long getLimitPrice(OrderRequest request) {
    if (request.getOrderType() == OrderType.LIMIT) {
      return request.getPrice();
    }
    return request.getSide() == Side.BUY ? Limits.MAX_PRICE : Limits.MIN_PRICE;
  }

  /** Returns whether an incoming order would get at least one fill. */
  public boolean canTrade(Side side, long limitPrice) {
    Side restingSide = side.getOpposite();
    return getLevels(restingSide).getBestRank() >= toRank(restingSide, limitPrice);
  }

  /** Returns whether an incoming order would be filled completely. */
  public boolean canFill(Side side, long limitPrice, long quantity) {
    Side restingSide = side.getOpposite();
    return getLevels(restingSide).sumQuantity(toRank(restingSide, limitPrice)) >= quantity;
  }

  /**
   * Trades an incoming order against the book, and deletes the resting orders that it exhausts.
   *
   * @return the quantity that was not filled
   */
  public long matchOrder(Side side, long limitPrice, long quantity, FillListener listener) {
    Side restingSide = side.getOpposite();
    LevelTree levels = getLevels(restingSide);
    long minRank = toRank(restingSide, limitPrice);
    long remainingQuantity = quantity;
    while (remainingQuantity > 0 && levels.getBestRank() >= minRank) {
      long levelQuantity = Math.min(remainingQuantity, levels.getBestQuantity());
      fillBestLevel(levels, levelQuantity, listener);
      remainingQuantity -= levelQuantity;
    }
    return remainingQuantity;
  }

  /** Queues an order, which must not cross the book, last at its price. Returns its handle. */
  public int addOrder(long orderId, OrderRequest terms, long remainingQuantity) {
    int order = orders.createOrder(orderId, terms, remainingQuantity);
    Side side = terms.getSide();
    LevelTree levels = getLevels(side);
    levels.addQuantity(toRank(side, terms.getPrice()), remainingQuantity);
    long queue = levels.getSelectedQueue();
    int tail = getTail(queue);
    orders.setPrevious(order, tail);
    orders.setNext(order, NONE);
    if (tail == NONE) {
      levels.setSelectedQueue(toQueue(order, order));
    } else {
      orders.setNext(tail, order);
      levels.setSelectedQueue(toQueue(getHead(queue), order));
    }
    return order;
  }

  /** Lowers an order's quantity by less than its remaining quantity. It keeps its priority. */
  public void reduceOrder(int order, long reduction) {
    Side side = orders.getSide(order);
    getLevels(side).subtractQuantity(toRank(side, orders.getPrice(order)), reduction);
    orders.reduceQuantity(order, reduction);
  }

  /** Removes an order from the book and deletes it from the store. */
  public void cancelOrder(int order) {
    Side side = orders.getSide(order);
    LevelTree levels = getLevels(side);
    long rank = toRank(side, orders.getPrice(order));
    levels.subtractQuantity(rank, orders.getRemainingQuantity(order));
    removeFromSelectedLevel(levels, rank, order);
  }

  long preloadBestLevels() {
    return bids.preloadBestLevels() + asks.preloadBestLevels();
  }

  /** Returns the resting order of {@code side} that trades next, or NONE. */
  int findBestOrder(Side side) {
    LevelTree levels = getLevels(side);
    return getHead(levels.findQueue(levels.getBestRank()));
  }

  /** Returns the newest resting order of {@code side} at {@code price}, or NONE. */
  int findLastOrder(Side side, long price) {
    return getTail(getLevels(side).findQueue(toRank(side, price)));
  }

  private void fillBestLevel(LevelTree levels, long quantity, FillListener listener) {
    long rank = levels.getBestRank();
    levels.subtractQuantity(rank, quantity);
    long unfilledQuantity = quantity;
    while (unfilledQuantity > 0) {
      int order = getHead(levels.getSelectedQueue());
      long orderQuantity = orders.getRemainingQuantity(order);
      long fillQuantity = Math.min(unfilledQuantity, orderQuantity);
      unfilledQuantity -= fillQuantity;
      orders.setRemainingQuantity(order, orderQuantity - fillQuantity);
      listener.onFill(order, Math.abs(rank), fillQuantity);
      if (fillQuantity == orderQuantity) {
        removeFromSelectedLevel(levels, rank, order);
      }
    }
  }

  private void removeFromSelectedLevel(LevelTree levels, long rank, int order) {
    int previous = orders.getPrevious(order);
    int next = orders.getNext(order);
    if (previous == NONE && next == NONE) {
      levels.removeLevel(rank);
    } else if (previous == NONE) {
      orders.setPrevious(next, NONE);
      levels.setSelectedQueue(toQueue(next, getTail(levels.getSelectedQueue())));
    } else if (next == NONE) {
      orders.setNext(previous, NONE);
      levels.setSelectedQueue(toQueue(getHead(levels.getSelectedQueue()), previous));
    } else {
      orders.setNext(previous, next);
      orders.setPrevious(next, previous);
    }
    orders.deleteOrder(order);
  }

  private LevelTree getLevels(Side side) {
    return side == Side.BUY ? bids : asks;
  }

  /** Negates ask prices, so that on both sides a higher rank is better. */
  private static long toRank(Side side, long price) {
    return side == Side.BUY ? price : -price;
  }

  /** Packs the ends of a queue. {@link LevelTree#EMPTY_QUEUE} unpacks to NONE for both. */
  private static long toQueue(int head, int tail) {
    return ((long) head << Integer.SIZE) | tail;
  }

  private static int getHead(long queue) {
    return (int) (queue >> Integer.SIZE);
  }

  private static int getTail(long queue) {
    return (int) queue;
  }
}
