package com.rivanne.replication.leadership;

import com.rivanne.raft.RaftReplica;
import com.rivanne.replicationapi.Topology;
import com.rivanne.transport.NodeEvent;

/** Logs each change of the leader that one replica knows. Owned by the replica's event loop. */
public final class LeaderLog {
  private int leaderId = RaftReplica.NO_LEADER;
  private long term;

  public void logChange(Topology cluster, int groupId, RaftReplica raft) {
    boolean reelected = leaderId != RaftReplica.NO_LEADER && raft.getTerm() != term;
    if (raft.getLeaderId() != leaderId || reelected) {
      leaderId = raft.getLeaderId();
      term = raft.getTerm();
      NodeEvent.LEADER_CHANGED.logEvent(
          "group",
          cluster.getGroupName(groupId),
          "term",
          term,
          "leader",
          cluster.findNode(leaderId).map(Topology.Node::name).orElse("none"));
    }
  }
}
