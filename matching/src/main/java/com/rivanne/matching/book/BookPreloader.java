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
  // Orders that may trade, together with their successors.
  private final int[] headOrders;
  private int headCount;
  // Orders of which only a link will change.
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
    headOrders = new int[maxRequestCount];
    linkedOrders = new int[2 * maxRequestCount];
  }

  /** Preloads for the first {@code requestCount} requests, which need not be valid. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    if (orders.getOrderCount() == 0) {
      return;
    }
    headCount = 0;
    linkedCount = 0;
    preloadNamedOrders(requests, requestCount);
    long sum = preloadBooks(requests, requestCount);
    selectQueueEnds(requests, requestCount);
    loadSink += sum + preloadOrders(headOrders, headCount) + preloadNeighbors();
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
        sum += book.preloadBestLevels();
      }
    }
    return sum;
  }

  private void selectQueueEnds(OrderRequest[] requests, int requestCount) {
    for (int index = 0; index < requestCount; index++) {
      OrderRequest request = requests[index];
      OrderBook book = booksByInstrument.apply(request.getInstrumentId());
      if (book == null || request.getAction() != Action.NEW) {
        continue;
      }
      Side side = request.getSide();
      if (book.canTrade(side, OrderBook.getLimitPrice(request))) {
        headOrders[headCount++] = book.findBestOrder(side.getOpposite());
      } else {
        linkedOrders[linkedCount++] = book.findLastOrder(side, request.getPrice());
      }
    }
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
    for (int index = 0; index < headCount; index++) {
      sum += orders.preloadOrder(orders.preloadLinks(headOrders[index]));
    }
    for (int index = 0; index < linkedCount; index++) {
      sum += orders.preloadLinks(linkedOrders[index]);
    }
    return sum;
  }
}
