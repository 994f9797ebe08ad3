package com.rivanne.replication;

import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import java.util.concurrent.TimeUnit;

/** What the replicas of one event loop share. */
record LoopContext(
    Host host,
    int loopIndex,
    EventLoop loop,
    TopologyView view,
    int nodeId,
    ReplicationConfig config,
    LoopDisk disk,
    PeerNetwork network,
    StateMachineFactory factory,
    LeadershipFlags leadershipFlags) {
  Topology getCluster() {
    return view.getConfig();
  }

  long getElectionTimeoutNs() {
    return TimeUnit.MILLISECONDS.toNanos(getCluster().electionTimeoutMs());
  }
}
