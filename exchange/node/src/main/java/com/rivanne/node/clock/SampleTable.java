package com.rivanne.node.clock;

import com.rivanne.node.clock.ClusterClock.Sample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The latest sample of each node's clock. Consecutive node IDs with one sample share an entry. */
final class SampleTable {
  // An entry applies from its node ID up to that of the next entry. The last one is empty.
  private final NavigableMap<Integer, Optional<Sample>> samplesByFirstNodeId =
      new TreeMap<>(Map.of(Integer.MIN_VALUE, Optional.empty()));

  /** Stores {@code sample} for each node from {@code firstNodeId} on that has no later one. */
  void addSample(int firstNodeId, Sample sample) {
    int endNodeId = firstNodeId + sample.nodeCount();
    samplesByFirstNodeId.put(endNodeId, findSample(endNodeId));
    samplesByFirstNodeId.put(firstNodeId, findSample(firstNodeId));
    var entries = samplesByFirstNodeId.subMap(firstNodeId, endNodeId).entrySet().iterator();
    boolean previousReplaced = false;
    while (entries.hasNext()) {
      Map.Entry<Integer, Optional<Sample>> entry = entries.next();
      boolean replaced = entry.getValue().filter(stored -> stored.isLaterThan(sample)).isEmpty();
      if (replaced && previousReplaced) {
        entries.remove();
      } else if (replaced) {
        entry.setValue(Optional.of(sample));
      }
      previousReplaced = replaced;
    }
  }

  /** Returns samples that count each node of {@code sortedNodeIds} at most once, and no other. */
  List<Sample> listSamples(int[] sortedNodeIds) {
    List<Sample> samples = new ArrayList<>();
    int endIndex = sortedNodeIds.length;
    for (var entry : samplesByFirstNodeId.descendingMap().entrySet()) {
      int searchResult = Arrays.binarySearch(sortedNodeIds, entry.getKey());
      int startIndex = searchResult < 0 ? ~searchResult : searchResult;
      if (startIndex < endIndex && entry.getValue().isPresent()) {
        samples.add(entry.getValue().get().withNodeCount(endIndex - startIndex));
      }
      endIndex = startIndex;
    }
    return samples;
  }

  Optional<Sample> findSample(int nodeId) {
    return samplesByFirstNodeId.floorEntry(nodeId).getValue();
  }
}
