package com.rivanne.deployment.planning;

import com.rivanne.console.InputException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The failure domains of the matching nodes: their zones if those suffice, else their racks. */
final class DomainLayout {
  private final List<HostEntry> entries;
  private final int maxNodesPerDomain;
  private final Function<HostEntry, String> domainOfEntry;

  /** Refuses nodes that cannot take equal shares of groups with {@code replicaCount} replicas. */
  DomainLayout(List<HostEntry> entries, int replicaCount) {
    this.entries = entries;
    maxNodesPerDomain = entries.size() / replicaCount;
    boolean doZonesSuffice =
        entries.stream().noneMatch(entry -> entry.zone().isEmpty())
            && groupIndexes(HostEntry::zone).getFirst().size() <= maxNodesPerDomain;
    domainOfEntry = doZonesSuffice ? HostEntry::zone : HostEntry::getRackPath;
    checkLargestGroup(
        groupIndexes(domainOfEntry),
        maxNodesPerDomain,
        "each of a group's " + replicaCount + " replicas needs a zone or rack of its own");
  }

  /**
   * Returns the nodes' indexes in a cyclic order in which any {@code replicaCount} neighbors are in
   * different domains. The domains are assigned round-robin, largest first, into rows of at least
   * that length.
   */
  List<Integer> interleaveDomains() {
    List<Integer> sorted = groupIndexes(domainOfEntry).stream().flatMap(List::stream).toList();
    List<Integer> order = new ArrayList<>();
    for (int row = 0; row < maxNodesPerDomain; row++) {
      for (int index = row; index < sorted.size(); index += maxNodesPerDomain) {
        order.add(sorted.get(index));
      }
    }
    return order;
  }

  /** Returns the indexes of the entries that share a key, the largest group first. */
  private List<List<Integer>> groupIndexes(Function<HostEntry, String> key) {
    return IntStream.range(0, entries.size())
        .boxed()
        .collect(
            Collectors.groupingBy(
                key.compose(entries::get), LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .sorted(Comparator.comparingInt(indexes -> -indexes.size()))
        .toList();
  }

  private void checkLargestGroup(List<List<Integer>> groups, int maxSize, String reason) {
    List<String> hosts =
        groups.getFirst().stream().map(index -> entries.get(index).address().host()).toList();
    if (hosts.size() > maxSize) {
      throw new InputException(
          "the %s nodes on %s share a failure domain, but at most %d of the %d may: %s"
              .formatted(
                  entries.getFirst().role().getLabel(),
                  String.join(", ", hosts),
                  maxSize,
                  entries.size(),
                  reason));
    }
  }
}
