package com.rivanne.history;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A block that takes no more events. The writer normally packs its rows, but the event loop does so
 * if it needs the payload first. Both may do it at once, with equal results.
 */
final class CompleteBlock {
  private @Nullable EventRows rows;
  private volatile byte @Nullable [] payload;

  CompleteBlock(byte[] payload) {
    this.payload = payload;
  }

  CompleteBlock(EventRows rows) {
    this.rows = rows;
  }

  /** Call on the event loop, or on the writer before {@link #releaseRows}. */
  byte[] getPayload() {
    byte[] result = payload;
    if (result == null) {
      result = Objects.requireNonNull(rows).packRows();
      payload = result;
    }
    return result;
  }

  /** Returns the rows for reuse, if it has any. Call once the block has been written. */
  @Nullable EventRows releaseRows() {
    EventRows released = rows;
    rows = null;
    return released;
  }
}
