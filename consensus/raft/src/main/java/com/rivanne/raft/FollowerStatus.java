package com.rivanne.raft;

/**
 * A leader's view of one follower.
 *
 * @param matchIndex the highest index that the follower's current boot has acknowledged as durable
 * @param responsive whether it has answered within the election timeout
 * @param electable whether it is responsive, trusted and allowed to campaign
 * @param needsSnapshot whether the entries that it needs next have been compacted
 * @param connectivity the value that it last reported; see {@link RaftReplica#setConnectivity}
 */
public record FollowerStatus(
    int nodeId,
    long matchIndex,
    boolean responsive,
    boolean electable,
    boolean needsSnapshot,
    int connectivity) {}
