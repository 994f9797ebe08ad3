package com.rivanne.history.index;

import java.util.List;

/**
 * The filters of an index at one moment. Any thread may probe them while the index grows, because
 * their bits are only ever set. The owner must not clear any of {@code tables} meanwhile.
 *
 * @param tables those whose request keys are not in the filter of one of {@code segments}
 */
public record IndexFilters(List<RecentTable> tables, List<IndexSegment> segments) {
  /** Runs on the owner of {@code tables}. */
  public static IndexFilters captureFilters(List<RecentTable> tables, List<IndexSegment> segments) {
    tables.forEach(RecentTable::linkRequestKeys);
    return new IndexFilters(List.copyOf(tables), List.copyOf(segments));
  }

  /** Reads the filters of {@code hashes} into the CPU cache, and returns an arbitrary value. */
  public long preloadHashes(long[] hashes, int hashCount) {
    long sum = 0;
    for (int index = 0; index < tables.size(); index++) {
      sum += tables.get(index).preloadHashes(hashes, hashCount);
    }
    for (int index = 0; index < segments.size(); index++) {
      sum += segments.get(index).preloadHashes(hashes, hashCount);
    }
    return sum;
  }

  /** Sets the flag of each request hash that the index may have had at the capture to 1. */
  public void flagHashes(long[] hashes, int hashCount, byte[] flags) {
    for (int index = 0; index < tables.size(); index++) {
      tables.get(index).flagFilterMatches(hashes, hashCount, flags);
    }
    for (int index = 0; index < segments.size(); index++) {
      segments.get(index).flagHashes(hashes, hashCount, flags);
    }
  }
}
