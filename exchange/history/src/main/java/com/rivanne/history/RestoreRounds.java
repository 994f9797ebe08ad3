package com.rivanne.history;

/**
 * Marks the round of a restore or a recovery in the argument of {@link ShardHistory#skipSequences}.
 */
public final class RestoreRounds {
  /**
   * The round of a shard's first restore, unless it has had more recoveries. Each round skips a
   * gap, so with equal rounds only the clock orders the restores of different backups.
   */
  public static final long FIRST_RESTORE_ROUND = 16;

  private static final long RESTORE_FLAG = 1L << 62;
  private static final long RECOVERY_FLAG = 1L << 61;
  private static final long STRIDE_FLAG = 1L << 60;

  private RestoreRounds() {}

  /**
   * After such a round, the next entry with a time skips to a sequence that the time determines.
   */
  public static long markAsRestore(long round) {
    return round | RESTORE_FLAG;
  }

  /**
   * With such a round, a restored shard also skips {@link SequenceGaps#RECOVERY_OFFSET} or {@link
   * SequenceGaps#RECOVERY_STRIDE}.
   */
  public static long markAsRecovery(long round) {
    return round | RECOVERY_FLAG | STRIDE_FLAG;
  }

  static boolean isRecovery(long markedRound) {
    return (markedRound & RECOVERY_FLAG) != 0;
  }

  static boolean hasStride(long markedRound) {
    return (markedRound & STRIDE_FLAG) != 0;
  }

  static boolean isRestore(long markedRound) {
    return (markedRound & RESTORE_FLAG) != 0;
  }

  static long getRound(long markedRound) {
    return markedRound & ~(RESTORE_FLAG | RECOVERY_FLAG | STRIDE_FLAG);
  }
}
