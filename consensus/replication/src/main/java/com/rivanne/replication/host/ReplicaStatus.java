package com.rivanne.replication.host;

import com.rivanne.raft.RaftStatus;
import com.rivanne.replicationapi.Compatibility;
import com.rivanne.replicationapi.DiskCondition;

/**
 * The state of one replica.
 *
 * @param caughtUp whether the state machine runs and has applied nearly all committed entries
 * @param leading whether it leads and has applied every entry of earlier terms
 * @param needsOperatorEntries whether its state machine waits for the rest of a forced recovery
 */
public record ReplicaStatus(
    int groupId,
    RaftStatus raft,
    long appliedIndex,
    boolean caughtUp,
    boolean leading,
    boolean needsOperatorEntries,
    DiskCondition disk,
    Compatibility compatibility) {}
