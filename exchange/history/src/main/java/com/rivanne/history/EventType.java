package com.rivanne.history;

/** The kinds of event in a shard's history. */
enum EventType {
  ACCEPTED(1),
  REPLACED(1),
  /** Unless a cancel asked for it, its request is a cancel without an ID of its own. */
  CANCELLED(1),
  /** Has no report, and follows the cancellations that it caused. */
  MASS_CANCELLED(1),
  /** Has no report, but takes a sequence so that a block holds a bounded number of events. */
  REJECTED(1),
  /** Takes the sequence of the aggressor's report and then that of the resting order's. */
  FILL(2),
  /**
   * A fill between two resting orders. The buyer is the event's own order and has the first
   * sequence. Of the request, only the firm, the instrument and the ID are valid.
   */
  AUCTION_FILL(2),
  /**
   * The reversal of a fill. Takes the sequence of the buyer's report and then that of the seller's.
   */
  BUST(2),
  /** Shares that a split moves between a firm and the venue account. Has no report. */
  TRANSFER(1),
  /** The unfilled remainder of an order did not rest. */
  EXPIRED(1),
  /** Restates the current request at the start of a block, so that each block decodes alone. */
  CONTINUATION(0),
  /** Has no report, and fills the last block of a trading day. */
  PADDING(1),
  /** Has no report, and takes the sequences that a forced recovery skips. */
  GAP(1 + SequenceGaps.SKIPPED_SEQUENCE_COUNT);

  private final long sequenceCount;

  EventType(long sequenceCount) {
    this.sequenceCount = sequenceCount;
  }

  /** Returns whether the event brings a request of its own, which may have no ID. */
  boolean startsRequest() {
    return switch (this) {
      case ACCEPTED, REPLACED, CANCELLED, MASS_CANCELLED, REJECTED -> true;
      case FILL, AUCTION_FILL, BUST, TRANSFER, EXPIRED, CONTINUATION, GAP, PADDING -> false;
    };
  }

  boolean isFill() {
    return this == FILL || this == AUCTION_FILL;
  }

  long getSequenceCount() {
    return sequenceCount;
  }
}
