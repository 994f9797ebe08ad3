package com.rivanne.simulation;

import com.rivanne.archive.backup.Backup;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.gateway.Gateway;
import com.rivanne.node.Node;
import com.rivanne.node.NodeSettings;
import com.rivanne.node.status.StatusService;
import com.rivanne.raft.SupersededBootException;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.storage.StorageException;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.disk.FileDamage;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.testkit.disk.SimulatedCrashException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One machine: a disk, its backups, and the node process that runs on it at the moment. */
final class SimulatedNode {
  private static final double[] CACHE_HIT_PROBABILITIES = {0, 0.5, 0.9, 1};
  private static final int MAX_FREE_BYTES_OF_FULL_DISK = 32 << 10;

  private record Duplicate(SimulatedHost host, StatusService status) {}

  private final RunContext run;
  private final NodeConfig config;
  private final ClusterConfig initialCluster;
  private final Choices choices;
  private final MemoryDisk disk;
  private final LogDamage logDamage;
  private final Set<Map.Entry<String, ByteBuffer>> damagedSnapshots = new HashSet<>();
  private final List<MemoryDisk.Image> backups = new ArrayList<>();
  private final List<BitFlip> bitFlips = new ArrayList<>();
  // This machine's copy, which may trail the operator's.
  private ClusterConfig cluster;
  private NodeSettings gatewaySettings = NodeSettings.SMALL;
  private @Nullable SimulatedHost host;
  private @Nullable StatusService status;
  private @Nullable Gateway gateway;
  // A second process, from its start until the original restarts after its end.
  private @Nullable Duplicate duplicate;
  private boolean ioErrorInjected;
  private boolean dataLost;
  private boolean balancingLoad;
  private IntSupplier maxVersionSource = () -> ClusterVersions.LATEST;
  private int maxClusterVersion;
  private long lastDamagedTimeNs = Long.MIN_VALUE;
  private long lastPowerLossTimeNs = Long.MIN_VALUE;
  private long highestEpoch;

  SimulatedNode(RunContext run, ClusterConfig cluster, NodeConfig config) {
    this.run = run;
    this.cluster = cluster;
    initialCluster = cluster;
    this.config = config;
    choices = run.createChoices();
    long diskSeed = choices.random().nextLong();
    disk = new MemoryDisk(diskSeed);
    disk.setCacheHitProbability(CACHE_HIT_PROBABILITIES[(int) (diskSeed & 3)]);
    logDamage = new LogDamage(disk);
    if (config.role() != Role.GATEWAY) {
      formatDisk();
    }
    backups.add(disk.captureImage());
  }

  int getId() {
    return config.id();
  }

  String getName() {
    return config.name();
  }

  Role getRole() {
    return config.role();
  }

  MemoryDisk getDisk() {
    return disk;
  }

  SimulatedHost getHost() {
    return Objects.requireNonNull(host, "the node has never started");
  }

  boolean isRunning() {
    return host != null && host.isAlive();
  }

  /** Returns whether the node runs, and each of its replicas is caught up and trusted. */
  boolean isUp() {
    List<GroupStatus> groups = getGroups();
    return isRunning()
        && groups.stream().allMatch(GroupStatus::current)
        && groups.stream()
            .map(GroupStatus::groupId)
            .sorted()
            .toList()
            .equals(cluster.getGroupIds(getId()))
        && groups.stream().allMatch(this::hasConfiguredMembers);
  }

  /** Ignores a configuration that is older than the machine's. */
  void updateConfig(ClusterConfig newCluster) {
    if (newCluster.revision() > cluster.revision()) {
      cluster = newCluster;
    }
  }

  boolean hasExceededHeapLimit() {
    return getGroups().stream().anyMatch(group -> group.disk() == DiskCondition.MEMORY_LOW);
  }

  boolean isLeading() {
    return getGroups().stream().anyMatch(GroupStatus::leading);
  }

  /** Returns false from a loss of data until the node is next found to be up. */
  boolean isIntact() {
    dataLost &= !isUp() || hasDamagedLog() || hasDuplicate();
    if (dataLost) {
      recordDataLoss();
    }
    return !dataLost;
  }

  /**
   * Returns whether the node has lost data, or was found not to be intact, since {@code timeNs}.
   */
  boolean wasDamagedSince(long timeNs) {
    return lastDamagedTimeNs >= timeNs;
  }

  boolean hasLostPowerSince(long timeNs) {
    return lastPowerLossTimeNs >= timeNs;
  }

  List<BitFlip> getBitFlips() {
    return bitFlips;
  }

  boolean hasPassedEpoch(long epoch) {
    return isUp() && getGroups().stream().allMatch(group -> group.epoch() > epoch);
  }

  /** Returns the highest epoch that a replica had now, at an earlier call, or at a crash. */
  long sampleHighestEpoch() {
    Stream.concat(
            getLatestGroups().stream(),
            listGroups(duplicate == null ? null : duplicate.status()).stream())
        .forEach(group -> highestEpoch = Math.max(highestEpoch, group.epoch()));
    return highestEpoch;
  }

  /** Starts a new process, after killing the current one if it still runs. */
  void restartProcess() {
    if (isRunning()) {
      killProcess();
    }
    run.traceEvent("starting " + getName());
    sampleHighestEpoch();
    if (duplicate != null && !duplicate.host().isAlive()) {
      duplicate = null;
    }
    ioErrorInjected = false;
    removeSpaceLimits();
    disk.restartProcess();
    host = run.simulator().startNode(getId(), config.eventLoopCount());
    host.attachDisk(disk);
    host.setFailureHandler(this::onProcessFailure);
    if (config.role() == Role.GATEWAY) {
      gateway = Node.startGateway(host, () -> cluster, gatewaySettings);
    } else {
      maxClusterVersion = maxVersionSource.getAsInt();
      status = startReplicas(host, disk);
    }
  }

  /** Starts a second process on a copy of the disk. */
  void startDuplicate() {
    recordDataLoss();
    var copy = new MemoryDisk(choices.random().nextLong());
    copy.restoreImage(disk.captureImage());
    SimulatedHost secondHost = run.simulator().startDuplicateNode(getId(), config.eventLoopCount());
    secondHost.attachDisk(copy);
    secondHost.setFailureHandler(this::checkSuperseded);
    duplicate = new Duplicate(secondHost, startReplicas(secondHost, copy));
  }

  /** Returns whether a second process may have superseded the latest one. */
  boolean hasDuplicate() {
    return duplicate != null;
  }

  void killDuplicate() {
    if (duplicate != null) {
      duplicate.host().killProcess();
    }
  }

  void killProcess() {
    getHost().killProcess();
  }

  void prepareShutdown() {
    if (gateway != null) {
      gateway.startDraining();
    } else if (status != null) {
      Objects.requireNonNull(status.getReplicas()).prepareShutdown();
    }
  }

  void losePower() {
    lastPowerLossTimeNs = run.getTimeNs();
    getHost().cutPower();
    disk.losePower();
  }

  /** Applies from the next start. Otherwise leaders stay on their preferred replicas. */
  void enableLoadBalancing() {
    balancingLoad = true;
  }

  /** Each later start takes from {@code source} the highest cluster version of its release. */
  void setMaxVersionSource(IntSupplier source) {
    maxVersionSource = source;
  }

  /** Applies from the gateway's next start. */
  void setGatewaySettings(NodeSettings settings) {
    gatewaySettings = settings;
  }

  /** Returns the gateway role of the latest process. */
  public Gateway getGateway() {
    return Objects.requireNonNull(gateway);
  }

  /** Returns the highest cluster version of the latest process, or 0 for a gateway. */
  int getMaxClusterVersion() {
    return maxClusterVersion;
  }

  /** Moves a random shard, if this node has it, to a random event loop. */
  void moveShardToLoop() {
    NodeReplicas replicas = status == null ? null : status.getReplicas();
    if (replicas != null) {
      replicas.moveReplica(
          choices.drawInt(0, cluster.getShardCount() - 1),
          choices.drawInt(0, config.eventLoopCount() - 1));
    }
  }

  void failNextSync() {
    ioErrorInjected = true;
    disk.failNextSync();
  }

  void fillDisk() {
    disk.setCapacityBytes(drawSpaceLimitBytes());
  }

  void exhaustQuota() {
    ioErrorInjected = true;
    disk.setQuotaBytes(drawSpaceLimitBytes());
  }

  void freeDisk() {
    removeSpaceLimits();
    if (!isRunning()) {
      restartProcess();
    }
  }

  void flipBit(List<SimulatedNode> nodes) {
    flipBit(nodes, () -> disk.flipRandomBit(_ -> true));
  }

  void flipBit(List<SimulatedNode> nodes, Runnable flip) {
    killProcess();
    recordDataLoss();
    MemoryDisk.Image before = disk.captureImage();
    flip.run();
    recordDamagedSnapshots(before);
    BitFlip.findChange(this, before, run.getTimeNs(), nodes).ifPresent(bitFlips::add);
  }

  void flipLogBit() {
    if (logDamage.tryFlipBit(choices)) {
      recordDataLoss();
      run.coverage().countEvent("log of a running node damaged");
    }
  }

  boolean hasDamagedLog() {
    return logDamage.isPresent();
  }

  void makeByteUnreadable() {
    flipBit(
        List.of(),
        () -> {
          SortedMap<String, byte[]> contentsByPath = disk.captureImage().contentsByPath();
          contentsByPath.values().removeIf(contents -> contents.length == 0);
          var file = choices.pickOne(List.copyOf(contentsByPath.entrySet()));
          disk.loseByte(file.getKey(), choices.drawInt(0, file.getValue().length - 1));
        });
  }

  void emptySnapshots() {
    killProcess();
    recordDataLoss();
    // Cancels a pending crash or sync failure, which is meant for the node's own operations.
    disk.restartProcess();
    MemoryDisk.Image before = disk.captureImage();
    disk.listPaths().stream()
        .filter(SimulatedNode::isSnapshotFile)
        .forEach(path -> FileDamage.EMPTY.applyTo(disk, path));
    recordDamagedSnapshots(before);
  }

  /**
   * Returns whether an injected fault has left {@code contents} in the snapshot at {@code path}.
   */
  boolean isInjectedDamage(String path, byte[] contents) {
    return damagedSnapshots.contains(Map.entry(path, ByteBuffer.wrap(contents)));
  }

  static boolean isSnapshotFile(String path) {
    return path.endsWith("/snapshot");
  }

  static boolean isRetainedFile(String path) {
    return path.contains("/files/");
  }

  /** Skips a stopped node, whose disk may hold a flipped bit. */
  void takeBackup() {
    if (isRunning() && !hasDamagedLog()) {
      backups.add(disk.captureImage());
    }
  }

  List<MemoryDisk.Image> getBackups() {
    return backups;
  }

  void restoreBackup() {
    killProcess();
    recordDataLoss();
    disk.restoreImage(choices.pickOne(backups));
  }

  /** Replaces the disk of a stopped node with this node's part of a backup of the cluster. */
  void restoreClusterBackup(Backup backup) {
    disk.wipeFiles();
    disk.restartProcess();
    dataLost = false;
    if (config.role() != Role.GATEWAY) {
      Node.restoreDataDirectory(
          disk.getRoot(), cluster, getId(), NodeSettings.SMALL, backup::restoreGroup);
    }
  }

  void wipeDisk() {
    killProcess();
    recordDataLoss();
    disk.wipeFiles();
  }

  void formatDiskAgain() {
    wipeDisk();
    removeSpaceLimits();
    formatDisk();
  }

  @Override
  public String toString() {
    return getName() + (isRunning() ? " " + getGroups() : " is down");
  }

  private void formatDisk() {
    Node.formatDataDirectory(disk.getRoot(), initialCluster, getId(), NodeSettings.SMALL);
  }

  private StatusService startReplicas(SimulatedHost process, MemoryDisk storage) {
    NodeSettings settings = SettingsGenerator.drawSettings(choices, !dataLost, balancingLoad);
    return Node.startReplicas(
        process,
        () -> cluster,
        getId(),
        storage.getRoot(),
        List.of(SimulatedCluster.CREDENTIAL),
        settings.withReplication(settings.replication().withMaxClusterVersion(maxClusterVersion)));
  }

  private long drawSpaceLimitBytes() {
    return disk.getUsedBytes() + choices.drawInt(0, MAX_FREE_BYTES_OF_FULL_DISK);
  }

  private void removeSpaceLimits() {
    disk.setCapacityBytes(Long.MAX_VALUE);
    disk.setQuotaBytes(Long.MAX_VALUE);
  }

  private void recordDamagedSnapshots(MemoryDisk.Image before) {
    for (var file : disk.captureImage().contentsByPath().entrySet()) {
      String path = file.getKey();
      if (isSnapshotFile(path)
          && !Arrays.equals(file.getValue(), before.contentsByPath().get(path))) {
        damagedSnapshots.add(Map.entry(path, ByteBuffer.wrap(file.getValue())));
      }
    }
  }

  private void recordDataLoss() {
    dataLost = true;
    lastDamagedTimeNs = run.getTimeNs();
  }

  private boolean hasConfiguredMembers(GroupStatus group) {
    return group.learnerIds().isEmpty()
        && Set.copyOf(group.voterIds())
            .equals(Set.copyOf(cluster.getReplicaNodeIds(group.groupId())));
  }

  List<GroupStatus> getGroups() {
    return isRunning() ? getLatestGroups() : List.of();
  }

  /** Reads the memory of the latest process, so that neither a pause nor a partition interferes. */
  List<GroupStatus> getLatestGroups() {
    return listGroups(status);
  }

  private List<GroupStatus> listGroups(@Nullable StatusService source) {
    List<GroupStatus> groups = new ArrayList<>();
    for (int loopIndex = 0; source != null && loopIndex < config.eventLoopCount(); loopIndex++) {
      groups.addAll(source.getGroups(loopIndex));
    }
    return groups;
  }

  private void onProcessFailure(Throwable failure) {
    if (failure instanceof SimulatedCrashException) {
      run.coverage().countEvent("node lost power during a write");
      losePower();
    } else if (ioErrorInjected && failure instanceof StorageException) {
      run.coverage().countEvent("node stopped after an I/O error");
    } else {
      checkSuperseded(failure);
    }
  }

  private void checkSuperseded(Throwable failure) {
    if (!hasDuplicate() || !(failure instanceof SupersededBootException)) {
      throw new AssertionError(getName() + " failed: " + failure, failure);
    }
    run.coverage().countEvent("superseded process exited");
  }
}
