package com.rivanne.history;

import static com.rivanne.history.LocationTable.NO_LOCATION;

import com.rivanne.codec.ByteReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The requests of recently retried blocks, each found with one hash probe. After an outage, clients
 * resend everything from the same few seconds, so decoding a block once answers hundreds of
 * retries.
 *
 * <p>The shards of one event loop, which owns the cache, share its capacity, so a single busy shard
 * can use all of it. It is empty unless requests are being retried. Entries are kept in two
 * generations, so that eviction takes constant time.
 *
 * <p>It holds all requests of each complete block that two searches have read in close succession.
 * In a storm, it loads the whole range of blocks in which the last 16 searches ended, if four
 * searches wait for each block. An event loop's shards share its 4M entries, which are dropped
 * within 20 s, and sooner if they exceed what the ID caches leave of {@link #setMaxBytes}. An entry
 * takes about 36 bytes with a numeric ID. For 20 s after frequent retries, a leader also
 * <em>retains</em> the requests of the last 500 ms with their results, up to 196,608.
 */
public final class RetryCache {
  /** The interval at which the owner calls {@link #evictOldGeneration}. */
  public static final Duration EVICTION_INTERVAL = Duration.ofSeconds(10);

  // About the size of a record with a text ID.
  private static final int RECORD_BYTES = 48;
  private static final int MAX_TRACKED_BLOCK_COUNT = 256;
  // Retries of any age miss every block twice in the end, but only a storm does so before the log
  // has grown by more blocks. Other retries would not repay the decoding of a whole block.
  private static final int MAX_BLOCKS_BETWEEN_MISSES = 1;
  private static final long ENDED_ID_BYTES_PER_CACHED_REQUEST = 24;
  // Of the bytes for all caches, the unused IDs can claim one share, the ended IDs two, and this
  // cache two.
  private static final int SHARE_COUNT = 5;
  // This cache borrows what the others leave of these. They can grow into the last share until the
  // next call of setMaxBytes.
  private static final int BORROWABLE_SHARE_COUNT = 4;
  // A location is the index of a block, and below it the offset of a record.
  private static final int OFFSET_BITS = 22;
  private static final int MAX_BLOCK_COUNT = (1 << (LocationTable.LOCATION_BITS - OFFSET_BITS)) - 1;
  private static final int HEAP_SHARE_DIVISOR = 16;
  // Shared by all caches, because a history keeps its ID when it moves to another event loop.
  private static final AtomicLong LAST_OWNER_ID = new AtomicLong();

  private final int generationCapacity;
  private final long maxShareBytes;
  private final MemoryBudget endedIdBudget = new MemoryBudget(0);
  private final MemoryBudget unusedIdBudget = new MemoryBudget(0);
  private final ByteReader reader = new ByteReader();
  private Generation young = new Generation();
  private Generation old = new Generation();
  private long maxGenerationBytes;

  // Only written, so that the compiler cannot remove the loads of addBlock.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** Creates a cache for an event loop without a heap limit. */
  public RetryCache(int capacity) {
    this(capacity, Long.MAX_VALUE);
  }

  /**
   * Creates a cache for about {@code capacity} requests; 0 disables it.
   *
   * @param loopHeapBytes the node's maximum heap, divided by the number of its event loops
   */
  public RetryCache(int capacity, long loopHeapBytes) {
    generationCapacity = capacity / 2;
    maxShareBytes = loopHeapBytes / HEAP_SHARE_DIVISOR;
    setMaxBytes(Long.MAX_VALUE);
  }

  /**
   * Limits this cache and those of {@link #getEndedIdBudget} and {@link #getUnusedIdBudget}
   * together. They never get more than 5/16 of the loop's heap. The latter two shrink in {@link
   * ShardHistory#trimCaches}.
   */
  public void setMaxBytes(long maxBytes) {
    long shareBytes = Math.min(maxShareBytes, maxBytes / SHARE_COUNT);
    long endedIdBytes = 2L * generationCapacity * ENDED_ID_BYTES_PER_CACHED_REQUEST;
    endedIdBudget.setLimits(Math.min(endedIdBytes, 2 * shareBytes), 2 * shareBytes);
    // The generation that starts last exceeds the limit.
    unusedIdBudget.setLimits(shareBytes, 2 * shareBytes);
    long freeBytes = BORROWABLE_SHARE_COUNT * shareBytes - sumIdCacheBytes();
    maxGenerationBytes = Math.max(shareBytes, freeBytes / 2);
    while (young.getByteCount() + old.getByteCount() > 2 * maxGenerationBytes) {
      evictOldGeneration();
    }
  }

  /** Returns the heap of all that {@link #setMaxBytes} limits. */
  public long estimateHeapBytes() {
    return young.getByteCount() + old.getByteCount() + sumIdCacheBytes();
  }

  private long sumIdCacheBytes() {
    return endedIdBudget.getUsedBytes() + unusedIdBudget.getUsedBytes();
  }

  /**
   * Returns an ID under which nothing is cached yet. A restored history must not see what its
   * predecessor decided after the snapshot. Thread-safe.
   */
  static long createOwnerId() {
    return LAST_OWNER_ID.incrementAndGet();
  }

  /** Returns the memory for the {@link EndedIdCache} of each shard that the loop leads. */
  MemoryBudget getEndedIdBudget() {
    return endedIdBudget;
  }

  /** Returns the memory for the {@link UnusedIdFilter} of each of the loop's shards. */
  MemoryBudget getUnusedIdBudget() {
    return unusedIdBudget;
  }

  /** Drops the older generation and starts a new one. */
  public void evictOldGeneration() {
    old = young;
    young = new Generation();
  }

  /**
   * Reads a cached use with {@code hash} into {@code use}. The caller compares the key.
   *
   * @return false if none is cached, which says nothing about the ID
   */
  boolean findUse(long ownerId, long hash, FirstUse use) {
    return readUse(young, ownerId, hash, use) || readUse(old, ownerId, hash, use);
  }

  /** Notes that a search had to read a block, and returns whether to load that block now. */
  boolean countMiss(long ownerId, long blockNumber, long openBlockNumber) {
    if (young.lastMisses.size() >= MAX_TRACKED_BLOCK_COUNT) {
      young.lastMisses.clear();
    }
    Long lastMiss = young.lastMisses.put(new BlockId(ownerId, blockNumber), openBlockNumber);
    return lastMiss != null
        && openBlockNumber - lastMiss <= MAX_BLOCKS_BETWEEN_MISSES
        && !isLoaded(ownerId, blockNumber);
  }

  /** Returns false if loading the block would add to the cache. */
  boolean isLoaded(long ownerId, long blockNumber) {
    BlockId id = new BlockId(ownerId, blockNumber);
    return generationCapacity == 0
        || young.loadedBlocks.contains(id)
        || old.loadedBlocks.contains(id);
  }

  /** Notes that {@link #addBlock} will follow for the block. */
  void startLoading(long ownerId, long blockNumber) {
    young.loadedBlocks.add(new BlockId(ownerId, blockNumber));
  }

  void addBlock(long ownerId, DecodedBlock block) {
    byte[] records = block.copyRecords();
    // The partitions of the table double at about the same time, so the last step can exceed this.
    if (young.requestCount >= generationCapacity
        || young.blocks.size() == MAX_BLOCK_COUNT
        || young.getByteCount() + records.length > maxGenerationBytes) {
      evictOldGeneration();
    }
    long blockLocation = (long) young.blocks.size() << OFFSET_BITS;
    young.blocks.add(new CachedBlock(ownerId, records));
    young.recordByteCount += records.length;
    young.requestCount += block.getCount();
    long sum = 0;
    for (int index = 0; index < block.getCount(); index++) {
      sum += young.locations.preloadSlot(block.getHash(index));
    }
    loadSink = sum;
    for (int index = 0; index < block.getCount(); index++) {
      young.locations.setLocation(block.getHash(index), blockLocation + block.getOffset(index));
    }
  }

  /** Reads what {@link #findUse} needs into the CPU cache, and returns an arbitrary value. */
  long preloadUses(long[] hashes, int hashCount) {
    return young.preloadUses(hashes, hashCount) + old.preloadUses(hashes, hashCount);
  }

  private boolean readUse(Generation generation, long ownerId, long hash, FirstUse use) {
    long location =
        generation.requestCount == 0 ? NO_LOCATION : generation.locations.getLocation(hash);
    if (location == NO_LOCATION) {
      return false;
    }
    CachedBlock block = generation.getBlock(location);
    int offset = getOffset(location);
    use.readFrom(reader.wrap(block.records(), offset, block.records().length - offset));
    return block.ownerId() == ownerId;
  }

  private static int getOffset(long location) {
    return (int) location & ((1 << OFFSET_BITS) - 1);
  }

  private record BlockId(long ownerId, long blockNumber) {}

  private record CachedBlock(long ownerId, byte[] records) {}

  private static final class Generation {
    final LocationTable locations = new LocationTable();
    final List<CachedBlock> blocks = new ArrayList<>();
    // The open block at each block's last miss.
    final Map<BlockId, Long> lastMisses = new HashMap<>();
    final Set<BlockId> loadedBlocks = new HashSet<>();
    int requestCount;
    long recordByteCount;

    long getByteCount() {
      return recordByteCount + locations.getByteCount();
    }

    CachedBlock getBlock(long location) {
      return blocks.get((int) (location >>> OFFSET_BITS));
    }

    long preloadUses(long[] hashes, int hashCount) {
      long sum = 0;
      if (requestCount == 0) {
        return sum;
      }
      for (int index = 0; index < hashCount; index++) {
        sum += locations.preloadSlot(hashes[index]);
      }
      for (int index = 0; index < hashCount; index++) {
        long location = locations.getLocation(hashes[index]);
        if (location != NO_LOCATION) {
          byte[] records = getBlock(location).records();
          int offset = getOffset(location);
          sum += records[offset] + records[Math.min(offset + RECORD_BYTES, records.length - 1)];
        }
      }
      return sum;
    }
  }
}
