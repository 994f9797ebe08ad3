package com.rivanne.history;

import com.rivanne.storage.ReadMode;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link RequestSearch} over the blocks that the index lists and the one that may have the
 * ID unindexed, as of the moment of construction. Used by one thread at a time.
 *
 * @param unindexed null if the ID is certainly not unindexed
 */
record RequestLookup(
    RequestSearch search, CandidateBlocks indexed, @Nullable RisingIdSearch unindexed) {
  /** Searches as far as possible without blocking, and returns whether the search is over. */
  boolean searchMemory() {
    if (unindexed == null) {
      return indexed.searchMemory(search);
    }
    boolean located = unindexed.searchMemory();
    FirstUse use = unindexed.getUse(search.getInstrumentId());
    if (use != null && search.getScope().isDecidedBy(use)) {
      search.addUse(use, unindexed.getBlockNumber());
      return true;
    }
    return indexed.searchMemory(search) && (search.isOver() || (located && use == null));
  }

  /** Finishes the search. If {@code mode} prevents that, only a new lookup can. */
  void searchAll(ReadMode mode) {
    // An unindexed use is the earliest, and the search takes blocks newest first.
    if (!indexed.searchAll(search, mode) && unindexed != null) {
      unindexed.searchAll(mode);
      FirstUse use = unindexed.getUse(search.getInstrumentId());
      if (use != null) {
        search.addUse(use, unindexed.getBlockNumber());
      }
    }
  }
}
