package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.ReadMode;
import com.rivanne.storage.UncachedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Looks own IDs up in {@link CapturedKeys}, as far as that is possible without the shard's event
 * loop: it proves that an ID is unused, or finds its use in the indexed blocks of the page cache.
 * Used by one thread at a time.
 */
final class CapturedKeySearcher {
  // In screened requests. The shard's loop gets the further retries of a storm, and caches their
  // blocks.
  private static final int SEARCH_COST = 32;
  private static final int MAX_CREDIT = 64 * SEARCH_COST;

  private @Nullable CapturedKeys keys;
  private int credit;
  // The window indexes and index hashes of the IDs that only the index can have.
  private int[] indexes = {};
  private long[] hashes = {};
  private byte[] listedFlags = {};

  // Only written, so that the compiler cannot remove the loads that preload.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** With null, no lookup succeeds. */
  void setKeys(@Nullable CapturedKeys value) {
    keys = value;
  }

  /** Sets the clear flag of each of the first {@code count} requests whose own ID is unused. */
  void flagUnusedIds(OrderRequest[] requests, int count, boolean[] unusedFlags) {
    CapturedKeys captured = keys;
    if (captured == null) {
      return;
    }
    credit = Math.min(credit + count, MAX_CREDIT);
    if (indexes.length < count) {
      indexes = new int[requests.length];
      hashes = new long[requests.length];
      listedFlags = new byte[requests.length];
    }
    int hashCount = 0;
    for (int index = 0; index < count; index++) {
      if (!unusedFlags[index] && !mightBeUnindexed(captured, requests[index])) {
        indexes[hashCount] = index;
        hashes[hashCount++] = hashOwnKey(captured, requests[index]);
      }
    }
    loadSink = captured.filters().preloadHashes(hashes, hashCount);
    Arrays.fill(listedFlags, 0, hashCount, (byte) 0);
    captured.filters().flagHashes(hashes, hashCount, listedFlags);
    for (int position = 0; position < hashCount; position++) {
      unusedFlags[indexes[position]] = listedFlags[position] == 0;
    }
  }

  /**
   * Returns the use of the request's own ID that {@code dayEnds} select whatever other uses there
   * are, or null, which says nothing about the ID.
   */
  @Nullable FirstUse findOwnUse(OrderRequest request, DayEnds dayEnds) {
    CapturedKeys captured = keys;
    if (captured == null || credit <= 0) {
      return null;
    }
    ClientOrderId id = request.getClientOrderId();
    DayScope scope = dayEnds.getScope(request, id);
    long firstBlock = Math.max(dayEnds.getFirstBlock(scope), captured.firstBlock());
    CandidateBlocks blocks =
        CandidateBlocks.findStoredBlocks(captured, hashOwnKey(captured, request), firstBlock);
    if (blocks.isEmpty()) {
      return null;
    }
    credit -= SEARCH_COST;
    RequestSearch search =
        new RequestSearch(request.getFirm(), request.getInstrumentId(), id, scope, dayEnds);
    try {
      captured.lease().runUnlessRevoked(() -> blocks.searchAll(search, ReadMode.CACHED_ONLY));
    } catch (UncachedDataException | CorruptDataException _) {
      // The shard's own search reports a corrupt file.
      return null;
    }
    FirstUse use = search.getFirstUse();
    return use != null && scope.isDecidedBy(use) ? use : null;
  }

  private static boolean mightBeUnindexed(CapturedKeys captured, OrderRequest request) {
    int counter = FirmIdTable.getCounter(request.getFirm(), request.getClientOrderId());
    return captured.rangeCounters().mightContain(counter);
  }

  private static long hashOwnKey(CapturedKeys captured, OrderRequest request) {
    return captured
        .hasher()
        .hashRequestKey(request.getFirm(), request.getInstrumentId(), request.getClientOrderId());
  }
}
