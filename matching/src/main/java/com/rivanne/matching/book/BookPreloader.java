package com.rivanne.matching.book;

import com.rivanne.matching.table.HashIndex;
import com.rivanne.protocol.OrderRequest;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the levels and orders that a group of requests will probably use into the CPU cache, and
 * changes nothing. Not thread-safe.
 *
 * <p>One request is a chain of dependent cache misses, and Java has no prefetch instruction. So
 * each stage here is a short loop that follows one link of every chain, and whose misses overlap.
 * No stage may branch unpredictably, least of all on a value that it is the first to load.
 */
public final class BookPreloader {
  private final OrderStore orders;
  private final HashIndex keyIndex;
  private final IntFunction<@Nullable OrderBook> booksByInstrument;
  // The indexes of the new orders and replaces, and of the cancels and replaces.
  private final int[] enteringRequests;
  private final int[] namingRequests;
  private final int[] keyHashes;
  // The orders that namingRequests name, and then those adjacent to enteringRequests.
  private final int[] usedOrders;
  private int enteringCount;
  private int namingCount;

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** {@code booksByInstrument} returns null for an unknown instrument ID. */
  public BookPreloader(
      OrderStore orders, IntFunction<@Nullable OrderBook> booksByInstrument, int maxRequestCount) {
    this.orders = orders;
    keyIndex = orders.getKeyIndex();
    this.booksByInstrument = booksByInstrument;
    enteringRequests = new int[maxRequestCount];
    namingRequests = new int[maxRequestCount];
    keyHashes = new int[maxRequestCount];
    usedOrders = new int[2 * maxRequestCount];
  }

  /** Preloads for the first {@code requestCount} requests, which need not be valid. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    classifyRequests(requests, requestCount);
    long sum = preloadBooks(requests, requestCount) + preloadOwnKeys(requests);
    sum += preloadNamedKeys(requests);
    findAdjacentOrders(requests);
    findNamedOrders();
    loadSink = sum + preloadOrders(namingCount + enteringCount) + preloadReferences(requests);
  }

  /** Preloads only the orders that cancels and replaces name. */
  public void preloadNamedOrders(OrderRequest[] requests, int requestCount) {
    classifyRequests(requests, requestCount);
    long sum = preloadNamedKeys(requests);
    findNamedOrders();
    loadSink = sum + preloadOrders(namingCount);
  }

  private void classifyRequests(OrderRequest[] requests, int requestCount) {
    int entering = 0;
    int naming = 0;
    for (int index = 0; index < requestCount; index++) {
      enteringRequests[entering] = index;
      entering += requests[index].countTerms();
      namingRequests[naming] = index;
      naming += requests[index].countOriginalIds();
    }
    enteringCount = entering;
    namingCount = naming;
  }

  private long preloadBooks(OrderRequest[] requests, int requestCount) {
    long sum = 0;
    for (int index = 0; index < requestCount; index++) {
      OrderBook book = booksByInstrument.apply(requests[index].getInstrumentId());
      sum += book == null ? 0 : book.preloadHeaders();
    }
    return sum;
  }

  /** Also fills {@link #keyHashes}. */
  private long preloadNamedKeys(OrderRequest[] requests) {
    long sum = 0;
    for (int index = 0; index < namingCount; index++) {
      OrderRequest request = requests[namingRequests[index]];
      keyHashes[index] = orders.hashKey(request, request.getOriginalClientOrderId());
      sum += keyIndex.preloadRecentSlot(keyHashes[index]);
    }
    for (int index = 0; index < namingCount; index++) {
      sum += keyIndex.preloadLookup(keyHashes[index]);
    }
    return sum;
  }

  private long preloadOwnKeys(OrderRequest[] requests) {
    long sum = 0;
    for (int index = 0; index < enteringCount; index++) {
      OrderRequest request = requests[enteringRequests[index]];
      int keyHash = orders.hashKey(request, request.getClientOrderId());
      sum += keyIndex.preloadRecentSlot(keyHash & -request.countRestingTerms());
    }
    return sum;
  }

  private void findAdjacentOrders(OrderRequest[] requests) {
    for (int index = 0; index < enteringCount; index++) {
      OrderRequest request = requests[enteringRequests[index]];
      OrderBook book = booksByInstrument.apply(request.getInstrumentId());
      usedOrders[namingCount + index] =
          book == null ? OrderStore.NONE : book.guessAdjacentOrder(request);
    }
  }

  private void findNamedOrders() {
    for (int index = 0; index < namingCount; index++) {
      usedOrders[index] = keyIndex.guessEntry(keyHashes[index]);
    }
  }

  private long preloadOrders(int orderCount) {
    long sum = 0;
    for (int index = 0; index < orderCount; index++) {
      sum += orders.preloadOrder(usedOrders[index]);
    }
    return sum;
  }

  private long preloadReferences(OrderRequest[] requests) {
    long sum = 0;
    for (int index = 0; index < namingCount + enteringCount; index++) {
      sum += orders.preloadReferences(usedOrders[index]);
    }
    for (int index = 0; index < namingCount; index++) {
      int order = usedOrders[index];
      OrderBook book = booksByInstrument.apply(requests[namingRequests[index]].getInstrumentId());
      sum += orders.preloadOrder(orders.getPrevious(order));
      sum += book == null ? 0 : book.preloadLevel(order);
    }
    return sum;
  }
}
