package com.rivanne.history;

import com.rivanne.history.index.IndexFilters;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Proves that no request before some point of the log has used an ID, whether or not it rises. It
 * reads only state whose bits are never cleared, so it can run on another thread than the shard's.
 * Used by one thread at a time.
 */
final class AppliedIdFilter {
  private @Nullable State state;
  // The window indexes and index hashes of the IDs that only the index can have.
  private int[] indexes = {};
  private long[] hashes = {};
  private byte[] listedFlags = {};

  // Only written, so that the compiler cannot remove the loads that preload.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /**
   * A shard's keys at one moment.
   *
   * @param rangeCounters includes every counter with an ID that the index omits
   */
  record State(KeyHasher hasher, IndexFilters filters, CounterFilter rangeCounters) {}

  /** With null, no ID is proved unused. */
  void setState(@Nullable State value) {
    state = value;
  }

  /** Sets the clear flag of each of the first {@code count} requests whose own ID is unused. */
  void flagUnusedIds(OrderRequest[] requests, int count, boolean[] unusedFlags) {
    State current = state;
    if (current == null) {
      return;
    }
    if (indexes.length < count) {
      indexes = new int[requests.length];
      hashes = new long[requests.length];
      listedFlags = new byte[requests.length];
    }
    int hashCount = 0;
    for (int index = 0; index < count; index++) {
      OrderRequest request = requests[index];
      ClientOrderId id = request.getClientOrderId();
      if (!unusedFlags[index]
          && !current.rangeCounters.mightContain(FirmIdTable.getCounter(request.getFirm(), id))) {
        indexes[hashCount] = index;
        hashes[hashCount++] =
            current.hasher.hashRequestKey(request.getFirm(), request.getInstrumentId(), id);
      }
    }
    loadSink = current.filters.preloadHashes(hashes, hashCount);
    Arrays.fill(listedFlags, 0, hashCount, (byte) 0);
    current.filters.flagHashes(hashes, hashCount, listedFlags);
    for (int position = 0; position < hashCount; position++) {
      unusedFlags[indexes[position]] = listedFlags[position] == 0;
    }
  }
}
