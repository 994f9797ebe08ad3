package com.rivanne.verification.check;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The highest value seen up to each point in time, starting at 0. */
final class RunningMaximum {
  private final NavigableMap<Long, Long> maximaByTimeNs = new TreeMap<>();

  /** Values must be added in time order. */
  void addValue(long timeNs, long value) {
    if (value > getMaximumAt(timeNs)) {
      maximaByTimeNs.put(timeNs, value);
    }
  }

  long getMaximumAt(long timeNs) {
    Map.Entry<Long, Long> entry = maximaByTimeNs.floorEntry(timeNs);
    return entry == null ? 0 : entry.getValue();
  }
}
