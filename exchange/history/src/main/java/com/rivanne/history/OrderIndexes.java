package com.rivanne.history;

import com.rivanne.history.layout.HistoryLayout;

/**
 * Maps the sequence of an order to its index in a block's table of stated orders. An order that the
 * block accepted has an index of its own. The others share {@link #OWN_COUNT} further ones.
 */
final class OrderIndexes {
  static final int OWN_COUNT = 1 << HistoryLayout.MAX_SEQUENCES_PER_BLOCK_LOG2;
  static final int COUNT = 2 * OWN_COUNT;

  private OrderIndexes() {}

  /** Returns the index of a new order, or {@link #COUNT} if it follows a gap and so has none. */
  static int computeOwnIndex(long orderSequence, long firstSequence) {
    long offset = orderSequence - firstSequence;
    return offset < OWN_COUNT ? (int) offset : COUNT;
  }

  /** Returns the index of an order that the head with {@code headSequence} names. */
  static int computeIndex(long orderSequence, long firstSequence, long headSequence) {
    long offset = orderSequence - firstSequence;
    long signs = offset | (OWN_COUNT - 1 - offset) | (headSequence - 1 - orderSequence);
    return ((int) offset & (OWN_COUNT - 1)) | ((int) (signs >> 63) & OWN_COUNT);
  }
}
