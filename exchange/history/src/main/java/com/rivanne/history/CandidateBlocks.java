package com.rivanne.history;

import com.rivanne.history.index.IndexSegment;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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

  CandidateBlocks(EventLog log, KeyIndex index, long hash, long fromBlock) {
    this.log = log;
    this.hash = hash;
    firstBlock = Math.max(fromBlock, log.getFirstBlockNumber());
    segments = index.findSegments(hash, firstBlock);
    Set<Long> blocks = new TreeSet<>(Comparator.reverseOrder());
    index.findRecentBlocks(hash, blocks::add);
    blocks.removeIf(block -> block < firstBlock);
    blocks.forEach(block -> recentBlocks.add(log.captureRange(block, 1)));
  }

  boolean isEmpty() {
    return recentBlocks.isEmpty() && segments.isEmpty();
  }

  /** Searches as far as possible without blocking, and returns whether the search is over. */
  boolean searchMemory(BlockSearch search) {
    while (!recentBlocks.isEmpty() && recentBlocks.getFirst().isCached()) {
      if (search.searchBlock(recentBlocks.removeFirst())) {
        return true;
      }
    }
    return isEmpty();
  }

  /** Searches the remaining blocks, newest first, and returns whether one matched. Blocks. */
  boolean searchAll(BlockSearch search) {
    if (recentBlocks.stream().anyMatch(search::searchBlock)) {
      return true;
    }
    return segments.stream()
        .anyMatch(
            segment ->
                segment.searchBlocks(
                    hash,
                    block -> block >= firstBlock && search.searchBlock(log.getStoredBlock(block))));
  }

  /** Compares the events of a block with the exact key. */
  interface BlockSearch {
    /** Returns whether the search is over. */
    boolean searchBlock(BlockRange block);
  }
}
