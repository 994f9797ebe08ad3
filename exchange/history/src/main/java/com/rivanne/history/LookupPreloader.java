package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Reads the memory that the duplicate checks of a group of requests need into the CPU cache. Java
 * has no prefetch instruction, but the misses of independent loads in a short loop overlap. Owned
 * by the shard's event loop.
 */
final class LookupPreloader {
  private final HistoryKeys keys;
  private final DuplicateDetector duplicates;

  private int[] counters = {};
  // The window positions and index hashes of the IDs that are not above their firm's highest.
  private int[] lowPositions = {};
  private long[] hashes = {};
  private byte[] listedFlags = {};
  private int lowIdCount;
  private OrderRequest[] selectedRequests = {};

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  LookupPreloader(HistoryKeys keys, DuplicateDetector duplicates) {
    this.duplicates = duplicates;
    this.keys = keys;
  }

  /** Preloads what recording the next {@code requestCount} requests needs. */
  void preloadBuffers(int requestCount) {
    loadSink = duplicates.preloadBuffers(requestCount);
  }

  /** Preloads what looking the requests' own IDs up needs. */
  void preloadLookups(OrderRequest[] requests, int requestCount) {
    listCounters(requests, requestCount);
    preloadListedLookups(requests, requestCount);
  }

  /** Call before {@link #findUnusedIds}. Flushes the keys, but takes no other cache misses. */
  void listCounters(OrderRequest[] requests, int requestCount) {
    keys.flushIfAny();
    if (hashes.length < requestCount) {
      counters = new int[requests.length];
      lowPositions = new int[requests.length];
      hashes = new long[requests.length];
      listedFlags = new byte[requests.length];
    }
    for (int position = 0; position < requestCount; position++) {
      OrderRequest request = requests[position];
      counters[position] = FirmIdTable.getCounter(request.getFirm(), request.getClientOrderId());
    }
  }

  private void preloadListedLookups(OrderRequest[] requests, int requestCount) {
    FirmIdTable highestIds = keys.getRisingIds().getHighestIds();
    KeyIndex index = keys.getIndex();
    highestIds.preloadComparisons(counters, requests, requestCount);
    int count = 0;
    for (int position = 0; position < requestCount; position++) {
      lowPositions[count] = position;
      count +=
          highestIds.isAbove(counters[position], requests[position].getClientOrderId()) ? 0 : 1;
    }
    lowIdCount = count;
    KeyHasher hasher = index.getHasher();
    for (int lowIndex = 0; lowIndex < count; lowIndex++) {
      OrderRequest request = requests[lowPositions[lowIndex]];
      hashes[lowIndex] =
          hasher.hashRequestKey(
              request.getFirm(), request.getInstrumentId(), request.getClientOrderId());
    }
    if (count > 0) {
      index.flagListedHashes(hashes, count, listedFlags);
    }
  }

  /**
   * As {@link #listCounters} and {@link #findUnusedIds} for the requests whose index is {@code
   * selected}. Clears the flags of the others.
   */
  void findUnusedIdsAmong(
      OrderRequest[] requests, int requestCount, IntPredicate selected, boolean[] unusedFlags) {
    if (selectedRequests.length < requestCount) {
      selectedRequests = new OrderRequest[requests.length];
    }
    int count = 0;
    for (int index = 0; index < requestCount; index++) {
      if (selected.test(index)) {
        selectedRequests[count++] = requests[index];
      }
    }
    duplicates.addSearchCredit(requestCount - count);
    if (count > 0) {
      listCounters(selectedRequests, count);
      findUnusedIds(selectedRequests, count, unusedFlags);
    }
    for (int index = requestCount - 1; index >= 0; index--) {
      unusedFlags[index] = selected.test(index) && unusedFlags[--count];
    }
  }

  /** Flags the requests whose own ID the applied state is known to lack without a search. */
  void findUnusedIds(OrderRequest[] requests, int requestCount, boolean[] unusedFlags) {
    preloadListedLookups(requests, requestCount);
    Arrays.fill(unusedFlags, 0, requestCount, true);
    duplicates.addSearchCredit(requestCount);
    RetryCache cache = duplicates.getRetryCache();
    int usedCount = 0;
    for (int lowIndex = 0; lowIndex < lowIdCount; lowIndex++) {
      OrderRequest request = requests[lowPositions[lowIndex]];
      ClientOrderId id = request.getClientOrderId();
      if (listedFlags[lowIndex] != 0 || duplicates.mightBeUnlisted(request, id)) {
        unusedFlags[lowPositions[lowIndex]] = false;
        hashes[usedCount++] =
            duplicates.getHasher().hashKey(request.getFirm(), request.getInstrumentId(), id);
      }
    }
    if (usedCount > 1) {
      loadSink = cache.preloadUses(hashes, usedCount);
    }
  }
}
