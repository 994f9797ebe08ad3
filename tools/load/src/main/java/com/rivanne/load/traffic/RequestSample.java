package com.rivanne.load.traffic;

import static com.rivanne.load.traffic.RequestTable.SAMPLE_COUNT;

import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayList;

/**
 * Retains the records of a bounded selection of past requests, by key. Use only one of the two ways
 * to add to it.
 */
final class RequestSample {
  private static final int EVICTION_GROUP_SIZE = 32;

  private final RequestTable table;
  private final int capacity;
  private final LongArrayList keys = new LongArrayList();
  private final long[] evictedKeys = new long[EVICTION_GROUP_SIZE];
  private int evictedCount;
  private long offeredCount;

  RequestSample(RequestTable table, int capacity) {
    this.table = table;
    this.capacity = capacity;
  }

  boolean isEnabled() {
    return capacity > 0;
  }

  /** Keeps the most recent requests. */
  void addAsMostRecent(long key) {
    if (capacity > 0) {
      storeKey((int) (offeredCount++ % capacity), key);
    }
  }

  /** Keeps each request ever offered with equal probability, by reservoir sampling. */
  void addToReservoir(long key, SplittableRandom random) {
    if (capacity > 0) {
      long index = offeredCount < capacity ? offeredCount : random.nextLong(offeredCount + 1);
      offeredCount++;
      if (index < capacity) {
        storeKey((int) index, key);
      }
    }
  }

  /** Returns a random key, or {@link RequestKeys#NONE} if the sample is empty. */
  long drawKey(SplittableRandom random) {
    return keys.isEmpty() ? RequestKeys.NONE : keys.getLong(random.nextInt(keys.size()));
  }

  /** Visits up to {@code maxCount} of the most recent keys, oldest first. */
  void forEachMostRecent(int maxCount, LongConsumer action) {
    for (int age = Math.min(maxCount, keys.size()); age > 0; age--) {
      action.accept(keys.getLong((int) ((offeredCount - age) % capacity)));
    }
  }

  private void storeKey(int index, long key) {
    table.addValue(table.getSlot(key), SAMPLE_COUNT, 1);
    if (index == keys.size()) {
      keys.addLong(key);
    } else {
      evictedKeys[evictedCount++] = keys.setLong(index, key);
      if (evictedCount == evictedKeys.length) {
        releaseEvictedKeys();
      }
    }
  }

  /** In groups, because the records of old requests have left the CPU cache. */
  private void releaseEvictedKeys() {
    table.prefetchRecords(evictedKeys, evictedCount, SAMPLE_COUNT);
    for (int index = 0; index < evictedCount; index++) {
      table.addValue(table.getSlot(evictedKeys[index]), SAMPLE_COUNT, -1);
    }
    evictedCount = 0;
  }
}
