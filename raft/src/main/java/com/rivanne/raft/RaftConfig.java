package com.rivanne.raft;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The fixed parameters of one replica.
 *
 * @param localId this replica's node ID
 * @param memberIds the node IDs of all replicas, in the same order on each; earlier members
 *     campaign first when the group is known to have no leader
 * @param heartbeatTicks the interval between heartbeats, and between retransmissions
 * @param electionTicks the shortest election timeout; the longest is twice this
 * @param staggerTicks the interval between members' campaigns when the group is known to have no
 *     leader; should exceed a round trip plus a sync
 * @param maxAppendBytes the size limit of one append, which a single entry may exceed
 * @param maxInFlightBytes the unacknowledged bytes at which a leader stops sending to a follower
 */
public record RaftConfig(
    int localId,
    List<Integer> memberIds,
    int heartbeatTicks,
    int electionTicks,
    int staggerTicks,
    int maxAppendBytes,
    int maxInFlightBytes) {

  public RaftConfig {
    memberIds = List.copyOf(memberIds);
    if (!memberIds.contains(localId) || memberIds.stream().distinct().count() < memberIds.size()) {
      throw new IllegalArgumentException(
          "memberIds " + memberIds + " must be distinct and contain localId " + localId);
    }
    if (heartbeatTicks < 1 || electionTicks < 2 * heartbeatTicks) {
      throw new IllegalArgumentException(
          "heartbeatTicks %d must be from 1 to half of electionTicks %d"
              .formatted(heartbeatTicks, electionTicks));
    }
    if (staggerTicks < 1 || maxAppendBytes < 1 || maxInFlightBytes < 1) {
      throw new IllegalArgumentException(
          "staggerTicks %d, maxAppendBytes %d and maxInFlightBytes %d must be positive"
              .formatted(staggerTicks, maxAppendBytes, maxInFlightBytes));
    }
  }

  int getMemberCount() {
    return memberIds.size();
  }

  int getMajority() {
    return memberIds.size() / 2 + 1;
  }

  /** Returns the index of {@code nodeId} in {@link #memberIds}, which this package calls a rank. */
  int getRank(int nodeId) {
    for (int rank = 0; rank < memberIds.size(); rank++) {
      if (memberIds.get(rank) == nodeId) {
        return rank;
      }
    }
    throw new IllegalArgumentException("node " + nodeId + " is not in memberIds " + memberIds);
  }

  int getLocalRank() {
    return getRank(localId);
  }

  IntStream getPeerRanks() {
    return IntStream.range(0, memberIds.size()).filter(rank -> memberIds.get(rank) != localId);
  }
}
