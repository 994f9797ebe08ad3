package com.rivanne.load.traffic;

import java.util.Arrays;
import org.agrona.collections.LongArrayQueue;

/**
 * For each shard, the due orders that wait because too many of its requests have no result, oldest
 * first. An order has no record yet and takes 16 bytes. Owned by one event loop.
 */
final class PostponedOrders {
  private static final int INSTRUMENT_BITS = 16;
  private static final int PHASE_SHIFT = RequestTemplate.BIT_COUNT + INSTRUMENT_BITS;

  /** Receives an order that no longer waits. */
  @FunctionalInterface
  interface Sender {
    void sendOrder(int phaseIndex, int template, int instrumentId, long scheduledNs);
  }

  private final LongArrayQueue[] queuesByShard;
  private int orderCount;

  PostponedOrders(int shardCount) {
    queuesByShard = new LongArrayQueue[shardCount];
    Arrays.setAll(queuesByShard, _ -> new LongArrayQueue());
  }

  int getOrderCount() {
    return orderCount;
  }

  int getOrderCount(int shard) {
    return queuesByShard[shard].size() / 2;
  }

  boolean hasOrders(int shard) {
    return orderCount > 0 && !queuesByShard[shard].isEmpty();
  }

  void addOrder(int shard, int phaseIndex, int template, int instrumentId, long scheduledNs) {
    queuesByShard[shard].addLong(scheduledNs);
    queuesByShard[shard].addLong(
        ((long) phaseIndex << PHASE_SHIFT) | ((long) template << INSTRUMENT_BITS) | instrumentId);
    orderCount++;
  }

  /** Removes the oldest order of {@code shard}, which must have one. */
  void sendFirstOrder(int shard, Sender sender) {
    long scheduledNs = queuesByShard[shard].removeLong();
    long word = queuesByShard[shard].removeLong();
    orderCount--;
    sender.sendOrder(
        (int) (word >>> PHASE_SHIFT), (int) word >>> INSTRUMENT_BITS, (char) word, scheduledNs);
  }

  void clear() {
    Arrays.stream(queuesByShard).forEach(LongArrayQueue::clear);
    orderCount = 0;
  }
}
