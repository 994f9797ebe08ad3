package com.rivanne.history;

import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.ClientOrderId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The whole keys of the orders that have ended on a leader during the last seconds of the open day.
 * The longer requests wait, the more cancels name such an order, and searching the history for each
 * would make requests wait still longer. Owned by the shard's event loop, with which it moves.
 *
 * <p>Keys are appended to generations of about one second each, and expire with them.
 *
 * <p>A cancel or replace of an order that is not live must find out whether its original ID was
 * ever used. This cache answers that for every order that ended in the last 10 s. It appends whole
 * keys, 16 bytes for a numeric ID, and indexes them as they are added. Beyond 96 MiB for an event
 * loop, each shard keeps three generations of about a second, or of 4 MiB.
 *
 * <p>Neither limit drops a generation that cancels still name. A backlog reaches further back only
 * gradually, so it meets the oldest generation before that expires, and keeps it and all later
 * ones. Only the budget's reserve, of up to an eighth of the loop's heap, bounds that, at about 25
 * bytes for a request. Beyond it, no generation is guaranteed.
 */
final class EndedIdCache {
  static final int MAX_KEY_WORD_COUNT = 1 + ClientOrderId.TEXT_WORD_COUNT;
  // A client's default timeout. Only a backlog in the application makes a cancel later.
  static final long RETENTION_US = TimeUnit.SECONDS.toMicros(10);
  // A generation is in use for this long after a lookup has found a key in it.
  static final long USE_TIMEOUT_US = TimeUnit.SECONDS.toMicros(3);

  private static final long MIN_GENERATION_DURATION_US = TimeUnit.SECONDS.toMicros(1);
  private static final long MAX_GENERATION_DURATION_US = 4 * MIN_GENERATION_DURATION_US;
  // A shard keeps these also if others have used up the budget.
  private static final int GUARANTEED_GENERATION_COUNT = 3;
  private static final int INSTRUMENT_BITS = 17;
  private static final int FIRM_BITS = 21;
  // The buckets of such a generation stay in the CPU cache while it is filled.
  private static final int PREFERRED_MAX_WORD_COUNT = 1 << 19;
  // Larger generations keep a lookup from visiting more than twice this many.
  private static final int MIN_LARGE_GENERATION_COUNT = 12;

  private final int minCapacity;
  private final long[] soughtKey = new long[MAX_KEY_WORD_COUNT];
  // Oldest first. The last is current.
  private final List<EndedIdGeneration> generations = new ArrayList<>();
  // Null while the cache is disabled.
  private @Nullable EndedIdGeneration current;
  private MemoryKeyHasher hasher;
  private MemoryBudget budget;
  private long byteCount;
  private long timeUs;

  /** {@code minCapacity} is the number of words in the smallest generation, and a power of two. */
  EndedIdCache(MemoryKeyHasher hasher, MemoryBudget budget, int minCapacity) {
    this.hasher = hasher;
    this.budget = budget;
    this.minCapacity = minCapacity;
  }

  boolean isEnabled() {
    return current != null;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Makes {@link #addId} take effect until {@link #disable}. */
  void enable(MemoryKeyHasher newHasher) {
    if (current == null) {
      hasher = newHasher;
      addGeneration(createGeneration(minCapacity));
    }
  }

  /** Removes all keys, and returns their memory to the budget. */
  void disable() {
    generations.clear();
    current = null;
    addBytes(-byteCount);
  }

  /** Moves the cache's memory to the budget of another event loop. */
  void setBudget(MemoryBudget newBudget) {
    budget.addUsedBytes(-byteCount);
    budget = newBudget;
    budget.addUsedBytes(byteCount);
  }

  /** Sets the log's time. Frees the generations that a falling rate has left unused. */
  void setTime(long newTimeUs) {
    timeUs = newTimeUs;
    if (current != null && timeUs - current.getStartTimeUs() > MAX_GENERATION_DURATION_US) {
      startGeneration(Math.max(minCapacity, current.getCapacity() / 2));
    }
  }

  /** Frees the oldest generation, or halves the only one, if the budget's reserve is exceeded. */
  void trimGenerations() {
    if (current == null || !budget.isReserveExceeded()) {
      return;
    }
    if (generations.size() == 1 && current.getCapacity() > minCapacity) {
      addGeneration(createGeneration(current.getCapacity() / 2));
    }
    if (generations.size() > 1) {
      addBytes(-generations.removeFirst().getByteCount());
    }
  }

  /** Reads the memory of the next numeric keys, and returns an arbitrary value. */
  long preloadEnd(int keyCount) {
    return current == null
        ? 0
        : CacheLines.preloadWords(current.getWords(), current.getEndOffset(), 2 * keyCount);
  }

  void addId(int firm, int instrumentId, ClientOrderId id) {
    EndedIdGeneration generation = current;
    if (generation == null || !canEncode(firm, instrumentId, id)) {
      return;
    }
    generation.finishKey(
        encodeKey(firm, instrumentId, id, generation.getWords(), generation.getEndOffset()));
    if (generation.isFull()) {
      startGeneration(computeNextCapacity(generation));
    }
  }

  /** Returns false if the ID is not cached, which says nothing about it. */
  boolean containsId(int firm, int instrumentId, ClientOrderId id) {
    if (current == null || !canEncode(firm, instrumentId, id)) {
      return false;
    }
    encodeKey(firm, instrumentId, id, soughtKey, 0);
    long hash = EndedIdGeneration.hashKey(hasher, soughtKey, 0);
    for (int index = generations.size() - 1; index >= 0; index--) {
      EndedIdGeneration generation = generations.get(index);
      if (generation.containsKey(soughtKey, hash)) {
        generation.setUseEndTimeUs(timeUs + USE_TIMEOUT_US);
        return true;
      }
    }
    return false;
  }

  private int computeNextCapacity(EndedIdGeneration full) {
    boolean isTooSmall = timeUs - full.getStartTimeUs() < MIN_GENERATION_DURATION_US;
    int capacity = full.getCapacity() * (isTooSmall && !budget.isExceeded() ? 2 : 1);
    long shareWordCount = Long.highestOneBit(byteCount / Long.BYTES / MIN_LARGE_GENERATION_COUNT);
    return Math.clamp(
        shareWordCount,
        Math.min(capacity, PREFERRED_MAX_WORD_COUNT),
        EndedIdGeneration.MAX_WORD_COUNT);
  }

  private void startGeneration(int capacity) {
    EndedIdGeneration reusable = null;
    while (canDropOldestGeneration()) {
      EndedIdGeneration dropped = generations.removeFirst();
      addBytes(-dropped.getByteCount());
      reusable = dropped.getCapacity() == capacity ? dropped : reusable;
    }
    addGeneration(reusable == null ? createGeneration(capacity) : reusable);
  }

  private boolean canDropOldestGeneration() {
    if (generations.size() < 2
        || (timeUs < generations.getFirst().getUseEndTimeUs() && !budget.isReserveExceeded())) {
      return false;
    }
    return timeUs - generations.get(1).getStartTimeUs() > RETENTION_US
        || (generations.size() >= GUARANTEED_GENERATION_COUNT && budget.isExceeded());
  }

  private EndedIdGeneration createGeneration(int capacity) {
    return new EndedIdGeneration(hasher, capacity);
  }

  private void addGeneration(EndedIdGeneration generation) {
    generation.restart(timeUs);
    generations.add(generation);
    current = generation;
    addBytes(generation.getByteCount());
  }

  private void addBytes(long addedByteCount) {
    byteCount += addedByteCount;
    budget.addUsedBytes(addedByteCount);
  }

  private static boolean canEncode(int firm, int instrumentId, ClientOrderId id) {
    return ((firm >>> FIRM_BITS) | (instrumentId >>> INSTRUMENT_BITS)) == 0 && !id.isEmpty();
  }

  /** Writes a key, and returns the offset of its end. May overwrite later words. */
  private static int encodeKey(
      int firm, int instrumentId, ClientOrderId id, long[] target, int offset) {
    int textWordCount = (id.getTextLength() + Long.BYTES - 1) / Long.BYTES;
    long scope = ((long) firm << INSTRUMENT_BITS) | instrumentId;
    long fields = (scope << EndedIdGeneration.TEXT_WORD_COUNT_BITS) | textWordCount;
    target[offset] = Long.MIN_VALUE | (fields << EndedIdGeneration.LINK_BITS);
    if (textWordCount == 0) {
      target[offset + 1] = id.getNumber();
      return offset + 2;
    }
    id.copyTextWords(target, offset + 1);
    return offset + 1 + textWordCount;
  }
}
