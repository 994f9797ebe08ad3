package com.rivanne.history;

import static com.rivanne.codec.BitMixer.mixBits;

import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a recent gap in a firm's rising IDs is unused. A refused order leaves such a gap, and
 * its cancel or its resend would need a {@link RisingIdSearch}, which costs about 50 orders. So an
 * overloaded shard would serve less the more it refused. Owned by the shard's event loop.
 *
 * <p>A generation holds each counter's highest ID at its start, and a Bloom filter of the IDs that
 * its requests use. An ID above the former, and in no filter from there on, is unused. The filter
 * is enabled only while requests name gaps. Any client can cause that on every replica, so no
 * generation starts while the event loop's filters exceed their budget.
 *
 * <p>The filters cover up to 4,000,000 of the latest IDs. All of them together take up to 1/16 of
 * the heap.
 */
final class UnusedIdFilter {
  // With the default size, they reach back 3.5 million requests. A cancel is that late only if its
  // client has a backlog of seconds.
  private static final int MAX_GENERATION_COUNT = 8;
  private static final long MISS_WINDOW_US = TimeUnit.SECONDS.toMicros(1);
  private static final long IDLE_TIMEOUT_US = TimeUnit.SECONDS.toMicros(10);
  // Allocating the filter for so many keys costs about one search.
  private static final int KEYS_PER_ENABLING_MISS = 16_384;
  // With five bits for a key, one lookup in 2,000 has a false positive in a full generation.
  private static final int KEYS_PER_WORD = 2;
  private static final int BITS_PER_KEY = 5;
  private static final int BIT_INDEX_BITS = 6;
  private static final int BUFFER_SIZE = 64;

  private static final class Generation {
    private final MemoryKeyHasher hasher;
    private final FirmIdTable earlierIds;
    private final long[] words;

    Generation(MemoryKeyHasher hasher, FirmIdTable earlierIds, int keyCount) {
      this.hasher = hasher;
      this.earlierIds = earlierIds;
      words = new long[BitUtil.findNextPositivePowerOfTwo(keyCount / KEYS_PER_WORD)];
    }

    long getByteCount() {
      return (long) words.length * Long.BYTES + earlierIds.estimateHeapBytes();
    }

    void addHashes(long[] hashes, int hashCount) {
      for (int index = 0; index < hashCount; index++) {
        words[getWordIndex(hashes[index])] |= getBits(hashes[index]);
      }
    }

    boolean mightContainKey(OrderRequest request, ClientOrderId id) {
      long hash = hashKey(request, id);
      return (~words[getWordIndex(hash)] & getBits(hash)) == 0;
    }

    long hashKey(OrderRequest request, ClientOrderId id) {
      return mixBits(hasher.hashKey(request.getFirm(), request.getInstrumentId(), id));
    }

    private int getWordIndex(long hash) {
      return (int) (hash >>> Integer.SIZE) & (words.length - 1);
    }

    private static long getBits(long hash) {
      long bits = 0;
      for (int index = 0; index < BITS_PER_KEY; index++) {
        bits |= 1L << (hash >>> (BIT_INDEX_BITS * index));
      }
      return bits;
    }
  }

  private final Supplier<MemoryKeyHasher> hasher;
  private final Supplier<Supplier<FirmIdTable>> highestIds;
  private final int generationKeyCount;
  // Oldest first. The last is current.
  private final List<Generation> generations = new ArrayList<>();
  // Null while the filter is disabled.
  private @Nullable Generation current;
  // Of the latest keys, which enter the current generation together so that their misses overlap.
  private final long[] bufferedHashes = new long[BUFFER_SIZE];
  private MemoryBudget budget;
  private int bufferedCount;
  private int keyCount;
  private int missCount;
  private long timeUs;
  private long missWindowStartUs;
  private long lastUseTimeUs;

  /** {@code highestIds} returns a {@link FirmIdTable#captureCopy} of each counter's highest ID. */
  UnusedIdFilter(
      Supplier<MemoryKeyHasher> hasher,
      Supplier<Supplier<FirmIdTable>> highestIds,
      MemoryBudget budget,
      int generationKeyCount) {
    this.hasher = hasher;
    this.budget = budget;
    this.highestIds = highestIds;
    this.generationKeyCount = generationKeyCount;
  }

  /** Moves the filter's memory to the budget of another event loop. */
  void setBudget(MemoryBudget newBudget) {
    long byteCount = generations.stream().mapToLong(Generation::getByteCount).sum();
    budget.addUsedBytes(-byteCount);
    budget = newBudget;
    budget.addUsedBytes(byteCount);
  }

  /** Sets the log's time. */
  void setTime(long newTimeUs) {
    timeUs = newTimeUs;
    if (current != null && timeUs - lastUseTimeUs > IDLE_TIMEOUT_US) {
      disable();
    }
  }

  /** Frees the filter if the budget has shrunk far below its use. */
  void trimGenerations() {
    if (budget.isReserveExceeded()) {
      disable();
    }
  }

  boolean isEnabled() {
    return current != null;
  }

  void disable() {
    current = null;
    while (!generations.isEmpty()) {
      removeOldestGeneration();
    }
    bufferedCount = 0;
  }

  /**
   * Notes that a request has named a gap, for which a leader needs a search without this filter.
   */
  void recordMiss() {
    if (timeUs - missWindowStartUs > MISS_WINDOW_US) {
      missWindowStartUs = timeUs;
      missCount = 0;
    }
    if (++missCount > generationKeyCount / KEYS_PER_ENABLING_MISS) {
      lastUseTimeUs = timeUs;
      if (current == null) {
        startGeneration();
      }
    }
  }

  /** Must follow each {@link HistoryKeys#addOwnId} and {@link HistoryKeys#addUsedUpId}. */
  void addId(OrderRequest request, ClientOrderId id) {
    if (current != null) {
      bufferedHashes[bufferedCount++] = current.hashKey(request, id);
      if (++keyCount == generationKeyCount) {
        startGeneration();
      } else if (bufferedCount == BUFFER_SIZE) {
        flushBuffer();
      }
    }
  }

  /** Returns true only if {@code id} is unused for the firm and instrument of {@code request}. */
  boolean excludesId(OrderRequest request, ClientOrderId id) {
    flushBuffer();
    int counter = FirmIdTable.getCounter(request.getFirm(), id);
    for (int index = generations.size() - 1; index >= 0; index--) {
      Generation generation = generations.get(index);
      if (generation.mightContainKey(request, id)) {
        return false;
      }
      if (generation.earlierIds.isAbove(counter, id)) {
        lastUseTimeUs = timeUs;
        return true;
      }
    }
    return false;
  }

  private void flushBuffer() {
    if (current != null) {
      current.addHashes(bufferedHashes, bufferedCount);
      bufferedCount = 0;
    }
  }

  private void startGeneration() {
    flushBuffer();
    while (generations.size() == MAX_GENERATION_COUNT
        || (budget.isExceeded() && !generations.isEmpty())) {
      removeOldestGeneration();
    }
    if (budget.isExceeded()) {
      disable();
      return;
    }
    current = new Generation(hasher.get(), highestIds.get().get(), generationKeyCount);
    generations.add(current);
    budget.addUsedBytes(current.getByteCount());
    keyCount = 0;
  }

  private void removeOldestGeneration() {
    budget.addUsedBytes(-generations.removeFirst().getByteCount());
  }
}
