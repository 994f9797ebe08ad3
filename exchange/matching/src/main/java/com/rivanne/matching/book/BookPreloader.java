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
 * each stage here follows one link of every chain. Misses overlap only within the CPU's reorder
 * buffer, so a stage first computes its addresses, and then loads them in a loop of few
 * instructions. No stage may branch unpredictably on a value that it is the first to load.
 */
public final class BookPreloader {
  private final OrderStore orders;
  private final HashIndex keyIndex;
  private final IntFunction<@Nullable OrderBook> booksByInstrument;
  // The indexes of the new orders and replaces, and of the cancels and replaces.
  private final int[] enteringRequests;
  private final int[] namingRequests;
  private final int[] keyHashes;
  // One element for each of namingRequests, and then one for each of enteringRequests.
  private final int[] instrumentIds;
  private final int[] queueEnds;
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
    instrumentIds = new int[2 * maxRequestCount];
    queueEnds = new int[2 * maxRequestCount];
    usedOrders = new int[2 * maxRequestCount];
  }

  /** Preloads for the first {@code requestCount} requests, which need not be valid. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    classifyRequests(requests, requestCount);
    long sum =
        preloadBooks(requests, enteringRequests, enteringCount)
            + preloadBooks(requests, namingRequests, namingCount)
            + preloadNamedKeys(requests);
    guessEnteredQueues(requests);
    findNamedOrders();
    int orderCount = namingCount + enteringCount;
    loadQueueEnds(namingCount, orderCount);
    sum += preloadOrders(orderCount);
    guessNamedQueues(requests);
    sum += preloadNeighbors(orderCount);
    loadQueueEnds(0, namingCount);
    loadSink = sum;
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
    int previousId = -1;
    for (int index = 0; index < requestCount; index++) {
      // An instrument that repeats is busy, so its best levels are in the cache already.
      int instrumentId = requests[index].getInstrumentId();
      enteringRequests[entering] = index;
      entering += requests[index].countTerms() & Integer.signum(instrumentId ^ previousId);
      previousId = instrumentId;
      namingRequests[naming] = index;
      naming += requests[index].countOriginalIds();
    }
    enteringCount = entering;
    namingCount = naming;
  }

  private long preloadBooks(OrderRequest[] requests, int[] requestIndexes, int count) {
    long sum = 0;
    for (int index = 0; index < count; index++) {
      OrderBook book = booksByInstrument.apply(requests[requestIndexes[index]].getInstrumentId());
      sum += book == null ? 0 : book.preloadHeaders();
    }
    return sum;
  }

  /** Also fills {@link #keyHashes}. */
  private long preloadNamedKeys(OrderRequest[] requests) {
    for (int index = 0; index < namingCount; index++) {
      keyHashes[index] = orders.hashOriginalKey(requests[namingRequests[index]]);
    }
    long sum = 0;
    for (int index = 0; index < namingCount; index++) {
      sum += keyIndex.preloadLookup(keyHashes[index]);
    }
    return sum;
  }

  private void findNamedOrders() {
    for (int index = 0; index < namingCount; index++) {
      usedOrders[index] = keyIndex.guessEntry(keyHashes[index]);
    }
  }

  private void guessEnteredQueues(OrderRequest[] requests) {
    for (int index = 0; index < enteringCount; index++) {
      OrderRequest request = requests[enteringRequests[index]];
      OrderBook book = booksByInstrument.apply(request.getInstrumentId());
      instrumentIds[namingCount + index] = request.getInstrumentId();
      queueEnds[namingCount + index] = book == null ? 0 : book.guessQueueEnd(request);
    }
  }

  private void guessNamedQueues(OrderRequest[] requests) {
    for (int index = 0; index < namingCount; index++) {
      instrumentIds[index] = requests[namingRequests[index]].getInstrumentId();
      OrderBook book = booksByInstrument.apply(instrumentIds[index]);
      queueEnds[index] = book == null ? 0 : book.guessQueueEnd(usedOrders[index]);
    }
  }

  /** Reads levels, and stores the orders at their {@link #queueEnds} in {@link #usedOrders}. */
  private void loadQueueEnds(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      OrderBook book = booksByInstrument.apply(instrumentIds[index]);
      usedOrders[index] = book == null ? OrderStore.NONE : book.getQueueEnd(queueEnds[index]);
    }
  }

  private long preloadOrders(int orderCount) {
    long sum = 0;
    for (int index = 0; index < orderCount; index++) {
      sum += orders.preloadOrder(usedOrders[index]);
    }
    return sum;
  }

  private long preloadNeighbors(int orderCount) {
    long sum = 0;
    for (int index = 0; index < orderCount; index++) {
      sum += orders.preloadReferences(usedOrders[index]);
    }
    for (int index = 0; index < namingCount; index++) {
      sum += orders.preloadOrder(orders.getPrevious(usedOrders[index]));
    }
    return sum;
  }
}
