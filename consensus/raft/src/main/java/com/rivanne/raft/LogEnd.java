package com.rivanne.raft;

/** The last entry of a log. */
public record LogEnd(long index, long term) {
  /** The end of a lost log of which nothing is known. No real log is as up to date. */
  public static final LogEnd UNKNOWN = new LogEnd(Long.MAX_VALUE, Long.MAX_VALUE);

  /** Returns a positive number if this log is more up to date than {@code other}. */
  int compareWith(LogEnd other) {
    int termOrder = Long.compare(term, other.term);
    return termOrder != 0 ? termOrder : Long.compare(index, other.index);
  }
}
