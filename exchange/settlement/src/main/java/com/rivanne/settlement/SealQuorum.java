package com.rivanne.settlement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The seal reports of one shard's replicas, of which only what a majority of the voters reports
 * equally counts. So a diverged replica can neither have its fills settled nor stop the ledger.
 */
public record SealQuorum(List<Vote> votes) {
  /**
   * What one connection has reported of a replica. A node has several votes while peers relay its
   * reports, or while its replica changes event loops.
   *
   * @param voterIds the shard's voters according to this replica, no older than its last seal
   * @param history starts at the epoch that the replica knows to be settled
   */
  public record Vote(int nodeId, List<Integer> voterIds, SealHistory history) {}

  /**
   * Returns whether the nodes that are the keys of {@code voterIdsByNodeId} include a majority of
   * the voters that one of them knows. The memberships of other nodes have no effect, so a stale
   * one blocks nothing, and a single node suffices only if it is the only voter.
   */
  public static boolean isMajority(Map<Integer, List<Integer>> voterIdsByNodeId) {
    return voterIdsByNodeId.values().stream()
        .anyMatch(
            voterIds ->
                2 * voterIds.stream().filter(voterIdsByNodeId::containsKey).count()
                    > voterIds.size());
  }

  /**
   * Returns the quorum's history from {@code firstEpoch}, or null if none agrees on that epoch.
   *
   * @param firstEpoch at least the ledger's settled epoch. No vote starts later, so one that lacks
   *     an epoch lacks all later ones too.
   */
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
    return isMajority(
        votes.stream()
            .filter(vote -> vote.history().getFirstEpoch() > epoch)
            .collect(Collectors.toMap(Vote::nodeId, Vote::voterIds, (first, _) -> first)));
  }

  private static @Nullable FillTotals findTotals(List<Vote> candidates, long epoch) {
    Map<FillTotals, Map<Integer, List<Integer>>> nodesByTotals = new HashMap<>();
    for (Vote vote : candidates) {
      FillTotals totals = vote.history().findTotals(epoch);
      if (totals != null) {
        Map<Integer, List<Integer>> voterIdsByNodeId =
            nodesByTotals.computeIfAbsent(totals, _ -> new HashMap<>());
        voterIdsByNodeId.put(vote.nodeId(), vote.voterIds());
        if (isMajority(voterIdsByNodeId)) {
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
