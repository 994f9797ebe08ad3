package com.rivanne.settlement;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The seal reports of one shard's replicas, of which only what {@code quorumSize} nodes report
 * equally counts. So a diverged replica can neither have its fills settled nor stop the ledger.
 */
public record SealQuorum(List<Vote> votes, int quorumSize) {
  /**
   * What one connection has reported. A node has two votes while its replica changes event loops.
   *
   * @param history starts at the epoch that the replica knows to be settled
   */
  public record Vote(int nodeId, SealHistory history) {}

  /** Returns the quorum's history from {@code firstEpoch}, or null if none agrees on that epoch. */
  public @Nullable SealHistory findHistoryFrom(long firstEpoch) {
    NavigableMap<Long, FillTotals> totalsByEpoch = new TreeMap<>();
    List<Vote> agreeing = votes;
    long epoch = firstEpoch;
    for (FillTotals totals = findTotals(agreeing, epoch);
        totals != null;
        totals = findTotals(agreeing, ++epoch)) {
      if (totalsByEpoch.isEmpty() || !totalsByEpoch.lastEntry().getValue().equals(totals)) {
        totalsByEpoch.put(epoch, totals);
      }
      agreeing = selectVotes(agreeing, epoch, totals);
    }
    return totalsByEpoch.isEmpty() ? null : new SealHistory(totalsByEpoch, epoch - 1);
  }

  /** Returns whether a quorum has seen an epoch after {@code epoch} settle. */
  public boolean hasSettledAfter(long epoch) {
    return votes.stream()
            .filter(vote -> vote.history().getFirstEpoch() > epoch)
            .map(Vote::nodeId)
            .distinct()
            .count()
        >= quorumSize;
  }

  private @Nullable FillTotals findTotals(List<Vote> candidates, long epoch) {
    Map<FillTotals, Set<Integer>> nodeIdsByTotals = new HashMap<>();
    for (Vote vote : candidates) {
      FillTotals totals = vote.history().findTotals(epoch);
      if (totals != null) {
        Set<Integer> nodeIds = nodeIdsByTotals.computeIfAbsent(totals, _ -> new HashSet<>());
        nodeIds.add(vote.nodeId());
        if (nodeIds.size() >= quorumSize) {
          return totals;
        }
      }
    }
    return null;
  }

  private static List<Vote> selectVotes(List<Vote> candidates, long epoch, FillTotals totals) {
    return candidates.stream()
        .filter(vote -> totals.equals(vote.history().findTotals(epoch)))
        .toList();
  }
}
