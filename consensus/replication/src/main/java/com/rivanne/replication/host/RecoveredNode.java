package com.rivanne.replication.host;

import com.rivanne.raft.ProcessArbiter;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.replication.disk.DataDirectory;
import com.rivanne.replication.disk.DataDirectory.StoredReplica;
import com.rivanne.replication.disk.DownloadSpace;
import com.rivanne.replication.disk.PlacementFile;
import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import com.rivanne.storage.Directory;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;

/** A node's storage after recovery, from which each {@link ReplicaHost} starts. Thread-safe. */
public final class RecoveredNode {
  private final Directory root;
  private final TopologyView cluster;
  private final int nodeId;
  private final ReplicationConfig config;
  private final WriteAheadLog log;
  private final long lineageId;
  private final ProcessArbiter arbiter;
  private final Topology.Node node;
  private final ReplicaProvisioner provisioner;
  private final NodeReplicas replicas;
  private final DownloadSpace downloadSpace = new DownloadSpace();
  private final Map<Integer, StoredReplica> replicaByGroupId = new ConcurrentSkipListMap<>();

  /** Reads the write-ahead log and the snapshots in {@code root}. Blocks. */
  public RecoveredNode(
      Host host, Directory root, TopologyView cluster, int nodeId, ReplicationConfig config) {
    this.root = root;
    this.nodeId = nodeId;
    this.config = config;
    DataDirectory directory =
        DataDirectory.open(root, cluster.getConfig(), nodeId, config.wal(), host);
    log = directory.getLog();
    lineageId = directory.getLineageId();
    // A lineage's ID is random, and its processes run one after another on one machine's clock.
    arbiter = new ProcessArbiter((lineageId + host.getEventLoops().getFirst().getTimeNs()) | 1);
    var placements =
        new PlacementHistory(
            cluster,
            new PlacementFile(root, cluster.getConfig().clusterId()),
            host.createWorker("placements", WorkerKind.BACKGROUND));
    this.cluster = placements;
    node = cluster.getConfig().getNode(nodeId);
    provisioner =
        new ReplicaProvisioner(
            root, host.createWorker("provisioner", WorkerKind.BACKGROUND), placements);
    replicas = new NodeReplicas(provisioner, node.eventLoopCount());
    for (StoredReplica stored : directory.recoverReplicas(cluster.getConfig(), nodeId)) {
      if (provisioner.claimRecoveredReplica(stored, nodeId)) {
        replicaByGroupId.put(stored.groupId(), stored);
      }
    }
  }

  public NodeReplicas getReplicas() {
    return replicas;
  }

  ReplicaProvisioner getProvisioner() {
    return provisioner;
  }

  DownloadSpace getDownloadSpace() {
    return downloadSpace;
  }

  Directory getRoot() {
    return root;
  }

  TopologyView getCluster() {
    return cluster;
  }

  int getNodeId() {
    return nodeId;
  }

  ReplicationConfig getConfig() {
    return config;
  }

  long getLineageId() {
    return lineageId;
  }

  ProcessArbiter getArbiter() {
    return arbiter;
  }

  WriteAheadLog getLog() {
    return log;
  }

  /** Removes and returns one loop's replicas, so that their entries are freed once compacted. */
  List<StoredReplica> takeReplicas(int loopIndex) {
    return replicaByGroupId.keySet().stream()
        .filter(groupId -> node.getInitialLoopIndex(groupId) == loopIndex)
        .map(groupId -> Objects.requireNonNull(replicaByGroupId.remove(groupId)))
        .toList();
  }
}
