package com.rivanne.history.index;

/** A {@link RecentTable} that takes no more entries, until its run has been written. */
public final class FullTable {
  private final RecentTable table;
  private volatile boolean inSegmentFilter;

  public FullTable(RecentTable table) {
    this.table = table;
  }

  /** Returns whether the filter of the table's segment has all its request keys. Thread-safe. */
  public boolean isInSegmentFilter() {
    return inSegmentFilter;
  }

  void setInSegmentFilter() {
    inSegmentFilter = true;
  }

  /** The event loop reuses the result once the run is written. */
  RecentTable getTable() {
    return table;
  }
}
