package com.rivanne.history;

/**
 * Marks the round of a restore or a recovery in the argument of {@link ShardHistory#skipSequences}.
 */
public final class RestoreRounds {
  private static final long RESTORE_FLAG = 1L << 62;
  // Only in entries from before cluster version 5.
  private static final long OFFSET_FLAG = 1L << 61;
  private static final long STRIDE_FLAG = 1L << 60;
  // In every entry from cluster version 5 on.
  private static final long CLOCK_FLAG = 1L << 59;

  private RestoreRounds() {}

  /** After such a round, the next entry with a time skips to the {@link SequenceClock}. */
  public static long markAsRestore(long round) {
    return round | RESTORE_FLAG | CLOCK_FLAG;
  }

  /** As {@link #markAsRestore} in a shard that has ever been restored. */
  public static long markAsRecovery(long round) {
    return round | CLOCK_FLAG;
  }

  static boolean usesClock(long markedRound) {
    return (markedRound & CLOCK_FLAG) != 0;
  }

  static boolean hasOffset(long markedRound) {
    return (markedRound & OFFSET_FLAG) != 0;
  }

  static boolean hasStride(long markedRound) {
    return (markedRound & STRIDE_FLAG) != 0;
  }

  static boolean isRestore(long markedRound) {
    return (markedRound & RESTORE_FLAG) != 0;
  }

  static long getRound(long markedRound) {
    return markedRound & (CLOCK_FLAG - 1);
  }
}
