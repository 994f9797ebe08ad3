package com.rivanne.history;

import com.rivanne.history.index.IndexSegment;
import com.rivanne.history.index.KeyHasher;
import com.rivanne.storage.ReadMode;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that may mention a key, as of the moment of construction on the event loop. Afterwards
 * one thread at a time may search them.
 */
final class CandidateBlocks {
  private final EventLog log;
  private final long hash;
  // The index can still list archived blocks.
  private final long firstBlock;
  private final List<IndexSegment> segments;
  // Newest first.
  private final Deque<BlockRange> recentBlocks = new ArrayDeque<>();

  // The blocks that were listed before the index had its hash key.
  private final @Nullable CandidateBlocks earlier;
  // The block in which the key was set can be listed under both hashes.
  private long lowestSearchedBlock = Long.MAX_VALUE;

  /** Finds the blocks from {@code fromBlock} on for the key that {@code hashFunction} hashes. */
  static CandidateBlocks findBlocks(
      EventLog log, KeyIndex index, ToLongFunction<KeyHasher> hashFunction, long fromBlock) {
    KeyHasher earlierHasher =
        index.findEarlierHasher(Math.max(fromBlock, log.getFirstBlockNumber()));
    CandidateBlocks earlier =
        earlierHasher == null
            ? null
            : findHashBlocks(log, index, hashFunction.applyAsLong(earlierHasher), fromBlock, null);
    // A collision with an earlier entry would break the order of the search.
    long firstKeyedBlock = Math.max(fromBlock, index.getUnkeyedEndBlock() - 1);
    return findHashBlocks(
        log, index, hashFunction.applyAsLong(index.getHasher()), firstKeyedBlock, earlier);
  }

  /** Finds only the blocks that the captured segments list under {@code hash}. Thread-safe. */
  static CandidateBlocks findStoredBlocks(CapturedKeys keys, long hash, long firstBlock) {
    List<IndexSegment> segments =
        IndexSegment.selectSegments(keys.filters().segments(), hash, firstBlock);
    return new CandidateBlocks(keys.log(), hash, firstBlock, segments, null);
  }

  private static CandidateBlocks findHashBlocks(
      EventLog log, KeyIndex index, long hash, long fromBlock, @Nullable CandidateBlocks earlier) {
    long firstBlock = Math.max(fromBlock, log.getFirstBlockNumber());
    var found =
        new CandidateBlocks(log, hash, firstBlock, index.findSegments(hash, firstBlock), earlier);
    Set<Long> blocks = new TreeSet<>(Comparator.reverseOrder());
    index.findRecentBlocks(hash, blocks::add);
    blocks.removeIf(block -> block < firstBlock);
    blocks.forEach(block -> found.recentBlocks.add(log.captureRange(block, 1)));
    return found;
  }

  private CandidateBlocks(
      EventLog log,
      long hash,
      long firstBlock,
      List<IndexSegment> segments,
      @Nullable CandidateBlocks earlier) {
    this.log = log;
    this.hash = hash;
    this.firstBlock = firstBlock;
    this.segments = segments;
    this.earlier = earlier;
  }

  boolean isEmpty() {
    return recentBlocks.isEmpty() && segments.isEmpty() && (earlier == null || earlier.isEmpty());
  }

  /** Searches as far as possible without blocking, and returns whether the search is over. */
  boolean searchMemory(BlockSearch search) {
    while (!recentBlocks.isEmpty() && recentBlocks.getFirst().isCached()) {
      if (searchBlock(search, recentBlocks.removeFirst())) {
        return true;
      }
    }
    return isEmpty();
  }

  /** Searches the remaining blocks, newest first, and returns whether one matched. Blocks. */
  boolean searchAll(BlockSearch search) {
    return searchAll(search, ReadMode.BLOCKING);
  }

  boolean searchAll(BlockSearch search, ReadMode mode) {
    return searchListedBlocks(block -> searchBlock(search, block.withReadMode(mode)), mode)
        || (earlier != null
            && earlier.searchAll(
                block -> block.firstBlock() < lowestSearchedBlock && search.searchBlock(block),
                mode));
  }

  private boolean searchBlock(BlockSearch search, BlockRange block) {
    lowestSearchedBlock = Math.min(lowestSearchedBlock, block.firstBlock());
    return search.searchBlock(block);
  }

  private boolean searchListedBlocks(BlockSearch search, ReadMode mode) {
    for (BlockRange block : recentBlocks) {
      if (search.searchBlock(block)) {
        return true;
      }
    }
    LongPredicate matchesBlock =
        block -> block >= firstBlock && search.searchBlock(log.getStoredBlock(block));
    for (IndexSegment segment : segments) {
      if (segment.searchBlocks(hash, mode, matchesBlock)) {
        return true;
      }
    }
    return false;
  }

  /** Compares the events of a block with the exact key. */
  interface BlockSearch {
    /** Returns whether the search is over. */
    boolean searchBlock(BlockRange block);
  }
}
