package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.BatchReply;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.List;

/**
 * The batches that were sent to a shard's latest leader and still lack a result, in send order. A
 * batch that timed out stays until the leader answers or changes, since it still takes memory
 * there. Loop-owned.
 */
final class InFlightBatches {
  // Beyond this, requests collect in full batches, which bounds the memory of a stalled shard.
  private static final int MAX_UNREAD_BATCHES = 512;
  // Includes those that the leader has read, but of which some request waits for a search.
  private static final int MAX_BATCHES = 8 * MAX_UNREAD_BATCHES;

  private final List<PendingBatch> batches = new ArrayList<>();
  private long lastSentNumber;
  private long lastReadNumber;
  private int requestCount;

  List<PendingBatch> getBatches() {
    return batches;
  }

  boolean hasSpace() {
    return lastSentNumber - lastReadNumber < MAX_UNREAD_BATCHES
        && batches.size() < MAX_BATCHES
        && requestCount + RequestBatch.MAX_REQUEST_COUNT <= RequestBatch.MAX_IN_FLIGHT_REQUESTS;
  }

  /** Gives {@code batch} the next number. */
  void addBatch(PendingBatch batch) {
    batch.markSent(++lastSentNumber);
    batches.add(batch);
    requestCount += batch.getRequestCount();
  }

  /** Returns the batch that {@code reply} answers. */
  PendingBatch getBatch(BatchReply reply) {
    lastReadNumber = Math.max(lastReadNumber, reply.getBatchNumber());
    int lowIndex = 0;
    // Numbers rise by at least 1, so in the usual case this is 0.
    long distance = batches.isEmpty() ? -1 : reply.getBatchNumber() - batches.get(0).getNumber();
    int highIndex = Math.clamp(distance, -1, batches.size() - 1);
    while (lowIndex <= highIndex) {
      int index = (lowIndex + highIndex) >>> 1;
      long number = batches.get(index).getNumber();
      if (number == reply.getBatchNumber()) {
        return batches.get(index);
      } else if (number < reply.getBatchNumber()) {
        lowIndex = index + 1;
      } else {
        highIndex = index - 1;
      }
    }
    throw new MalformedDataException(
        "batchNumber " + reply.getBatchNumber() + " of shard " + reply.getShard() + " is unknown");
  }

  /** Counts results that {@code batch} has taken. Returns true if it is complete, and removed. */
  boolean countResults(PendingBatch batch, int resultCount) {
    requestCount -= resultCount;
    return batch.getOutstandingCount() == 0 && batches.remove(batch);
  }

  /** Removes the batches from {@code firstNumber} on, and returns them with the latest first. */
  List<PendingBatch> removeBatchesFrom(long firstNumber) {
    List<PendingBatch> removed = new ArrayList<>();
    while (!batches.isEmpty() && batches.getLast().getNumber() >= firstNumber) {
      requestCount -= batches.getLast().getOutstandingCount();
      removed.add(batches.removeLast());
    }
    lastSentNumber = Math.min(lastSentNumber, firstNumber - 1);
    lastReadNumber = Math.min(lastReadNumber, lastSentNumber);
    return removed;
  }
}
