package com.rivanne.replication.host;

import com.rivanne.raft.Message;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.replication.StateMachineFactory;
import com.rivanne.replication.disk.DataDirectory.StoredReplica;
import com.rivanne.replication.disk.LoopDisk;
import com.rivanne.replication.leadership.LeadershipPolicy;
import com.rivanne.replication.loop.ApplyScheduler;
import com.rivanne.replication.loop.LoopContext;
import com.rivanne.replication.peer.PeerChannel;
import com.rivanne.replication.peer.PeerNetwork;
import com.rivanne.replication.peer.ReplicaReport;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.replicationapi.DurationHistogram;
import com.rivanne.replicationapi.ReplicationServiceId;
import com.rivanne.replicationapi.Topology;
import com.rivanne.replicationapi.TopologyView;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Runs the replicas that one event loop owns. Input only marks a replica; at the end of the
 * iteration all marked replicas emit their writes and messages together, and then apply entries.
 */
public final class ReplicaHost {
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(HostedReplica.TICK_MS);
  private static final long HEALTH_CHECK_INTERVAL_NS =
      TimeUnit.MILLISECONDS.toNanos(LeadershipPolicy.CHECK_INTERVAL_MS);
  // The longest time for which a follower lets entries accumulate.
  private static final int TICKS_PER_BATCH = 3;
  // Once a health check has moved this many records, further compactions wait for the next.
  private static final int MAX_MOVED_RECORDS = 1 << 16;
  private static final int OVERSUBSCRIBED_CHECKS_PER_HEAP_CHECK = 4;

  private final LoopContext context;
  private final NodeReplicas nodeReplicas;
  private final ReplicaProvisioner provisioner;
  private final List<HostedReplica> replicas = new ArrayList<>();
  private final Int2ObjectHashMap<HostedReplica> replicaByGroupId = new Int2ObjectHashMap<>();
  private final ApplyScheduler applyScheduler;
  private final DelayMonitor delayMonitor;
  private final DeferredTask flushTask;
  private final SnapshotScheduler snapshots;
  private List<HostedReplica> markedReplicas = new ArrayList<>();
  private List<HostedReplica> flushingReplicas = new ArrayList<>();
  private volatile long logBytes;
  private volatile long sharedCacheBytes;
  private EventLoop.Timer tickTimer;
  private int ticksPerTimer = 1;
  private long tickCount;
  private long healthCheckCount;
  // The sum of the timers' delays since the last health check.
  private long scheduledNs;
  private long maxBackupCount;
  private int hostNodesRevision = -1;
  private List<Integer> hostNodeIds = List.of();

  /** Starts the replicas of loop {@code loopIndex}. Call on that loop. */
  public ReplicaHost(Host host, int loopIndex, RecoveredNode node, StateMachineFactory factory) {
    EventLoop loop = host.getEventLoops().get(loopIndex);
    TopologyView cluster = node.getCluster();
    ReplicationConfig config = node.getConfig();
    long stallTimeoutNs = TimeUnit.MILLISECONDS.toNanos(cluster.getConfig().electionTimeoutMs());
    var disk = new LoopDisk(loop, node.getLog(), node.getDownloadSpace(), stallTimeoutNs);
    disk.monitorSpace(
        node.getRoot(),
        config.minFreeDiskBytes(),
        host.createWorker("disk-space", WorkerKind.FOREGROUND));
    var network = new PeerNetwork(host, loopIndex, cluster, node.getNodeId(), new PeerEvents());
    context =
        new LoopContext(
            host,
            loopIndex,
            loop,
            cluster,
            node.getNodeId(),
            node.getLineageId(),
            node.getArbiter(),
            config,
            disk,
            network,
            factory,
            node.getReplicas().getLeadershipFlags());
    nodeReplicas = node.getReplicas();
    provisioner = node.getProvisioner();
    applyScheduler = new ApplyScheduler(loop);
    delayMonitor = new DelayMonitor(context);
    flushTask = new DeferredTask(loop, this::flushReplicas);
    for (StoredReplica stored : node.takeReplicas(loopIndex)) {
      startReplica(stored);
    }
    snapshots = new SnapshotScheduler(node.getLog(), context, replicas);
    new Scrubber(context, replicas).startScrubbing();
    if (loopIndex == 0) {
      new LogScrubber(context, node.getLog(), nodeReplicas).startScrubbing();
    }
    host.listen(
        loopIndex, ReplicationServiceId.SNAPSHOT, _ -> new SnapshotUpload(context, nodeReplicas));
    host.listen(
        loopIndex,
        ReplicationServiceId.BACKUP,
        _ -> new BackupService(loop, cluster.getConfig(), nodeReplicas));
    host.listen(
        loopIndex,
        ReplicationServiceId.RECOVERY,
        _ -> new RecoveryService(loop, cluster.getConfig(), nodeReplicas));
    nodeReplicas.addHost(loopIndex, this);
    tickTimer = loop.scheduleRepeating(TICK_NS, this::onTimer);
    if (config.trustRestartedDisk()) {
      trustDisk();
    }
  }

  /** Returns the times from this loop's submissions to the log until it learned of their sync. */
  public DurationHistogram getSyncDurations() {
    return context.disk().getSyncDurations();
  }

  public DiskCondition getDiskCondition() {
    return context.disk().getCondition();
  }

  /** Returns whether a snapshot download is idle because it does not fit on the disk. */
  public boolean hasDownloadExceedingSpace() {
    return replicas.stream()
        .map(replica -> replica.getLifecycle().getDownload())
        .anyMatch(
            download ->
                download != null && !download.isAttemptActive() && download.exceedsFreeSpace());
  }

  public boolean isNodeSlow() {
    return context.leadershipFlags().getSlowNodeDetector().isSlow();
  }

  public boolean isStateNearHeapLimit() {
    return context.disk().isStateNearHeapLimit();
  }

  public List<ReplicaStatus> getStatuses() {
    return replicas.stream().map(HostedReplica::getStatus).toList();
  }

  /**
   * Takes the operator's assertion that the disk holds everything that was ever synced to it.
   *
   * @return the groups for which it was refused, because their data is known to be lost or corrupt
   */
  public List<Integer> trustDisk() {
    List<Integer> damagedGroupIds = new ArrayList<>();
    for (HostedReplica replica : replicas) {
      if (!replica.trustDisk()) {
        damagedGroupIds.add(replica.getGroupId());
      }
    }
    return damagedGroupIds;
  }

  /** Thread-safe. */
  int getLoopIndex() {
    return context.loopIndex();
  }

  /** Returns the heap of the logs of this loop's replicas at the last health check. Thread-safe. */
  long getLogBytes() {
    return logBytes;
  }

  /** As {@link #getLogBytes}, for the caches that the state machines share. */
  long getSharedCacheBytes() {
    return sharedCacheBytes;
  }

  private void startReplica(StoredReplica stored) {
    var replica = new HostedReplica(context, stored, this::markReplica);
    replica.getRaft().setHostNodeIds(getHostNodeIds());
    addReplica(replica);
    nodeReplicas.addReplica(replica);
  }

  /** Returns the other nodes that could hold replicas of this node's groups. */
  private List<Integer> getHostNodeIds() {
    Topology cluster = context.getCluster();
    if (hostNodesRevision != cluster.revision()) {
      hostNodesRevision = cluster.revision();
      hostNodeIds =
          cluster.nodes().stream()
              .map(Topology.Node::id)
              .filter(context.network()::isPeer)
              .toList();
    }
    return hostNodeIds;
  }

  private void deleteReplica(HostedReplica replica) {
    nodeReplicas.removeReplica(replica.getGroupId());
    provisioner.deleteReplica(context, replica);
    removeReplica(replica);
  }

  private void removeReplica(HostedReplica replica) {
    replicas.remove(replica);
    replicaByGroupId.remove(replica.getGroupId());
    markedReplicas.remove(replica);
    applyScheduler.removeReplica(replica);
  }

  private void addReplica(HostedReplica replica) {
    replicas.add(replica);
    replicaByGroupId.put(replica.getGroupId(), replica);
  }

  private void moveReplicaIfDue(HostedReplica replica) {
    ReplicaHost target = replica.findDueMove();
    if (target == null) {
      return;
    }
    replica.detachFromLoop();
    removeReplica(replica);
    context.disk().submitAllWrites();
    // The next iteration starts after the replica's last frames from this loop are written.
    context.loop().execute(() -> target.receiveReplica(replica));
  }

  /** Thread-safe. */
  private void receiveReplica(HostedReplica replica) {
    Runnable attach =
        () -> {
          addReplica(replica);
          replica.attachToLoop(context, this::markReplica);
        };
    context.loop().execute(attach);
  }

  /** Wakes an oversubscribed host once for each health check, but an election gets exact ticks. */
  private void updateTickTimer() {
    int newTicksPerTimer =
        context.host().isOversubscribed() && areLeadersKnown()
            ? (int) (HEALTH_CHECK_INTERVAL_NS / TICK_NS)
            : 1;
    if (newTicksPerTimer != ticksPerTimer) {
      ticksPerTimer = newTicksPerTimer;
      tickTimer.cancel();
      tickTimer = context.loop().scheduleRepeating(ticksPerTimer * TICK_NS, this::onTimer);
    }
  }

  private boolean areLeadersKnown() {
    for (HostedReplica replica : replicas) {
      if (replica.getRaft().getLeaderId() == RaftReplica.NO_LEADER) {
        return false;
      }
    }
    return true;
  }

  private void tickReplicas() {
    for (HostedReplica replica : replicas) {
      replica.onTick();
      // The group ID spreads the batches over the ticks.
      if ((tickCount + replica.getGroupId()) % TICKS_PER_BATCH == 0) {
        applyScheduler.scheduleBatch(replica);
      }
    }
    tickCount++;
  }

  private void onTimer() {
    scheduledNs += ticksPerTimer * TICK_NS;
    int remainingCount = ticksPerTimer;
    do {
      tickReplicas();
    } while (--remainingCount > 0 && areLeadersKnown());
    updateTickTimer();
    // A starved loop runs few ticks, and must not take longer to give up its leaders.
    if (context.loop().getTimeNs() - delayMonitor.getCheckTimeNs() >= HEALTH_CHECK_INTERVAL_NS) {
      delayMonitor.checkDelays(scheduledNs);
      scheduledNs = 0;
      nodeReplicas.getUploadPacer().sampleLogs(delayMonitor.getCheckTimeNs());
      if (healthCheckCount++
              % (context.host().isOversubscribed() ? OVERSUBSCRIBED_CHECKS_PER_HEAP_CHECK : 1)
          == 0) {
        maxBackupCount = checkHeap().getMaxBackupCount();
      }
      long backlogBytes = replicas.stream().mapToLong(HostedReplica::getRunnableBacklogBytes).sum();
      for (HostedReplica replica : replicas) {
        replica.getRaft().setHostNodeIds(getHostNodeIds());
        replica.getLifecycle().getBackupPin().setMaxBackupCount(maxBackupCount);
        replica.checkHealth(backlogBytes);
      }
      replicas.stream().filter(HostedReplica::isRemovable).toList().forEach(this::deleteReplica);
      snapshots.startDueWork();
    }
  }

  private HeapBudget checkHeap() {
    logBytes = replicas.stream().mapToLong(replica -> replica.getRaft().estimateLogBytes()).sum();
    HeapBudget budget = nodeReplicas.computeHeapBudget(context.host());
    boolean liveHeapExceeded = nodeReplicas.isLiveHeapExceeded(context.host(), budget);
    long spareBytes = budget.getMaxSharedCacheBytes(liveHeapExceeded);
    UploadBudget uploads = nodeReplicas.getUploadBudget();
    uploads.setMaxBytes(spareBytes);
    long maxCacheBytes = Math.max(0, spareBytes - uploads.getReservedBytes());
    sharedCacheBytes =
        context.factory().limitSharedCaches(maxCacheBytes / context.host().getEventLoops().size());
    context.disk().setMemoryLow(budget.isExceeded() || liveHeapExceeded);
    context.disk().setStateNearHeapLimit(budget.isStateNearLimit());
    context
        .network()
        .announceDiskCondition(context.disk().getCondition(), budget.isStateNearLimit());
    if (budget.needsCompaction() || liveHeapExceeded) {
      compactStates();
    }
    return budget;
  }

  private void compactStates() {
    int movedCount = 0;
    for (int index = 0; index < replicas.size() && movedCount < MAX_MOVED_RECORDS; index++) {
      movedCount += replicas.get(index).compactState();
    }
  }

  private void markReplica(HostedReplica replica) {
    markedReplicas.add(replica);
    flushTask.requestRun();
  }

  private void flushReplicas() {
    List<HostedReplica> batch = markedReplicas;
    markedReplicas = flushingReplicas;
    flushingReplicas = batch;
    batch.forEach(HostedReplica::flushRaft);
    context.disk().submitWrites();
    batch.forEach(applyScheduler::scheduleReplica);
    applyScheduler.applyLeaders();
    batch.forEach(this::moveReplicaIfDue);
    batch.clear();
  }

  private final class PeerEvents implements PeerChannel.Listener {
    @Override
    public void onMessage(int peerId, int groupId, Message message) {
      HostedReplica replica = replicaByGroupId.get(groupId);
      if (replica != null) {
        replica.onMessage(peerId, message);
      } else {
        Message copy = message.copy();
        nodeReplicas.runOnOwner(groupId, owned -> owned.onMessage(peerId, copy));
        provisioner.createIfMember(
            context, peerId, groupId, message, ReplicaHost.this::startReplica);
      }
    }

    @Override
    public void onReport(int peerId, int groupId, ReplicaReport report) {
      nodeReplicas.runOnOwner(groupId, owned -> owned.getCompatibility().onReport(peerId, report));
    }

    @Override
    public void onConnectionChange(int peerId, int peerLoopIndex, boolean connected) {
      if (!context.network().isRoute(peerId, peerLoopIndex)) {
        return;
      }
      for (HostedReplica replica : replicas) {
        if (replica.getRaft().getMembership().isMember(peerId)) {
          replica.onConnectionChange(peerId, connected);
        }
      }
    }
  }
}
