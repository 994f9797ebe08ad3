package com.rivanne.replication;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.raft.RaftReplica;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores, snapshots and replaces the state machine of one replica. Owned by its event loop.
 *
 * <p>A replica that has fallen behind the leader's log, or has found a corrupt file, stops its
 * state machine, downloads a peer's snapshot and restores a new one. Raft keeps running meanwhile.
 */
final class StateMachineLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(StateMachineLifecycle.class);

  private final LoopContext context;
  private final int groupId;
  private final RaftReplica raft;
  private final SnapshotStore store;
  private final Runnable requestFlush;
  // Changes the replica's files while no state machine runs.
  private final Executor fileWorker;
  private @Nullable StateMachineDriver driver;
  private @Nullable SnapshotDownload download;
  private long snapshotIndex;
  private boolean savingSnapshot;

  StateMachineLifecycle(
      LoopContext context,
      int groupId,
      RaftReplica raft,
      SnapshotStore store,
      Runnable requestFlush) {
    this.context = context;
    this.groupId = groupId;
    this.raft = raft;
    this.store = store;
    this.requestFlush = requestFlush;
    fileWorker = context.host().createWorker("replica-files", WorkerKind.BACKGROUND);
    snapshotIndex = raft.getCommitIndex();
    restoreMachine();
  }

  /** Returns the driver of the running state machine, or null while there is none. */
  @Nullable StateMachineDriver getDriver() {
    return driver;
  }

  /** Returns the download that must finish before a state machine runs again, if any. */
  @Nullable SnapshotDownload getDownload() {
    return download;
  }

  SnapshotStore getStore() {
    return store;
  }

  long getAppliedIndex() {
    return driver == null ? snapshotIndex : driver.getAppliedIndex();
  }

  long getLogBytesSinceSnapshot() {
    return raft.getLogBytesAfter(snapshotIndex) - raft.getLogBytesAfter(getAppliedIndex());
  }

  boolean isSavingSnapshot() {
    return savingSnapshot;
  }

  /** Starts to save a snapshot, and returns false if that is not possible now. */
  boolean saveSnapshot() {
    StateMachineDriver current = driver;
    if (current == null || savingSnapshot || !current.isAtEntryBoundary()) {
      return false;
    }
    savingSnapshot = true;
    long index = current.getAppliedIndex();
    long term = raft.getEntryTerm(index);
    CapturedSnapshot captured = current.getMachine().captureSnapshot();
    current.getHandle().getWriter().execute(() -> writeSnapshot(index, term, captured));
    return true;
  }

  /** Replaces the state machine with a snapshot, preferably that of {@code leaderId}. */
  void requestDownload(int leaderId) {
    replaceMachine(leaderId, null);
  }

  private void writeSnapshot(long index, long term, CapturedSnapshot captured) {
    ByteWriter state = new ByteWriter();
    CapturedSnapshot.Files files = captured.writeTo(state);
    store.saveSnapshot(new Snapshot(index, term, state.toByteArray(), files.retained()));
    files.obsolete().forEach(store.getFilesDirectory()::deleteFile);
    context.loop().execute(() -> onSnapshotSaved(index));
  }

  private void onSnapshotSaved(long index) {
    // Memory keeps one more interval than the disk, for followers that lag or are downloading.
    raft.compactLog(snapshotIndex);
    releaseLog(index);
  }

  private void releaseLog(long newSnapshotIndex) {
    snapshotIndex = newSnapshotIndex;
    context.disk().releaseEntries(groupId, snapshotIndex, () -> savingSnapshot = false);
    requestFlush.run();
  }

  private void onCorruption(String fileName) {
    LOG.warn("Repairing {}/{} from a peer", DataDirectory.getGroupName(groupId), fileName);
    replaceMachine(Replica.NO_LEADER, fileName);
  }

  private void replaceMachine(int preferredSourceId, @Nullable String corruptFileName) {
    StateMachineDriver stopped = driver;
    if (stopped == null) {
      return;
    }
    driver = null;
    Runnable closeFiles =
        () -> {
          stopped.getMachine().closeFiles();
          context.loop().execute(() -> createDownload(preferredSourceId, corruptFileName));
        };
    stopped.getHandle().stopMachine(stopped.getMachine(), () -> fileWorker.execute(closeFiles));
  }

  private void createDownload(int preferredSourceId, @Nullable String corruptFileName) {
    savingSnapshot = false;
    download =
        new SnapshotDownload(
            context,
            new SnapshotMessage.Open(groupId, snapshotIndex),
            preferredSourceId,
            new SnapshotInstaller(store, corruptFileName, context.config().transferChunkBytes()),
            fileWorker,
            this::onSnapshotInstalled);
  }

  private void onSnapshotInstalled(SnapshotMessage.Manifest manifest) {
    LOG.info(
        "Installed a snapshot of {} at index {}",
        DataDirectory.getGroupName(groupId),
        manifest.index());
    download = null;
    raft.onSnapshotInstalled(manifest.index(), manifest.term());
    releaseLog(manifest.index());
    restoreMachine();
  }

  private void restoreMachine() {
    var handle = new ReplicaHandle(context, groupId, raft, requestFlush, this::onCorruption);
    fileWorker.execute(
        () -> {
          try {
            StateMachine machine = readMachine(handle);
            context.loop().execute(() -> startMachine(machine, handle));
          } catch (CorruptDataException e) {
            LOG.warn("Repairing {}: {}", DataDirectory.getGroupName(groupId), e.getMessage());
            context.loop().execute(() -> createDownload(Replica.NO_LEADER, e.getFileName()));
          }
        });
  }

  private StateMachine readMachine(ReplicaHandle handle) {
    Snapshot snapshot = store.loadSnapshot();
    store.restoreFiles(snapshot == null ? List.of() : snapshot.files());
    ByteReader state = snapshot == null ? null : new ByteReader(snapshot.state());
    return context.factory().restore(handle, store.getFilesDirectory(), state);
  }

  private void startMachine(StateMachine machine, ReplicaHandle handle) {
    driver = new StateMachineDriver(machine, handle, raft, snapshotIndex);
    machine.onStart();
    requestFlush.run();
  }
}
