package com.rivanne.raft;

/**
 * The fixed parameters of one replica.
 *
 * @param localId this replica's node ID
 * @param lineageId not 0, and equal to that of an earlier process only if storage holds all that
 *     was synced since that one started
 * @param heartbeatTicks the interval between heartbeats, and between retransmissions
 * @param electionTicks the silence after which a leader counts as lost, unless {@link
 *     LeaderTimeout} shortens it. A campaign that fails is repeated after one to two times this.
 * @param staggerTicks the interval between members' campaigns when the group is known to have no
 *     leader; should exceed a round trip plus a sync
 * @param maxAppendBytes the size limit of one append, which a single entry may exceed
 * @param maxInFlightBytes the unacknowledged bytes at which a leader stops sending to a follower
 */
public record RaftConfig(
    int localId,
    long lineageId,
    int heartbeatTicks,
    int electionTicks,
    int staggerTicks,
    int maxAppendBytes,
    int maxInFlightBytes) {

  public RaftConfig {
    if (lineageId == HardState.NOT_TRUSTED) {
      throw new IllegalArgumentException("lineageId must not be 0");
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
}
