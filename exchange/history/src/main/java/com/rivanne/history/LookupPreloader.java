package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;

/**
 * Reads the memory that the duplicate checks of a group of requests need into the CPU cache. Java
 * has no prefetch instruction, but the misses of independent loads in a short loop overlap. Owned
 * by the shard's event loop.
 */
final class LookupPreloader {
  private final FirmIdTable highestIds;
  private final KeyIndex index;

  private long[] idReferences = {};
  private long[] hashes = {};

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  LookupPreloader(FirmIdTable highestIds, KeyIndex index) {
    this.highestIds = highestIds;
    this.index = index;
  }

  /** Preloads what recording the requests' own IDs needs. */
  void preloadHighestIds(OrderRequest[] requests, int requestCount) {
    if (hashes.length < requestCount) {
      idReferences = new long[requests.length];
      hashes = new long[requests.length];
    }
    long sum = 0;
    for (int position = 0; position < requestCount; position++) {
      OrderRequest request = requests[position];
      idReferences[position] =
          highestIds.preloadCounter(
              FirmIdTable.getCounter(request.getFirm(), request.getClientOrderId()));
    }
    for (int position = 0; position < requestCount; position++) {
      sum += highestIds.preloadText(idReferences[position]);
    }
    loadSink = sum;
  }

  /** Preloads what looking the requests' own IDs up needs. */
  void preloadLookups(OrderRequest[] requests, int requestCount) {
    preloadHighestIds(requests, requestCount);
    int hashCount = 0;
    for (int position = 0; position < requestCount; position++) {
      OrderRequest request = requests[position];
      ClientOrderId id = request.getClientOrderId();
      if (!highestIds.isAbove(FirmIdTable.getCounter(request.getFirm(), id), id)) {
        hashes[hashCount++] =
            this.index.getHasher().hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
      }
    }
    loadSink = hashCount == 0 ? 0 : index.preloadHashes(hashes, hashCount);
  }
}
