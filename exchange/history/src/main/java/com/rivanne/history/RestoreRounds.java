package com.rivanne.history;

/** Marks the round of a restore in the argument of {@link ShardHistory#skipSequences}. */
public final class RestoreRounds {
  private static final long RESTORE_FLAG = 1L << 62;

  private RestoreRounds() {}

  /**
   * After such a round, the next entry with a time skips to a sequence that the time determines.
   */
  public static long markAsRestore(long round) {
    return round | RESTORE_FLAG;
  }

  static boolean isRestore(long markedRound) {
    return (markedRound & RESTORE_FLAG) != 0;
  }

  static long getRound(long markedRound) {
    return markedRound & ~RESTORE_FLAG;
  }
}
