package com.rivanne.matching.book;

import com.rivanne.matching.table.HashIndex;
import com.rivanne.protocol.OrderRequest;
import java.util.function.Supplier;

/**
 * Reads the levels and orders that a group of requests will probably use into the CPU cache, and
 * changes nothing. Not thread-safe.
 *
 * <p>One request is a chain of dependent cache misses, and Java has no prefetch instruction. So
 * each stage here follows one link of every chain. Misses overlap only within the CPU's reorder
 * buffer, so a stage first computes its addresses, and then loads them in a loop of few
 * instructions. No stage may branch unpredictably on a value that it is the first to load.
 *
 * <p>It skips what is probably cached already: a cancel's recent order, and the levels of an
 * instrument that repeats that of the request before, in a small store also its orders. It skips a
 * cancelled order's neighbors, which are only written.
 */
public final class BookPreloader {
  // With their index, these orders take about a third of a core's cache.
  private static final int MAX_CACHED_ORDERS = 4096;

  private final OrderStore orders;
  private final HashIndex keyIndex;
  private final Supplier<OrderBook[]> booksById;
  // New orders and replaces. An address is a request's index, then a queue end, and then an order.
  private final Chains entering;
  // Cancels and replaces. An address is a request's index, then a key's hash, and then an order.
  private final Chains naming;

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** {@code booksById} returns an array by instrument ID, with null for an unknown one. */
  public BookPreloader(OrderStore orders, Supplier<OrderBook[]> booksById, int maxRequestCount) {
    this.orders = orders;
    keyIndex = orders.getKeyIndex();
    this.booksById = booksById;
    entering = new Chains(maxRequestCount);
    naming = new Chains(maxRequestCount);
  }

  /** Preloads for the first {@code requestCount} requests, which need not be valid. */
  public void preloadRequests(OrderRequest[] requests, int requestCount) {
    OrderBook[] books = booksById.get();
    classifyRequests(requests, requestCount);
    hashNamedKeys(requests);
    long sum = preloadRecentKeys() + preloadBooks(naming, books) + preloadBooks(entering, books);
    dropRecentKeys();
    guessEnteredQueues(requests, books);
    sum += preloadOlderKeys();
    loadQueueEnds(books);
    findNamedOrders();
    sum += preloadOrders(naming) + preloadOrders(entering);
    loadSink = sum + preloadReferences() + preloadNamedLevels(books);
  }

  /** Preloads only the orders that cancels and replaces name. */
  public void preloadNamedOrders(OrderRequest[] requests, int requestCount) {
    classifyRequests(requests, requestCount);
    hashNamedKeys(requests);
    dropRecentKeys();
    long sum = preloadOlderKeys();
    findNamedOrders();
    loadSink = sum + preloadOrders(naming);
  }

  private void classifyRequests(OrderRequest[] requests, int requestCount) {
    int enteringCount = 0;
    int namingCount = 0;
    int previousId = -1;
    int largeStoreFlag = (MAX_CACHED_ORDERS - orders.getOrderCount()) >>> 31;
    for (int index = 0; index < requestCount; index++) {
      OrderRequest request = requests[index];
      int instrumentId = request.getInstrumentId();
      int changeFlag = Integer.signum(instrumentId ^ previousId);
      previousId = instrumentId;
      entering.setChain(enteringCount, instrumentId, index);
      enteringCount += request.countTerms() & changeFlag;
      naming.setChain(namingCount, instrumentId, index);
      namingCount += request.countOriginalIds() & (changeFlag | largeStoreFlag);
    }
    entering.count = enteringCount;
    naming.count = namingCount;
  }

  private void hashNamedKeys(OrderRequest[] requests) {
    int[] addresses = naming.addresses;
    for (int index = 0; index < naming.count; index++) {
      addresses[index] = orders.hashOriginalKey(requests[addresses[index]]);
    }
  }

  private long preloadRecentKeys() {
    int sum = 0;
    for (int index = 0; index < naming.count; index++) {
      sum += keyIndex.countSegmentLookups(naming.addresses[index]);
    }
    return sum;
  }

  /** Also ends {@code chains} before the first unknown instrument, which is rare. */
  private static long preloadBooks(Chains chains, OrderBook[] books) {
    long sum = 0;
    for (int index = 0; index < chains.count; index++) {
      int instrumentId = chains.instrumentIds[index];
      if (instrumentId >= books.length || books[instrumentId] == null) {
        chains.count = index;
        break;
      }
      sum += books[instrumentId].preloadBook();
    }
    return sum;
  }

  private void dropRecentKeys() {
    int keptCount = 0;
    for (int index = 0; index < naming.count; index++) {
      int hash = naming.addresses[index];
      naming.setChain(keptCount, naming.instrumentIds[index], hash);
      keptCount += keyIndex.countSegmentLookups(hash);
    }
    naming.count = keptCount;
  }

  private void guessEnteredQueues(OrderRequest[] requests, OrderBook[] books) {
    int[] addresses = entering.addresses;
    for (int index = 0; index < entering.count; index++) {
      addresses[index] =
          books[entering.instrumentIds[index]].guessQueueEnd(requests[addresses[index]]);
    }
  }

  private long preloadOlderKeys() {
    long sum = 0;
    for (int index = 0; index < naming.count; index++) {
      sum += keyIndex.preloadSlot(naming.addresses[index]);
    }
    return sum;
  }

  /** Reads levels, and replaces each queue end by the order there. */
  private void loadQueueEnds(OrderBook[] books) {
    int[] addresses = entering.addresses;
    for (int index = 0; index < entering.count; index++) {
      addresses[index] = books[entering.instrumentIds[index]].getQueueEnd(addresses[index]);
    }
  }

  private void findNamedOrders() {
    int[] addresses = naming.addresses;
    for (int index = 0; index < naming.count; index++) {
      addresses[index] = keyIndex.guessEntry(addresses[index]);
    }
  }

  private long preloadOrders(Chains chains) {
    long sum = 0;
    for (int index = 0; index < chains.count; index++) {
      sum += orders.preloadOrder(chains.addresses[index]);
    }
    return sum;
  }

  private long preloadReferences() {
    long sum = 0;
    for (int index = 0; index < entering.count; index++) {
      sum += orders.preloadReferences(entering.addresses[index]);
    }
    return sum;
  }

  private long preloadNamedLevels(OrderBook[] books) {
    long sum = 0;
    for (int index = 0; index < naming.count; index++) {
      OrderBook book = books[naming.instrumentIds[index]];
      int order = naming.addresses[index];
      sum += book.getQueueEnd(book.guessQueueEnd(order)) + orders.preloadText(order);
    }
    return sum;
  }

  /** For each of some requests, its instrument and the next link of its chain of misses. */
  private static final class Chains {
    final int[] instrumentIds;
    final int[] addresses;
    int count;

    Chains(int capacity) {
      instrumentIds = new int[capacity];
      addresses = new int[capacity];
    }

    void setChain(int index, int instrumentId, int address) {
      instrumentIds[index] = instrumentId;
      addresses[index] = address;
    }
  }
}
