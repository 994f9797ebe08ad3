package com.rivanne.history.index;

import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;

/**
 * A Bloom filter for any number of hashes of {@link KeyHasher#HASH_BITS} bits, each with a trading
 * day. It is a list of filters, of which each has one day and at least twice the capacity of that
 * day's earlier ones. Not thread-safe.
 */
public final class GrowingFilter {
  // One probe of a full filter in 3,000 is a false positive.
  private static final int BITS_PER_HASH = 20;
  private static final int MIN_CAPACITY = 1 << 12;
  private static final int MAX_CAPACITY = 1 << 24;

  private record Part(int day, BloomFilter filter) {}

  private final List<Part> parts = new ArrayList<>();
  private long dayCapacity;
  // Of the last part.
  private long remainingCapacity;
  private long byteCount;
  private long hashCount;
  private long expectedCount;

  public long getHashCount() {
    return hashCount;
  }

  /** Sizes the next filter for {@code count} further hashes, which spares a probe later ones. */
  public void setExpectedCount(long count) {
    expectedCount = count;
  }

  /** {@code day} must not fall. */
  public void addHash(long hash, int day) {
    if (!parts.isEmpty() && parts.getLast().day() != day) {
      finishDay();
    }
    if (remainingCapacity == 0) {
      remainingCapacity =
          Math.clamp(Math.max(2 * dayCapacity, expectedCount), MIN_CAPACITY, MAX_CAPACITY);
      // Folding needs a size with many divisors.
      remainingCapacity = BitUtil.align(remainingCapacity, MIN_CAPACITY);
      dayCapacity += remainingCapacity;
      addPart(new Part(day, new BloomFilter(remainingCapacity * BITS_PER_HASH)));
    }
    remainingCapacity--;
    hashCount++;
    parts.getLast().filter().addHash(hash);
  }

  /** Frees the unused capacity. */
  public void finishDay() {
    if (remainingCapacity > 0) {
      Part last = parts.removeLast();
      byteCount -= last.filter().getByteCount();
      addPart(new Part(last.day(), last.filter().foldBlocks(BITS_PER_HASH)));
    }
    remainingCapacity = 0;
    dayCapacity = 0;
  }

  /** Returns false only if no day from {@code firstDay} on has {@code hash}. */
  public boolean mightContain(long hash, int firstDay) {
    int matchCount = 0;
    for (int index = parts.size() - 1; index >= 0 && parts.get(index).day() >= firstDay; index--) {
      matchCount += parts.get(index).filter().countMatches(hash);
    }
    return matchCount > 0;
  }

  public long getByteCount() {
    return byteCount;
  }

  private void addPart(Part part) {
    parts.add(part);
    byteCount += part.filter().getByteCount();
  }
}
