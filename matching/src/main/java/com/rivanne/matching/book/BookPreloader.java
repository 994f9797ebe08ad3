package com.rivanne.matching.book;

import static com.rivanne.matching.book.OrderStore.NONE;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Side;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the levels and orders that a group of requests will probably use into the CPU cache, and
 * changes nothing. Not thread-safe.
 *
 * <p>One request is a chain of dependent cache misses, and Java has no prefetch instruction. So
 * each stage here is a short loop that follows one link of every chain, and whose misses overlap.
 * No stage may branch unpredictably on a value that it is the first to load.
 */
public final class BookPreloader {
  private final OrderStore orders;
  private final IntFunction<@Nullable OrderBook> booksByInstrument;

  // The keys that cancels and replaces name, and then the orders under those keys.
  private final int[] keyHashes;
  private final int[] namedOrders;
  private int namedCount;
  // The sides that new orders will trade with, and then the first orders of their best levels.
  private final LevelTree[] tradedSides;
  private final int[] headOrders;
  private int tradedCount;
  // The levels that the other new orders will join.
  private final LevelTree[] joinedSides;
  private final long[] joinedRanks;
  private int joinedCount;
  // Orders of which only a link will change. A replace has three: two neighbors and a new one.
  private final int[] linkedOrders;
  private int linkedCount;

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** {@code booksByInstrument} returns null for an unknown instrument ID. */
  public BookPreloader(
      OrderStore orders, IntFunction<@Nullable OrderBook> booksByInstrument, int maxRequestCount) {
    this.orders = orders;
    this.booksByInstrument = booksByInstrument;
    keyHashes = new int[maxRequestCount];
    namedOrders = new int[maxRequestCount];
    tradedSides = new LevelTree[maxRequestCount];
    joinedSides = new LevelTree[maxRequestCount];
    joinedRanks = new long[maxRequestCount];
    headOrders = new int[maxRequestCount];
    linkedOrders = new int[3 * maxRequestCount];
  }

  /** Preloads for the first {@code requestCount} requests, which need not be valid. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    if (orders.getOrderCount() == 0) {
      return;
    }
    preloadNamedOrders(requests, requestCount);
    long sum = preloadBooks(requests, requestCount);
    selectSides(requests, requestCount);
    sum += preloadSides(tradedSides, tradedCount) + preloadSides(joinedSides, joinedCount);
    selectQueueEnds();
    loadSink += sum + preloadOrders(headOrders, tradedCount) + preloadNeighbors();
  }

  /** Preloads only the orders that cancels and replaces name. */
  public void preloadNamedOrders(OrderRequest[] requests, int requestCount) {
    if (orders.getOrderCount() == 0) {
      return;
    }
    namedCount = 0;
    for (int index = 0; index < requestCount; index++) {
      if (requests[index].getAction() != Action.NEW) {
        keyHashes[namedCount++] = orders.hashOriginalKey(requests[index]);
      }
    }
    long sum = 0;
    for (int index = 0; index < namedCount; index++) {
      sum += orders.preloadKey(keyHashes[index]);
    }
    for (int index = 0; index < namedCount; index++) {
      namedOrders[index] = orders.guessOrder(keyHashes[index]);
    }
    loadSink = sum + preloadOrders(namedOrders, namedCount);
  }

  private long preloadBooks(OrderRequest[] requests, int requestCount) {
    long sum = 0;
    for (int index = 0; index < requestCount; index++) {
      OrderBook book = booksByInstrument.apply(requests[index].getInstrumentId());
      if (book != null) {
        sum += book.getLevels(Side.BUY).getBestRank() + book.getLevels(Side.SELL).getBestRank();
      }
    }
    return sum;
  }

  private void selectSides(OrderRequest[] requests, int requestCount) {
    tradedCount = 0;
    joinedCount = 0;
    for (int index = 0; index < requestCount; index++) {
      OrderRequest request = requests[index];
      OrderBook book = booksByInstrument.apply(request.getInstrumentId());
      if (book == null || request.getAction() == Action.CANCEL) {
        continue;
      }
      Side side = request.getSide();
      if (book.canTrade(side, OrderBook.getLimitPrice(request))) {
        tradedSides[tradedCount++] = book.getLevels(side.getOpposite());
      } else {
        joinedSides[joinedCount] = book.getLevels(side);
        joinedRanks[joinedCount++] = OrderBook.toRank(side, request.getPrice());
      }
    }
  }

  private static long preloadSides(LevelTree[] sides, int sideCount) {
    long sum = 0;
    for (int index = 0; index < sideCount; index++) {
      sum += sides[index].preloadBestLevels();
    }
    return sum;
  }

  private void selectQueueEnds() {
    for (int index = 0; index < tradedCount; index++) {
      LevelTree side = tradedSides[index];
      headOrders[index] = OrderBook.getHead(side.findQueue(side.getBestRank()));
    }
    for (int index = 0; index < joinedCount; index++) {
      linkedOrders[index] = OrderBook.getTail(joinedSides[index].findQueue(joinedRanks[index]));
    }
    linkedCount = joinedCount;
  }

  private long preloadOrders(int[] handles, int handleCount) {
    long sum = 0;
    for (int index = 0; index < handleCount; index++) {
      sum += orders.preloadOrder(handles[index]);
    }
    return sum;
  }

  private long preloadNeighbors() {
    for (int index = 0; index < namedCount; index++) {
      int order = namedOrders[index];
      if (order != NONE) {
        linkedOrders[linkedCount++] = orders.getPrevious(order);
        linkedOrders[linkedCount++] = orders.getNext(order);
      }
    }
    long sum = 0;
    for (int index = 0; index < tradedCount; index++) {
      sum += orders.preloadOrder(orders.preloadLinks(headOrders[index]));
    }
    for (int index = 0; index < linkedCount; index++) {
      sum += orders.preloadLinks(linkedOrders[index]);
    }
    return sum;
  }
}
