package com.rivanne.history;

/** Limits a search to the newest few of its blocks below a bound. Used by one thread at a time. */
final class SearchStep implements CandidateBlocks.BlockSearch {
  private final CandidateBlocks.BlockSearch search;
  private long endBlock;
  private int remainingCount;
  private boolean suspended;

  SearchStep(CandidateBlocks.BlockSearch search, long endBlock, int maxBlockCount) {
    this.search = search;
    this.endBlock = endBlock;
    remainingCount = maxBlockCount;
  }

  /** Returns whether the step has ended at its limit, before the end of the search. */
  boolean isSuspended() {
    return suspended;
  }

  long getNextEndBlock() {
    return endBlock;
  }

  @Override
  public boolean searchBlock(BlockRange block) {
    if (block.firstBlock() >= endBlock) {
      return false;
    }
    if (remainingCount-- == 0) {
      suspended = true;
      return true;
    }
    endBlock = block.firstBlock();
    return search.searchBlock(block);
  }
}
