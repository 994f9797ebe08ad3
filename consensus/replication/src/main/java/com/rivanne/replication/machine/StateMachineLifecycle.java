package com.rivanne.replication.machine;

import com.rivanne.codec.ByteReader;
import com.rivanne.raft.RaftReplica;
import com.rivanne.raft.Trust;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.StateMachineFactory;
import com.rivanne.replication.disk.DataDirectory.StoredReplica;
import com.rivanne.replication.disk.StorageLoss;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replication.machine.LifecycleState.Active;
import com.rivanne.replication.machine.LifecycleState.Downloading;
import com.rivanne.replication.machine.LifecycleState.DryRunning;
import com.rivanne.replication.machine.LifecycleState.Preparing;
import com.rivanne.replication.machine.LifecycleState.Preserving;
import com.rivanne.replication.machine.LifecycleState.Reason;
import com.rivanne.replication.machine.LifecycleState.Replacing;
import com.rivanne.replication.machine.LifecycleState.Restoring;
import com.rivanne.replication.machine.LifecycleState.Running;
import com.rivanne.replication.machine.LifecycleState.Saving;
import com.rivanne.replication.machine.LifecycleState.Stopped;
import com.rivanne.replication.snapshot.SnapshotDownload;
import com.rivanne.replication.snapshot.SnapshotInstaller;
import com.rivanne.replication.snapshot.SnapshotWriter;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.ManifestEntry;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restores, snapshots and replaces the state machine of one replica, as transitions between {@link
 * LifecycleState}s. Raft keeps running in all of them.
 *
 * <p>Owned by the replica's event loop. A task on a worker gets its inputs as arguments and posts
 * its result to the loop; it uses no mutable field of this class.
 *
 * <p>A replica whose snapshot is older than its last release starts as damaged. It ignores its WAL
 * entries even if all of them remain, because the next write may recycle the released ones. The
 * entries, a corrupt snapshot and the retained files stay on disk until a leader sends entries or
 * asks for a download. So do the bytes beyond the manifest after a loss of the WAL.
 *
 * <p>A restored state machine overwrites the bytes beyond its manifest. The rest of them is deleted
 * only once it has applied every entry from which they can stem, since they may be the last copy.
 */
public final class StateMachineLifecycle {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateMachineLifecycle.class);
  private static final int DOWNLOAD_REQUEST_EXPIRY_IN_ELECTION_TIMEOUTS = 2;

  private final LoopBinding binding;
  private final int groupId;
  private final String groupName;
  private final RaftReplica raft;
  private final SnapshotStore store;
  private final StorageLoss lossAtStart;
  private final Runnable requestFlush;
  private final BackupPin backupPin;
  private final LogRetention logRetention;
  // Changes the replica's files while no state machine runs.
  private final Executor fileWorker;
  private LifecycleState state = new Preserving();
  // Whether the files may hold the last copy of bytes beyond the snapshot. Outlasts Preserving
  // during a dry run, a repair or a download.
  private boolean filesPreserved;
  private long snapshotIndex;
  private long snapshotTimeNs;
  private long downloadRequestTimeNs;
  private long leaderBaseIndex;
  private boolean hasTrailingBytes;
  // The files hold no byte of a committed entry beyond both indexes. The first is the last index of
  // a leader's log that the replica has matched, and the second that of any download.
  private long matchedIndex;
  private long downloadIndex;
  private @Nullable DryRunResult dryRunResult;

  public StateMachineLifecycle(
      LoopBinding binding, StoredReplica stored, RaftReplica raft, Runnable requestFlush) {
    this.binding = binding;
    this.raft = raft;
    this.requestFlush = requestFlush;
    groupId = stored.groupId();
    groupName = binding.getContext().getCluster().getGroupName(groupId);
    store = stored.snapshots();
    lossAtStart = stored.loss();
    fileWorker = binding.getContext().host().createWorker("replica-files", WorkerKind.BACKGROUND);
    backupPin = new BackupPin(binding, store);
    logRetention = new LogRetention(raft, binding.getContext().config().snapshotLogBytes());
    snapshotIndex = raft.getCommitIndex();
    filesPreserved = lossAtStart != StorageLoss.NONE;
    restoreMachine(Reason.START);
  }

  /** Returns the driver of the running state machine, or null while there is none. */
  public @Nullable StateMachineDriver getDriver() {
    return state instanceof Active active ? active.driver() : null;
  }

  /** Returns the download that must finish before a state machine runs again, if any. */
  public @Nullable SnapshotDownload getDownload() {
    return state instanceof Downloading downloading ? downloading.download() : null;
  }

  public BackupPin getBackupPin() {
    return backupPin;
  }

  public LogRetention getLogRetention() {
    return logRetention;
  }

  /** Thread-safe. */
  public SnapshotStore getStore() {
    return store;
  }

  public long getSnapshotIndex() {
    return snapshotIndex;
  }

  /** Returns whether no state machine runs because a file is corrupt or lost. */
  public boolean isRepairing() {
    return state instanceof Preserving || isReplacingFor(Reason.REPAIR);
  }

  /** Returns whether the log must stay unchanged, because a dry run is applying all of it. */
  public boolean isInDryRun() {
    return state instanceof DryRunning || isReplacingFor(Reason.DRY_RUN);
  }

  public boolean isSavingSnapshot() {
    return state instanceof Saving;
  }

  /** Returns whether {@link #stopReplica} is possible, because the file worker is idle. */
  public boolean canStopReplica() {
    return state instanceof Active || state instanceof Preserving;
  }

  public long getAppliedIndex() {
    return state instanceof Active active && !(state instanceof DryRunning)
        ? active.driver().getAppliedIndex()
        : snapshotIndex;
  }

  public long getLogBytesSinceSnapshot() {
    return raft.getLogBytesAfter(snapshotIndex) - raft.getLogBytesAfter(getAppliedIndex());
  }

  /** Returns the time since the state machine was last captured or started. */
  public long getSnapshotAgeNs() {
    return getTimeNs() - snapshotTimeNs;
  }

  /** Starts to save a snapshot, and returns false if that is not possible now. */
  boolean saveSnapshot() {
    if (!(state instanceof Running(StateMachineDriver driver)) || !driver.isAtEntryBoundary()) {
      return false;
    }
    state = new Saving(driver);
    snapshotTimeNs = getTimeNs();
    long index = driver.getAppliedIndex();
    long term = raft.getEntryTerm(index);
    CapturedSnapshot captured = driver.getMachine().captureSnapshot();
    ReplicaHandle handle = driver.getHandle();
    Runnable write =
        () -> {
          handle.getSnapshotWriter().writeSnapshot(index, term, captured);
          binding.execute(() -> onSnapshotSaved(driver, index));
        };
    handle.getWriter().execute(write);
    return true;
  }

  /** As {@link #requestDownload}, for a leader whose log starts after {@code minIndex}. */
  public void requestSnapshot(int leaderId, long minIndex) {
    leaderBaseIndex = minIndex;
    if (state instanceof Downloading(Reason reason, SnapshotDownload download)
        && reason != Reason.REPAIR) {
      download.setLeaderBaseIndex(minIndex);
    }
    requestDownload(leaderId);
  }

  /** Replaces the state machine with a snapshot, preferably that of {@code leaderId}. */
  public void requestDownload(int leaderId) {
    downloadRequestTimeNs = getTimeNs();
    if (state instanceof Active) {
      prepareDownload(Reason.CATCH_UP, leaderId);
    } else if (state instanceof Preserving) {
      prepareDownload(Reason.REPLACE_PRESERVED, leaderId);
    }
  }

  /** Returns the position after the whole log, or null until a dry run has computed it. */
  public byte @Nullable [] pollDryRun() {
    if (dryRunResult != null && dryRunResult.matchesLog(raft)) {
      return dryRunResult.position();
    }
    if (state instanceof Preserving && lossAtStart == StorageLoss.SNAPSHOT) {
      // The replica has no state to continue from.
      return new byte[0];
    }
    if (state instanceof Running || state instanceof Saving || state instanceof Preserving) {
      restartMachine(Reason.DRY_RUN);
    }
    return null;
  }

  /** Starts a state machine from the snapshot, although the bytes beyond it are then lost. */
  public void acceptLogLoss() {
    if (state instanceof Preserving && lossAtStart == StorageLoss.LOG) {
      releaseFiles();
    }
  }

  /** Calls {@link DryRunResult#findIndexOfOutput} on the result of the finished dry run. */
  public long findIndexOfOutput(long outputCount) {
    return Objects.requireNonNull(dryRunResult).findIndexOfOutput(outputCount);
  }

  /** Calls {@link StateMachineDriver#deliverEvents} if a state machine runs. */
  public long driveMachine(long maxBytes) {
    StateMachineDriver driver = getDriver();
    if (driver == null) {
      return 0;
    }
    long appliedBytes = driver.deliverEvents(maxBytes);
    if (state instanceof DryRunning && driver.getAppliedIndex() == raft.getLastIndex()) {
      dryRunResult = DryRunResult.readFrom(driver, raft);
      restartMachine(Reason.START);
    }
    return appliedBytes;
  }

  /** Stops the state machine, if one runs, and repairs all of its files. */
  public void onCorruption(String fileName) {
    if (state instanceof Active) {
      LOGGER.warn("Repairing {}: file {} is corrupt", groupName, fileName);
      prepareDownload(Reason.REPAIR, Replica.NO_LEADER);
    }
  }

  /** Makes the transitions that depend on time or on Raft's progress. Call periodically. */
  public void pollTransitions() {
    if (state instanceof Preserving && isLogContinuedByLeader()) {
      releaseFiles();
    } else if (state instanceof Running(StateMachineDriver driver) && hasTrailingBytes) {
      deleteTrailingBytesIfObsolete(driver);
    } else if (state instanceof Downloading(Reason reason, SnapshotDownload download)
        && reason != Reason.REPAIR
        && (download.hasExhaustedPeers()
            || (download.isPostponed() && raft.getLeaderId() == RaftReplica.NO_LEADER))
        && hasDownloadRequestExpired()) {
      // The download cannot proceed, and no leader asks for it any more. The local files may now be
      // the only ones from which the group can recover, so the replica returns to them.
      download.endAttempt();
      restoreMachine(Reason.START);
    }
  }

  /** Stops for good, and runs {@code onStopped} on the event loop once no file is in use. */
  public void stopReplica(Runnable onStopped) {
    backupPin.releasePin();
    closeMachine(new Stopped(), () -> binding.execute(onStopped));
  }

  private void deleteTrailingBytesIfObsolete(StateMachineDriver driver) {
    if (raft.isCurrent()) {
      matchedIndex = Math.min(matchedIndex, raft.getLastIndex());
    }
    if (driver.getAppliedIndex() >= Math.max(matchedIndex, downloadIndex)) {
      hasTrailingBytes = false;
      driver.getHandle().getWriter().execute(store::deleteTrailingBytes);
    }
  }

  private void releaseFiles() {
    filesPreserved = false;
    restoreMachine(Reason.START);
  }

  private boolean isReplacingFor(Reason reason) {
    return state instanceof Replacing replacing && replacing.reason() == reason;
  }

  /** Returns whether a leader supplies the committed entries that follow the stored snapshot. */
  private boolean isLogContinuedByLeader() {
    return raft.getCommitIndex() > snapshotIndex || raft.getTrust() != Trust.DAMAGED;
  }

  private boolean hasDownloadRequestExpired() {
    return getTimeNs() - downloadRequestTimeNs
        > DOWNLOAD_REQUEST_EXPIRY_IN_ELECTION_TIMEOUTS
            * binding.getContext().getElectionTimeoutNs();
  }

  private long getTimeNs() {
    return binding.getContext().loop().getTimeNs();
  }

  /** The state machine of {@code driver} may have stopped since it captured the snapshot. */
  private void onSnapshotSaved(StateMachineDriver driver, long index) {
    logRetention.compactLog(snapshotIndex, index);
    releaseLog(
        index,
        () -> {
          if (state.equals(new Saving(driver))) {
            state = new Running(driver);
          }
        });
  }

  private void releaseLog(long newSnapshotIndex, Runnable onReleased) {
    snapshotIndex = newSnapshotIndex;
    binding
        .getContext()
        .disk()
        .releaseEntries(groupId, snapshotIndex, binding.bindCallback(onReleased));
    requestFlush.run();
  }

  /** Enters {@code next}, and runs {@code onClosed} on the file worker once no file is open. */
  private void closeMachine(LifecycleState next, Runnable onClosed) {
    StateMachineDriver driver = getDriver();
    state = next;
    if (driver == null) {
      fileWorker.execute(onClosed);
      return;
    }
    // A state machine counts as the leader once it has applied the first entry of the term. If the
    // replica kept leading, the next state machine could thus serve requests before it has applied
    // the entries that this one proposed.
    raft.stepDown();
    raft.setCampaigningAllowed(false);
    Runnable closeFiles =
        () -> {
          driver.getMachine().closeFiles();
          onClosed.run();
        };
    driver.getHandle().stopMachine(driver.getMachine(), () -> fileWorker.execute(closeFiles));
  }

  private void restartMachine(Reason reason) {
    closeMachine(new Preparing(reason), () -> binding.execute(() -> restoreMachine(reason)));
  }

  private void prepareDownload(Reason reason, int preferredSourceId) {
    closeMachine(
        new Preparing(reason),
        () -> {
          Snapshot stored = store.findIntactSnapshot();
          binding.execute(() -> startDownload(reason, preferredSourceId, stored));
        });
  }

  private void startDownload(Reason reason, int preferredSourceId, @Nullable Snapshot stored) {
    if (reason == Reason.REPAIR && snapshotIndex == 0) {
      // The log starts at the first entry, so applying it again rebuilds every file.
      fileWorker.execute(store::deleteSnapshot);
      restoreMachine(reason);
      return;
    }
    var installer = new SnapshotInstaller(store, stored == null ? List.of() : stored.files());
    // Preserved files extend beyond the stored snapshot, so only a later snapshot may replace them.
    long minIndex = reason == Reason.REPLACE_PRESERVED ? snapshotIndex + 1 : snapshotIndex;
    var download =
        new SnapshotDownload(
            binding.getContext(),
            groupId,
            minIndex,
            raft,
            installer,
            fileWorker,
            index -> downloadIndex = Math.max(downloadIndex, index),
            snapshot -> onSnapshotInstalled(reason, snapshot));
    if (reason != Reason.REPAIR) {
      download.setLeaderBaseIndex(leaderBaseIndex);
    }
    state = new Downloading(reason, download);
    download.preferSource(preferredSourceId);
    if (stored == null || stored.index() != snapshotIndex) {
      return;
    }
    if (reason == Reason.REPAIR) {
      download.beginRepair(stored);
    } else if (reason == Reason.CATCH_UP) {
      fileWorker.execute(() -> installer.assumeIntact(stored));
    }
  }

  private void onSnapshotInstalled(Reason reason, Snapshot snapshot) {
    LOGGER.info("Restoring {} from a verified snapshot at index {}", groupName, snapshot.index());
    filesPreserved &= snapshot.index() == snapshotIndex;
    raft.onSnapshotInstalled(snapshot.index(), snapshot.term());
    releaseLog(snapshot.index(), () -> {});
    restoreMachine(reason);
  }

  private void restoreMachine(Reason reason) {
    if (filesPreserved && reason != Reason.DRY_RUN) {
      state = new Preserving();
      return;
    }
    state = new Restoring(reason);
    boolean usesOverlay = filesPreserved;
    long expectedIndex = snapshotIndex;
    StateMachineFactory factory = binding.getContext().factory();
    var handle =
        new ReplicaHandle(
            binding, groupId, raft, new SnapshotWriter(store), requestFlush, this::onCorruption);
    fileWorker.execute(
        () -> {
          try {
            StateMachine machine = readMachine(factory, handle, expectedIndex, usesOverlay);
            binding.execute(() -> startMachine(reason, machine, handle));
          } catch (CorruptDataException e) {
            LOGGER.warn("Repairing {}: {}", groupName, e.getMessage());
            binding.execute(() -> prepareDownload(Reason.REPAIR, Replica.NO_LEADER));
          }
        });
  }

  /** Runs on the file worker. */
  private StateMachine readMachine(
      StateMachineFactory factory, ReplicaHandle handle, long expectedIndex, boolean usesOverlay) {
    Snapshot snapshot = store.loadSnapshot();
    long index = snapshot == null ? 0 : snapshot.index();
    if (index != expectedIndex) {
      throw new CorruptDataException(
          "snapshot", "index is " + index + ", expected " + expectedIndex);
    }
    List<ManifestEntry> manifest = snapshot == null ? List.of() : snapshot.files();
    ByteReader encodedState = snapshot == null ? null : new ByteReader(snapshot.state());
    if (usesOverlay) {
      return factory.restoreMachine(handle, store.openOverlay(manifest), encodedState);
    }
    store.resumeFiles(manifest);
    return factory.restoreMachine(handle, store.getFilesDirectory(), encodedState);
  }

  private void startMachine(Reason reason, StateMachine machine, ReplicaHandle handle) {
    boolean dryRun = reason == Reason.DRY_RUN;
    var driver = new StateMachineDriver(machine, handle, raft, snapshotIndex, dryRun, backupPin);
    snapshotTimeNs = getTimeNs();
    hasTrailingBytes = true;
    matchedIndex = Long.MAX_VALUE;
    if (dryRun) {
      state = new DryRunning(driver);
      machine.onDryRunStart();
    } else {
      state = new Running(driver);
      machine.onStart();
    }
    requestFlush.run();
  }
}
