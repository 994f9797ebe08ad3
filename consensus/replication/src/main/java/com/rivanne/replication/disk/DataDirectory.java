package com.rivanne.replication.disk;

import com.rivanne.codec.ByteWriter;
import com.rivanne.raft.HardState;
import com.rivanne.raft.StoredState;
import com.rivanne.replicationapi.Topology;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.wal.RecoveredWal;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data directory of a node at start: its identity, its write-ahead log and a subdirectory for
 * each replica. Every method blocks.
 */
public final class DataDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  // The versions have one layout. Each makes earlier releases refuse a log that they would misread.
  private static final FileFormat IDENTITY_FORMAT = new FileFormat("RVID", 7);
  private static final String IDENTITY_FILE_NAME = "identity";
  static final String WAL_DIRECTORY_NAME = "wal";

  private final Directory root;
  private final RecoveredWal recoveredWal;
  private long lineageId;

  /**
   * What storage holds for one group.
   *
   * @param markedDamaged whether the stored hard state has the damaged mark, whatever the {@code
   *     loss}
   * @param orphanedSuffix the entries that continue a lost snapshot, which {@code raftState} omits
   */
  public record StoredReplica(
      int groupId,
      SnapshotStore snapshots,
      StoredState raftState,
      long commitIndex,
      StorageLoss loss,
      boolean markedDamaged,
      LogSuffix orphanedSuffix) {}

  private record Identity(FileFormat format, String description) {}

  private DataDirectory(Directory root, RecoveredWal recoveredWal) {
    this.root = root;
    this.recoveredWal = recoveredWal;
  }

  /**
   * Creates the groups of a new cluster's node in the empty directory {@code root}. A node that
   * starts without this step assumes that it lost its disk, and copies its groups from peers. So
   * does one whose cluster has a later revision than 0, and thus is not new.
   */
  public static void formatDirectory(
      Directory root, Topology cluster, int nodeId, WalConfig config) {
    if (root.hasFile(IDENTITY_FILE_NAME)) {
      throw new StorageException("the data directory of node " + nodeId + " is already in use");
    }
    writeIdentity(root, describeIdentity(cluster, nodeId));
    if (cluster.revision() > 0) {
      return;
    }
    Directory walDirectory = root.openSubdirectory(WAL_DIRECTORY_NAME);
    try (WriteAheadLog log =
        WriteAheadLog.open(walDirectory, config, Runnable::run, Runnable::run).log()) {
      WalAppender appender = log.createAppender(Runnable::run);
      appender.appendOwner(describeIdentity(cluster, nodeId));
      for (int groupId : cluster.getGroupIds(nodeId)) {
        appender.appendHardState(
            groupId,
            WalCodec.encodeHardState(HardState.forNewGroup(cluster.getReplicaNodeIds(groupId))));
      }
      appender.submitRecords(() -> {});
    }
  }

  public static DataDirectory open(
      Directory root, Topology cluster, int nodeId, WalConfig config, Host host) {
    String expectedIdentity = describeIdentity(cluster, nodeId);
    Identity identity = readIdentity(root);
    if (identity != null) {
      verifyOwner(identity.description(), expectedIdentity);
      if (!identity.format().equals(IDENTITY_FORMAT)) {
        writeIdentity(root, expectedIdentity);
      }
    }
    RecoveredWal recoveredWal =
        WriteAheadLog.open(
            root.openSubdirectory(WAL_DIRECTORY_NAME),
            config,
            host.createWorker("wal", WorkerKind.DEDICATED),
            host.createWorker("wal-segments", WorkerKind.BACKGROUND));
    if (recoveredWal.damage() != null) {
      LOGGER.warn("Recovering the write-ahead log from peers: {}", recoveredWal.damage());
    }
    var directory = new DataDirectory(root, recoveredWal);
    if (recoveredWal.owner() != null) {
      verifyOwner(recoveredWal.owner(), expectedIdentity);
    } else if (identity == null) {
      directory.quarantineUnownedData(cluster, nodeId);
    }
    if (identity == null) {
      writeIdentity(root, expectedIdentity);
    }
    directory.lineageId = recoveredWal.log().joinLineage(root.openSyncRecord());
    if (recoveredWal.owner() == null) {
      WalAppender appender = recoveredWal.log().createAppender(Runnable::run);
      appender.appendOwner(expectedIdentity);
      appender.submitRecords(() -> {});
    }
    return directory;
  }

  private static void verifyOwner(String owner, String expectedIdentity) {
    if (!owner.equals(expectedIdentity)) {
      throw new StorageException(
          "the data directory belongs to " + owner + ", not to " + expectedIdentity);
    }
  }

  /** Retained files can stay: they are used only if they match the manifest of a snapshot. */
  private void quarantineUnownedData(Topology cluster, int nodeId) {
    // Only an intact log of an earlier release has groups but no owner.
    if (!recoveredWal.groups().isEmpty()) {
      throw new StorageException(
          "file identity is missing or corrupt and the write-ahead log names no owner, so the data"
              + " directory may belong to another node than "
              + describeIdentity(cluster, nodeId)
              + "; put that file back, or empty the directory to copy the data from the peers");
    }
    for (int groupId : findGroupIds(cluster, nodeId)) {
      String name = cluster.getGroupName(groupId);
      if (root.hasSubdirectory(name)
          && new SnapshotStore(root.openSubdirectory(name)).quarantineSnapshot()) {
        LOGGER.warn(
            "Renamed {}/snapshot to snapshot.unowned: neither file identity nor the write-ahead"
                + " log names its owner",
            name);
      }
    }
  }

  /** See {@link WriteAheadLog#joinLineage}. */
  public long getLineageId() {
    return lineageId;
  }

  public WriteAheadLog getLog() {
    return recoveredWal.log();
  }

  /** Returns the groups that {@code cluster} assigns to the node, and any others that it stores. */
  public List<StoredReplica> recoverReplicas(Topology cluster, int nodeId) {
    return findGroupIds(cluster, nodeId).stream()
        .map(groupId -> recoverReplica(cluster, groupId))
        .toList();
  }

  private Set<Integer> findGroupIds(Topology cluster, int nodeId) {
    Set<Integer> groupIds = new TreeSet<>(cluster.getGroupIds(nodeId));
    groupIds.addAll(recoveredWal.groups().subMap(0, cluster.getMovableGroupCount()).keySet());
    // A group may have moved away while the log was lost, and its files must still be deleted.
    IntStream.range(0, cluster.getMovableGroupCount())
        .filter(groupId -> root.hasSubdirectory(cluster.getGroupName(groupId)))
        .forEach(groupIds::add);
    return groupIds;
  }

  private StoredReplica recoverReplica(Topology cluster, int groupId) {
    String groupName = cluster.getGroupName(groupId);
    List<Integer> configuredNodeIds = cluster.getReplicaNodeIds(groupId);
    SnapshotStore snapshots = new SnapshotStore(root.openSubdirectory(groupName));
    snapshots.deleteIncompleteSnapshot();

    Snapshot snapshot = null;
    try {
      snapshot = snapshots.loadSnapshot();
    } catch (CorruptDataException e) {
      // If the log has released entries in favor of it, the replica starts as damaged. The file
      // stays until a later snapshot replaces it.
      LOGGER.warn("Ignoring the snapshot of {}: {}", groupName, e.getMessage());
    }
    StoredState state = WalCodec.decodeState(recoveredWal, groupId, snapshot, configuredNodeIds);
    StorageLoss loss = findLoss(groupId, state, snapshots, snapshot);
    if (loss != StorageLoss.NONE) {
      LOGGER.warn(
          "The {} of {} is lost; its files stay unchanged until a leader can replace them",
          loss == StorageLoss.LOG ? "log" : "snapshot",
          groupName);
    }
    return new StoredReplica(
        groupId,
        snapshots,
        state,
        recoveredWal.getGroup(groupId).getCommitIndex(),
        loss,
        WalCodec.readHardState(recoveredWal, groupId, configuredNodeIds).damaged(),
        loss == StorageLoss.SNAPSHOT
            ? WalCodec.decodeSuffix(recoveredWal, groupId)
            : LogSuffix.EMPTY);
  }

  private StorageLoss findLoss(
      int groupId, StoredState state, SnapshotStore store, @Nullable Snapshot snapshot) {
    if (WalCodec.isSnapshotLost(recoveredWal, groupId, state.snapshotIndex())) {
      return StorageLoss.SNAPSHOT;
    }
    // A damaged replica has entries only if a leader has sent them since the damage.
    if (!state.hardState().damaged() || !state.entries().isEmpty()) {
      return StorageLoss.NONE;
    }
    if (snapshot == null) {
      return store.hasBytesBeyond(List.of()) ? StorageLoss.SNAPSHOT : StorageLoss.NONE;
    }
    return store.hasBytesBeyond(snapshot.files()) ? StorageLoss.LOG : StorageLoss.NONE;
  }

  private static String describeIdentity(Topology cluster, int nodeId) {
    return "node " + nodeId + " of cluster " + cluster.clusterId();
  }

  private static void writeIdentity(Directory root, String identity) {
    ByteWriter content = new ByteWriter();
    content.writeString(identity);
    IDENTITY_FORMAT.replaceFile(root, IDENTITY_FILE_NAME, content);
  }

  /** Returns null if the file is missing or corrupt. */
  private static @Nullable Identity readIdentity(Directory root) {
    try (StorageFile file = root.openFile(IDENTITY_FILE_NAME)) {
      int version = Math.min(IDENTITY_FORMAT.readVersion(file), IDENTITY_FORMAT.version());
      var format = new FileFormat(IDENTITY_FORMAT.magic(), version);
      return new Identity(format, format.readFile(root, IDENTITY_FILE_NAME).readString());
    } catch (CorruptDataException e) {
      return null;
    }
  }
}
