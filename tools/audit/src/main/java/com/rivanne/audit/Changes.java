package com.rivanne.audit;

import java.math.BigInteger;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Long2LongCounterMap;

/**
 * Exact sums by firm and asset. A sum is a wrapping long plus its number of overflows, which is
 * deliberately not how netting counts. Not thread-safe.
 */
final class Changes {
  private static final float LOAD_FACTOR = 0.7f;

  // Both maps drop a key whose value returns to zero.
  private final Long2LongCounterMap wrappedSums;
  private final Long2LongCounterMap overflowCounts = new Long2LongCounterMap(0);

  Changes(int initialCapacity) {
    wrappedSums = new Long2LongCounterMap(initialCapacity, LOAD_FACTOR, 0);
  }

  /** Returns the key of a firm's cash or position. */
  static long createKey(int firm, int asset) {
    return ((long) firm << Integer.SIZE) | Integer.toUnsignedLong(asset);
  }

  static int getFirm(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  static int getAsset(long key) {
    return (int) key;
  }

  void addAmount(long key, long amount) {
    long previous = wrappedSums.getAndAdd(key, amount);
    if (Long.compare(previous + amount, previous) != Long.signum(amount)) {
      overflowCounts.getAndAdd(key, Long.signum(amount));
    }
  }

  /** Removes and returns a sum, which is zero for an unknown key. */
  BigInteger removeSum(long key) {
    BigInteger wrappedSum = BigInteger.valueOf(wrappedSums.remove(key));
    return overflowCounts.isEmpty()
        ? wrappedSum
        : BigInteger.valueOf(overflowCounts.remove(key)).shiftLeft(Long.SIZE).add(wrappedSum);
  }

  /** Returns the keys whose sums are not zero. */
  Set<Long> getKeys() {
    Set<Long> keys = new TreeSet<>();
    wrappedSums.forEach((key, _) -> keys.add(key));
    overflowCounts.forEach((key, _) -> keys.add(key));
    return keys;
  }
}
