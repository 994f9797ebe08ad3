package com.rivanne.node.matching;

import com.rivanne.codec.ByteReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * The batches of one {@link GatewayChannel} that cannot enter the log yet, because a request of the
 * first waits for duplicate detection. The searches of the others run meanwhile. Owned by the
 * shard's event loop.
 */
final class HeldBatches {
  // A scan further ahead would be outdated at admission: orders end meanwhile, and caches evict.
  // Each search that it missed would then hold the channel for an iteration of its own.
  private static final int MAX_PREFETCH_DISTANCE = 4096;

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  // The records of the newest batches, whose searches are not queued yet.
  private final ArrayDeque<UnscannedBatch> unscannedBatches = new ArrayDeque<>();
  private long addedRequestCount;

  private record UnscannedBatch(ByteReader records, long firstRequestIndex) {}

  /** The part of a batch that is not in an entry yet. Reusable. */
  static final class Batch {
    final ByteReader records = new ByteReader();
    long number;
    long fillEpoch;
    long arrivalTimeNs;
    int requestCount;
    // Counts all requests that the channel has ever held.
    private long endRequestIndex;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  Batch getFirst() {
    return batches.getFirst();
  }

  void removeFirst() {
    batches.removeFirst();
    if (unscannedBatches.size() > batches.size()) {
      unscannedBatches.removeFirst();
    }
  }

  /** Appends a copy of {@code source}, whose first record ever was at {@code firstOffset}. */
  void addCopy(Batch source, int firstOffset) {
    int offset = source.records.getPosition() - firstOffset;
    int length = source.records.getRemaining();
    byte[] bytes =
        Arrays.copyOfRange(source.records.getArray(), firstOffset, firstOffset + offset + length);
    Batch copy = new Batch();
    copy.records.wrap(bytes, 0, bytes.length).setPosition(offset);
    copy.number = source.number;
    copy.fillEpoch = source.fillEpoch;
    copy.arrivalTimeNs = source.arrivalTimeNs;
    copy.requestCount = source.requestCount;
    ByteReader scanReader = new ByteReader(bytes);
    scanReader.setPosition(offset);
    unscannedBatches.add(new UnscannedBatch(scanReader, addedRequestCount));
    addedRequestCount += source.requestCount;
    copy.endRequestIndex = addedRequestCount;
    batches.add(copy);
  }

  /** Queues the searches of the next batches, until {@code prefetcher} returns false. */
  void prefetchBatches(Predicate<ByteReader> prefetcher) {
    while (!unscannedBatches.isEmpty()) {
      UnscannedBatch batch = unscannedBatches.getFirst();
      if (batch.firstRequestIndex() - getFirst().endRequestIndex >= MAX_PREFETCH_DISTANCE) {
        return;
      }
      ByteReader records = batch.records();
      if (unscannedBatches.size() == batches.size()) {
        // Nothing would release the searches of records that are in an entry already.
        records.setPosition(Math.max(records.getPosition(), getFirst().records.getPosition()));
      }
      if (!prefetcher.test(records)) {
        return;
      }
      unscannedBatches.removeFirst();
    }
  }

  void clear() {
    batches.clear();
    unscannedBatches.clear();
  }
}
