package com.rivanne.history;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/**
 * Finds when orders were accepted, so that the book need not hold a time for each. An order's
 * sequence locates its block. Used by one thread at a time.
 */
final class OrderTimeSearch {
  private static final long MISSING = -1;

  private final Long2LongHashMap timeUsBySequence = new Long2LongHashMap(MISSING);
  private final List<BlockRange> blocks = new ArrayList<>();

  /** Call in the order of sequences. {@code blockNumber} must not be archived. */
  void addOrder(long orderSequence, long blockNumber, EventLog log) {
    timeUsBySequence.put(orderSequence, 0);
    if (blocks.isEmpty() || blocks.getLast().firstBlock() != blockNumber) {
      blocks.add(log.captureRange(blockNumber, 1));
    }
  }

  /** Blocks. */
  void searchBlocks() {
    for (BlockRange block : blocks) {
      block.visitEvents(
          event -> {
            if (event.getType() == EventType.ACCEPTED
                && timeUsBySequence.containsKey(event.sequence)) {
              timeUsBySequence.put(event.sequence, event.timeUs);
            }
            return true;
          });
    }
  }

  /** Returns 0 for an order that was not added or has no time. */
  long getTimeUs(long orderSequence) {
    return timeUsBySequence.getOrDefault(orderSequence, 0);
  }
}
