package com.rivanne.history;

import com.rivanne.cluster.history.ShardHead;

/** Finds where an epoch starts in the event log, by a binary search over its blocks. Blocks. */
final class EpochSearch {
  private EpochSearch() {}

  /** Returns the position before the first event of {@code epoch} or later in {@code range}. */
  static ShardHead findEpochStart(BlockRange range, long epoch) {
    long blockNumber = range.findLastBlock(block -> startsBefore(block, epoch));
    EventDecoder decoder = new EventDecoder(range.readBlock(blockNumber));
    long nextSequence;
    long fillCount;
    do {
      nextSequence = decoder.getNextSequence();
      fillCount = decoder.getEvent().fillCount;
    } while (decoder.readNextEvent() && decoder.getEvent().epoch < epoch);
    return new ShardHead(nextSequence - 1, fillCount, epoch);
  }

  private static boolean startsBefore(byte[] block, long epoch) {
    EventDecoder decoder = new EventDecoder(block);
    return decoder.readNextEvent() && decoder.getEvent().epoch < epoch;
  }
}
