package com.rivanne.simulation;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Counts events by name, to show which faults and outcomes a set of runs reached. */
public final class Coverage {
  private final SortedMap<String, Long> countByEvent = new TreeMap<>();

  void countEvent(String event) {
    addCount(event, 1);
  }

  void addCount(String event, long count) {
    countByEvent.merge(event, count, Long::sum);
  }

  public void addCounts(Coverage other) {
    other.countByEvent.forEach(this::addCount);
  }

  public Map<String, Long> getCounts() {
    return countByEvent;
  }
}
