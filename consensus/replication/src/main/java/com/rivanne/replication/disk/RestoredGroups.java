package com.rivanne.replication.disk;

import com.rivanne.raft.HardState;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.replicationapi.Topology;
import com.rivanne.storage.Directory;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.wal.RecoveredWal;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongFunction;

/** Fills a newly formatted data directory from a backup. Blocks. */
public final class RestoredGroups {
  private RestoredGroups() {}

  /**
   * Starts each group's log at the snapshot that {@code groupRestorer} installs in its store.
   *
   * @param firstEntries gives the entries that follow a snapshot, for a round of recovery. A
   *     restore counts as one, because it too abandons committed entries.
   */
  public static void installGroups(
      Directory root,
      Topology cluster,
      int nodeId,
      WalConfig config,
      BiFunction<Integer, SnapshotStore, Snapshot> groupRestorer,
      LongFunction<List<byte[]>> firstEntries) {
    RecoveredWal wal =
        WriteAheadLog.open(
            root.openSubdirectory(DataDirectory.WAL_DIRECTORY_NAME),
            config,
            Runnable::run,
            Runnable::run);
    try (WriteAheadLog log = wal.log()) {
      WalAppender appender = log.createAppender(Runnable::run);
      for (int groupId : cluster.getGroupIds(nodeId)) {
        var store = new SnapshotStore(root.openSubdirectory(cluster.getGroupName(groupId)));
        Snapshot snapshot = groupRestorer.apply(groupId, store);
        long round = RecoveryRequest.computeNextRound(snapshot.term());
        long term = new RecoveryRequest(RecoveryRequest.Step.FENCE, groupId, round).getFenceTerm();
        List<byte[]> entries = firstEntries.apply(round);
        HardState hardState = HardState.forRestoredGroup(term, cluster.getReplicaNodeIds(groupId));
        appender.appendHardState(groupId, WalCodec.encodeHardState(hardState));
        appender.appendReset(groupId, snapshot.index());
        for (int offset = 0; offset < entries.size(); offset++) {
          appender.appendEntry(groupId, snapshot.index() + 1 + offset, term, entries.get(offset));
        }
      }
      appender.submitRecords(() -> {});
    }
  }
}
