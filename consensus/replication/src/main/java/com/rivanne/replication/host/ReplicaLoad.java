package com.rivanne.replication.host;

/**
 * A sample of one replica for load balancing.
 *
 * @param loopIndex the event loop that owns the replica
 * @param ready whether it is trusted, caught up and on a healthy disk
 * @param appendedBytes the payload bytes that it has appended to its log since it started
 */
public record ReplicaLoad(
    int groupId, int loopIndex, boolean leading, boolean ready, long appendedBytes) {}
