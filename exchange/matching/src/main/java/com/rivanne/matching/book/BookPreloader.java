package com.rivanne.matching.book;

import com.rivanne.matching.table.HashIndex;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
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
 * <p>Preloading a cached line only costs instructions. So it skips a small store, a cancel's recent
 * order, and all but the first requests of an instrument. Only in a store with wide books does
 * nearly every request have its own level, bitmap word and neighbors.
 */
public final class BookPreloader {
  // With their index, these orders take about a third of a core's cache.
  private static final int MAX_CACHED_ORDERS = 4096;

  private static final int MAX_REQUESTS_PER_NARROW_BOOK = 2;
  private static final int INSTRUMENT_HASH_BITS = 7;
  // So many requests use about half of the cache lines of the index's recent entries.
  private static final int MIN_REQUESTS_FOR_ALL_RECENT_KEYS = 32;
  // A store that grows more slowly reuses records that it has just freed.
  private static final int MIN_PRELOADED_GROWTH = 5;

  private final OrderStore orders;
  private final HashIndex keyIndex;
  private final Supplier<OrderBook[]> booksById;
  // New orders and replaces. An address is a request's index, then a queue end, and then an order.
  private final Chains entering;
  // Cancels and replaces. An address is a request's index, then a key's hash, and then an order.
  private final Chains naming;
  private final byte[] requestCountsByInstrumentHash = new byte[1 << INSTRUMENT_HASH_BITS];
  private int previousOrderCount;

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
    if (orders.getOrderCount() <= MAX_CACHED_ORDERS) {
      return;
    }
    OrderBook[] books = booksById.get();
    boolean hasWideBooks = orders.getLevelMemory().hasGrownBook();
    selectEnteringRequests(
        requests, requestCount, hasWideBooks ? requestCount : MAX_REQUESTS_PER_NARROW_BOOK);
    hashNamedKeys(requests, requestCount);
    long sum = preloadRecentKeys(requestCount);
    sum += preloadBooks(naming, books) + preloadBooks(entering, books);
    dropRecentKeys();
    guessEnteredQueues(requests, books);
    sum += preloadOlderKeys() + (hasWideBooks ? preloadBitmaps(books) : 0);
    loadQueueEnds(books);
    findNamedOrders();
    sum += preloadOrders(naming) + preloadOrders(entering) + preloadFreeRecords(requestCount);
    sum += preloadReferences() + (hasWideBooks ? preloadNeighbors() : 0);
    loadSink = sum + preloadNamedLevels(books);
  }

  /** Preloads only the orders that cancels and replaces name. */
  public void preloadNamedOrders(OrderRequest[] requests, int requestCount) {
    hashNamedKeys(requests, requestCount);
    dropRecentKeys();
    long sum = preloadOlderKeys();
    findNamedOrders();
    loadSink = sum + preloadOrders(naming);
  }

  private void selectEnteringRequests(OrderRequest[] requests, int requestCount, int maxPerBook) {
    byte[] requestCounts = requestCountsByInstrumentHash;
    Arrays.fill(requestCounts, (byte) 0);
    int count = 0;
    for (int index = 0; index < requestCount; index++) {
      OrderRequest request = requests[index];
      int instrumentId = request.getInstrumentId();
      int hash = (instrumentId * 0x9E3779B9) >>> (Integer.SIZE - INSTRUMENT_HASH_BITS);
      int termsCount = request.countTerms();
      entering.setChain(count, instrumentId, index);
      count += termsCount & ((requestCounts[hash] - maxPerBook) >> 31);
      requestCounts[hash] += (byte) termsCount;
    }
    entering.count = count;
  }

  private void hashNamedKeys(OrderRequest[] requests, int requestCount) {
    int[] addresses = naming.addresses;
    int count = 0;
    for (int index = 0; index < requestCount; index++) {
      addresses[count] = index;
      count += requests[index].countOriginalIds();
    }
    for (int index = 0; index < count; index++) {
      OrderRequest request = requests[addresses[index]];
      naming.setChain(index, request.getInstrumentId(), orders.hashOriginalKey(request));
    }
    naming.count = count;
  }

  private long preloadRecentKeys(int requestCount) {
    if (requestCount >= MIN_REQUESTS_FOR_ALL_RECENT_KEYS) {
      return keyIndex.preloadRecentEntries();
    }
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

  private long preloadBitmaps(OrderBook[] books) {
    long sum = 0;
    for (int index = 0; index < entering.count; index++) {
      sum += books[entering.instrumentIds[index]].preloadBitmap(entering.addresses[index] >> 1);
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

  /** Expects the store to grow as much as it did since the previous call. */
  private long preloadFreeRecords(int requestCount) {
    int growth = orders.getOrderCount() - previousOrderCount;
    previousOrderCount = orders.getOrderCount();
    return growth < MIN_PRELOADED_GROWTH
        ? 0
        : orders.preloadFreeRecords(Math.min(growth, requestCount));
  }

  private long preloadNeighbors() {
    long sum = 0;
    for (int index = 0; index < naming.count; index++) {
      sum += orders.preloadNeighbors(naming.addresses[index]);
    }
    return sum;
  }

  private long preloadNamedLevels(OrderBook[] books) {
    long sum = 0;
    for (int index = 0; index < naming.count; index++) {
      int order = naming.addresses[index];
      sum += books[naming.instrumentIds[index]].preloadLevel(order) + orders.preloadText(order);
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
