package com.rivanne.raft;

import java.util.List;

/**
 * One replica's view of its group.
 *
 * @param isCurrent see {@link RaftReplica#isCurrent}
 * @param awaitedIds the peers that have not answered the current handshake or campaign, or this
 *     leader within the election timeout
 */
public record RaftStatus(
    RaftRole role,
    long term,
    Trust trust,
    boolean isCurrent,
    WaitReason waitReason,
    List<Integer> awaitedIds,
    Membership membership) {}
