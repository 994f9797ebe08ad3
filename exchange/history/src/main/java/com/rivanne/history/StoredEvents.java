package com.rivanne.history;

import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.storage.BlockLog;
import java.util.List;

/** Reads a copy of consecutive event blocks outside a replica. Blocks. Thread-safe. */
public final class StoredEvents {
  private final BlockLog blocks;
  private final BlockRange range;

  /** The keys of {@code blocks} count from 0. */
  public StoredEvents(BlockLog blocks) {
    this.blocks = blocks;
    range = new BlockRange(blocks, 0, blocks.getLastKey() + 1, List.of());
  }

  /** Returns the position before the first event of {@code epoch} or later. */
  public ShardHead findEpochStart(long epoch) {
    return EpochSearch.findEpochStart(range, epoch);
  }

  /** Returns the digest that replicas compute for the same range. */
  public long computeDigest(DigestRequest request) {
    DigestScan scan = new DigestScan(request);
    range.visitBlocks(scan::visitBlock);
    return scan.createPage().digest();
  }

  public FillsPage readFills(FillsRequest request) {
    long firstBlock =
        range.findLastBlock(
            block -> new EventDecoder(block).getNextSequence() <= request.afterSequence() + 1);
    FillScan scan = new FillScan(request);
    BlockRange remainder = new BlockRange(blocks, firstBlock, range.getEndBlock(), List.of());
    if (request.selection().bustsOnly()) {
      remainder.visitBlocks(
          block ->
              !EventDecoder.hasBusts(block) || BlockRange.visitEvents(block, scan::visitEvent));
      return scan.createPageThrough(request.throughSequence());
    }
    remainder.visitEvents(scan::visitEvent);
    return scan.createPage();
  }
}
