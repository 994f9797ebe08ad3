package com.rivanne.matching;

import com.rivanne.codec.ByteReader;

/** Estimates the heap of a shard's snapshot before it is restored. */
public final class SnapshotHeap {
  private SnapshotHeap() {}

  /**
   * Returns the least heap of the restored state and one copy of its orders. Consumes nothing.
   *
   * @param snapshot a snapshot of any release, whose first part the history has consumed
   */
  public static long estimateRestoredBytes(ByteReader snapshot) {
    int byteCount = snapshot.getRemaining();
    var reader = new ByteReader(snapshot.getArray(), snapshot.skipBytes(0), byteCount);
    ShardSnapshotCodec.skipToMarkets(reader);
    // Text IDs, checkpoints and all other parts count with their encoded size.
    return byteCount + Markets.estimateRestoredBytes(reader);
  }
}
