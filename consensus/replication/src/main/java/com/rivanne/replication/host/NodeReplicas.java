package com.rivanne.replication.host;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.HeapUsage;
import com.rivanne.replication.leadership.LeadershipFlags;
import com.rivanne.transport.Host;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The replicas of one node, whichever event loops own them. Thread-safe. */
public final class NodeReplicas {
  // Measured: the classes, configuration, connections and write buffers of a process.
  private static final long PROCESS_BYTES = 18L << 20;

  private final Map<Integer, HostedReplica> replicaByGroupId = new ConcurrentSkipListMap<>();
  private final Map<Integer, ReplicaHost> hostByLoopIndex = new ConcurrentSkipListMap<>();
  private final ReplicaProvisioner provisioner;
  private final LeadershipFlags leadershipFlags;
  private final UploadBudget uploadBudget = new UploadBudget();
  private final UploadPacer uploadPacer =
      new UploadPacer(() -> getLoads().stream().mapToLong(ReplicaLoad::appendedBytes).sum());

  NodeReplicas(ReplicaProvisioner provisioner, int loopCount) {
    this.provisioner = provisioner;
    leadershipFlags =
        new LeadershipFlags(loopCount, () -> getLoads().stream().allMatch(ReplicaLoad::ready));
  }

  /** Returns the groups with data on this node, including those being created or deleted. */
  public List<Integer> getStoredGroupIds() {
    return provisioner.getClaimedGroupIds();
  }

  /** Returns the latest sample of each replica, in order of group ID. */
  public List<ReplicaLoad> getLoads() {
    return replicaByGroupId.values().stream().map(HostedReplica::getLoad).toList();
  }

  /**
   * Starts to move a replica, with its in-memory state, to another event loop. The move is
   * abandoned if the replica cannot move within an election timeout.
   */
  public void moveReplica(int groupId, int loopIndex) {
    ReplicaHost target = hostByLoopIndex.get(loopIndex);
    if (target != null) {
      runOnOwner(groupId, replica -> replica.startMove(target));
    }
  }

  /** Asks {@code LeadershipPolicy} to move a leadership from this node. It may decline. */
  public void requestLeader(int groupId, int targetNodeId) {
    runOnOwner(groupId, replica -> replica.requestLeader(targetNodeId));
  }

  /** While a load balancer places the leaders, they do not return to their preferred replicas. */
  public void setLeadersBalanced(boolean balanced) {
    leadershipFlags.setLeadersBalanced(balanced);
  }

  /** Makes every replica hand over its leadership, and campaign only if no other replica can. */
  public void prepareShutdown() {
    leadershipFlags.avoidLeadership();
  }

  /** Estimates the live heap of a matching node while no snapshot or backup runs. */
  public long estimateHeapBytes() {
    return PROCESS_BYTES
        + listHeapUsages().stream().mapToLong(HeapUsage::getAllocatedBytes).sum()
        + hostByLoopIndex.values().stream().mapToLong(ReplicaHost::getSharedCacheBytes).sum();
  }

  HeapBudget computeHeapBudget(Host host) {
    return HeapBudget.sumUsages(
        host.getMaxHeapBytes(),
        listHeapUsages(),
        hostByLoopIndex.size() * SnapshotScheduler.MAX_CONCURRENT_SAVES);
  }

  /**
   * Returns false on a node whose state machines report no usage, since no refusal limits those.
   */
  boolean isLiveHeapExceeded(Host host, HeapBudget budget) {
    long snapshotBytes =
        replicaByGroupId.values().stream()
            .mapToLong(replica -> replica.getHeapUsage().snapshotBytes())
            .max()
            .orElse(0);
    return budget.stateBytes() > 0 && host.exceedsLiveHeap(budget.getMaxLiveBytes(snapshotBytes));
  }

  private List<HeapUsage> listHeapUsages() {
    return Stream.concat(
            replicaByGroupId.values().stream().map(HostedReplica::getHeapUsage),
            hostByLoopIndex.values().stream().map(host -> HeapUsage.forCache(host.getLogBytes())))
        .toList();
  }

  LeadershipFlags getLeadershipFlags() {
    return leadershipFlags;
  }

  UploadBudget getUploadBudget() {
    return uploadBudget;
  }

  UploadPacer getUploadPacer() {
    return uploadPacer;
  }

  void addHost(int loopIndex, ReplicaHost host) {
    hostByLoopIndex.put(loopIndex, host);
  }

  void addReplica(HostedReplica replica) {
    replicaByGroupId.put(replica.getGroupId(), replica);
  }

  void removeReplica(int groupId) {
    replicaByGroupId.remove(groupId);
  }

  /** Returns the replica that a frame names, or throws {@link MalformedDataException}. */
  HostedReplica getRequestedReplica(int groupId) {
    HostedReplica replica = replicaByGroupId.get(groupId);
    if (replica == null) {
      throw new MalformedDataException("group " + groupId + " has no replica on this node");
    }
    // Its files may be wrong, so they must reach neither a peer nor a backup.
    if (replica.getCompatibility().isHalted()) {
      throw new MalformedDataException("the replica of group " + groupId + " has halted");
    }
    return replica;
  }

  /** Runs {@code action} on the loop that owns the replica of {@code groupId}, if there is one. */
  void runOnOwner(int groupId, Consumer<HostedReplica> action) {
    HostedReplica replica = replicaByGroupId.get(groupId);
    if (replica != null) {
      replica.getExecutor().execute(() -> action.accept(replica));
    }
  }
}
