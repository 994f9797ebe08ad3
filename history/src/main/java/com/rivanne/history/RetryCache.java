package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;

/**
 * The requests of recently retried blocks, each found with one hash probe. After an outage, clients
 * resend everything from the same few seconds, so decoding a block once answers hundreds of
 * retries.
 *
 * <p>The shards of one event loop, which owns the cache, share its capacity, so a single busy shard
 * can use all of it. It is empty unless requests are being retried. Entries are kept in two
 * generations, so that eviction takes constant time.
 */
public final class RetryCache {
  /** The interval at which the owner calls {@link #evictOldGeneration}. */
  public static final Duration EVICTION_INTERVAL = Duration.ofSeconds(10);

  private static final long NO_LOCATION = -1;
  private static final int MAX_TRACKED_BLOCK_COUNT = 1 << 16;
  // An isolated retry would not repay the decoding of its whole block.
  private static final int MISSES_BEFORE_LOAD = 2;

  private final int generationCapacity;
  private final ByteReader reader = new ByteReader();
  private Generation young = new Generation();
  private Generation old = new Generation();

  /** Creates a cache for about {@code capacity} requests; 0 disables it. */
  public RetryCache(int capacity) {
    generationCapacity = capacity / 2;
  }

  /** Drops the older generation and starts a new one. */
  public void evictOldGeneration() {
    old = young;
    young = new Generation();
  }

  /**
   * Reads a cached use with {@code hash} into {@code use}. The caller compares the key.
   *
   * @param owner identifies the history instance; a restored replica must not see what its
   *     predecessor had decided after the snapshot
   * @return false if none is cached, which says nothing about the ID
   */
  boolean findUse(Object owner, long hash, FirstUse use) {
    return readUse(young, owner, hash, use) || readUse(old, owner, hash, use);
  }

  /** Notes that a search had to read a block, and returns whether to load that block now. */
  boolean countMiss(Object owner, long blockNumber) {
    if (young.missCounts.size() >= MAX_TRACKED_BLOCK_COUNT) {
      young.missCounts.clear();
    }
    return generationCapacity > 0
        && young.missCounts.merge(new BlockId(owner, blockNumber), 1, Integer::sum)
            == MISSES_BEFORE_LOAD;
  }

  void addBlock(Object owner, DecodedBlock block) {
    if (young.requestCount >= generationCapacity) {
      evictOldGeneration();
    }
    long blockLocation = (long) young.blocks.size() << Integer.SIZE;
    young.blocks.add(new CachedBlock(owner, block.copyRecords()));
    young.requestCount += block.getCount();
    for (int index = 0; index < block.getCount(); index++) {
      young
          .getLocations(block.getHash(index))
          .put(block.getHash(index), blockLocation + block.getOffset(index));
    }
  }

  private boolean readUse(Generation generation, Object owner, long hash, FirstUse use) {
    long location =
        generation.requestCount == 0 ? NO_LOCATION : generation.getLocations(hash).get(hash);
    if (location == NO_LOCATION) {
      return false;
    }
    CachedBlock block = generation.blocks.get((int) (location >>> Integer.SIZE));
    int offset = (int) location;
    use.readFrom(reader.wrap(block.records(), offset, block.records().length - offset));
    return block.owner().equals(owner);
  }

  private record BlockId(Object owner, long blockNumber) {}

  private record CachedBlock(Object owner, byte[] records) {}

  private static final class Generation {
    // Many small maps, so that growing one of them does not stall the event loop.
    private static final int PARTITION_COUNT = 61;

    final List<CachedBlock> blocks = new ArrayList<>();
    final Map<BlockId, Integer> missCounts = new HashMap<>();
    int requestCount;
    private final Long2LongHashMap[] partitions = new Long2LongHashMap[PARTITION_COUNT];

    Generation() {
      Arrays.setAll(partitions, _ -> new Long2LongHashMap(NO_LOCATION));
    }

    /** Returns the map from {@code hash} to its index in {@code blocks} and its offset there. */
    Long2LongHashMap getLocations(long hash) {
      return partitions[(int) (hash % PARTITION_COUNT)];
    }
  }
}
