package com.rivanne.history;

/**
 * Selects the blocks to load for late cancels that the {@link EndedIdCache} cannot answer, as on a
 * new leader. The cancels of a backlog name the orders of one range of blocks, in any order, so a
 * block is loaded when a second search ends in it. Each block then costs two searches, however old
 * it is and however many cancels name it. Not thread-safe.
 */
final class CancelledBlocks {
  // With the default layout, the blocks of about two million requests.
  private static final int SLOT_COUNT = 4096;

  // A direct-mapped table of the searched blocks' numbers plus 1. Empty until the first search.
  private long[] slots = {};

  /** Notes that a search has ended in {@code blockNumber}, and returns whether one did before. */
  boolean countSearch(long blockNumber) {
    if (slots.length == 0) {
      slots = new long[SLOT_COUNT];
    }
    int index = (int) blockNumber & (SLOT_COUNT - 1);
    boolean wasSearched = slots[index] == blockNumber + 1;
    slots[index] = blockNumber + 1;
    return wasSearched;
  }
}
