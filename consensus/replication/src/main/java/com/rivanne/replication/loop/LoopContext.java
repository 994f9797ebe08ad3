package com.rivanne.replication.loop;

import com.rivanne.raft.ProcessArbiter;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.replication.StateMachineFactory;
import com.rivanne.replication.disk.LoopDisk;
import com.rivanne.replication.leadership.LeadershipFlags;
import com.rivanne.replication.peer.PeerNetwork;
import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import java.util.concurrent.TimeUnit;

/** What the replicas of one event loop share. */
public record LoopContext(
    Host host,
    int loopIndex,
    EventLoop loop,
    TopologyView view,
    int nodeId,
    long lineageId,
    ProcessArbiter arbiter,
    ReplicationConfig config,
    LoopDisk disk,
    PeerNetwork network,
    StateMachineFactory factory,
    LeadershipFlags leadershipFlags) {
  public Topology getCluster() {
    return view.getConfig();
  }

  public long getElectionTimeoutNs() {
    return TimeUnit.MILLISECONDS.toNanos(getCluster().electionTimeoutMs());
  }
}
