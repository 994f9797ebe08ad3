package com.rivanne.node.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.matching.EntryBuilder;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * The batches of one {@link GatewayChannel} that cannot enter the log yet, because a request of the
 * first waits for duplicate detection. The searches of the others run meanwhile. Owned by the
 * shard's event loop.
 */
final class HeldBatches {
  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  // The records of the newest batches, whose searches are not queued yet.
  private final ArrayDeque<ByteReader> unscannedRecords = new ArrayDeque<>();

  /** The part of a batch that is not in an entry yet. Reusable. */
  static final class Batch {
    final ByteReader records = new ByteReader();
    long number;
    long fillEpoch;
    long arrivalTimeNs;
    int requestCount;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  Batch getFirst() {
    return batches.getFirst();
  }

  void removeFirst() {
    batches.removeFirst();
    if (unscannedRecords.size() > batches.size()) {
      unscannedRecords.removeFirst();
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
    batches.add(copy);
    unscannedRecords.add(new ByteReader(bytes));
    unscannedRecords.getLast().setPosition(offset);
  }

  /** Queues the searches of further batches, as far as {@code builder} has room for them. */
  void prefetchBatches(EntryBuilder builder) {
    while (!unscannedRecords.isEmpty()) {
      ByteReader records = unscannedRecords.getFirst();
      if (unscannedRecords.size() == batches.size()) {
        // Nothing would release the searches of records that are in an entry already.
        records.setPosition(Math.max(records.getPosition(), getFirst().records.getPosition()));
      }
      if (!builder.prefetchRecords(records)) {
        return;
      }
      unscannedRecords.removeFirst();
    }
  }

  void clear() {
    batches.clear();
    unscannedRecords.clear();
  }
}
