package com.rivanne.replication.machine;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.loop.LoopBinding;
import com.rivanne.replicationapi.BackupRequest;
import com.rivanne.replicationapi.BackupResponse;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.storage.StorageFile;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots that one replica keeps for backups. Owned by the replica's event loop.
 *
 * <p>Each holds its files open, so later snapshots may delete them, and expires if its backup stops
 * sending requests.
 *
 * <p>Each replica keeps a snapshot of the first state that has sealed an epoch which the backup
 * command chose a moment ahead. The command accepts the snapshots only if every shard has sealed
 * the ledger's last settled epoch, and still holds the fills of all later ones. A replica keeps its
 * snapshot's files open until the command ends or has been silent for 60 s.
 */
public final class BackupPin {
  private static final long LEASE_NS = TimeUnit.SECONDS.toNanos(60);

  private static final int MAX_LEASE_COUNT = 4;
  // With maxLeaseCount leases, a further backup waits unless one has been unused for this long.
  private static final long EVICTION_AGE_NS = TimeUnit.SECONDS.toNanos(10);

  private final LoopBinding binding;
  private final SnapshotStore store;
  private final Executor worker;
  private final List<Lease> leases = new ArrayList<>();
  private int maxLeaseCount = 1;

  private static final class Lease {
    final BackupRequest pinRequest;
    boolean capturePending = true;
    @Nullable Pinned pinned;
    long lastRequestTimeNs;

    Lease(BackupRequest pinRequest, long nowNs) {
      this.pinRequest = pinRequest;
      lastRequestTimeNs = nowNs;
    }
  }

  private record Pinned(byte[] position, byte[] snapshot, Map<String, StorageFile> files) {}

  BackupPin(LoopBinding binding, SnapshotStore store) {
    this.binding = binding;
    this.store = store;
    worker = binding.getContext().host().createWorker("backup", WorkerKind.BACKGROUND);
  }

  /** Answers {@code request}. {@code responder} may be called on any thread. */
  public void serveRequest(
      BackupRequest request, boolean caughtUp, Consumer<BackupResponse> responder) {
    Lease lease =
        leases.stream()
            .filter(other -> other.pinRequest.backupId() == request.backupId())
            .findFirst()
            .orElse(null);
    Pinned current = lease == null ? null : lease.pinned;
    long nowNs = binding.getContext().loop().getTimeNs();
    if (lease != null) {
      lease.lastRequestTimeNs = nowNs;
    }
    switch (request.step()) {
      case PROBE -> responder.accept(caughtUp ? BackupResponse.DONE : BackupResponse.FAILED);
      case PIN -> {
        if (lease == null) {
          addLease(new Lease(request, nowNs));
        }
        responder.accept(current == null ? BackupResponse.PENDING : describePin(current));
      }
      case READ_SNAPSHOT, READ_FILE ->
          worker.execute(
              () ->
                  responder.accept(
                      current == null ? BackupResponse.FAILED : readRange(current, request)));
      case RELEASE -> {
        if (lease != null) {
          releaseLease(lease);
        }
        responder.accept(BackupResponse.DONE);
      }
    }
  }

  /** Captures the state, if the entry at ({@code index}, {@code term}) has reached the cut. */
  void onEntryApplied(StateMachine machine, ReplicaHandle replica, long index, long term) {
    for (int leaseIndex = 0; leaseIndex < leases.size(); leaseIndex++) {
      Lease lease = leases.get(leaseIndex);
      if (!lease.capturePending || machine.getCutNumber() < lease.pinRequest.position()) {
        continue;
      }
      byte[] position = machine.encodePosition();
      lease.capturePending = false;
      CapturedSnapshot captured = machine.captureSnapshot();
      replica
          .getWriter()
          .execute(
              () -> {
                Pinned written =
                    openFiles(
                        position,
                        replica.getSnapshotWriter().encodeSnapshot(index, term, captured));
                binding.execute(() -> onPinned(lease, written));
              });
    }
  }

  /** Called periodically. */
  public void checkLease() {
    releaseIdleLease(LEASE_NS);
  }

  /** Limits the leases to {@code backupCount}, for which the node has heap. Ends none. */
  public void setMaxBackupCount(long backupCount) {
    maxLeaseCount = Math.clamp(backupCount, 1, MAX_LEASE_COUNT);
  }

  /** Returns the heap of all leases. One whose snapshot is pending takes {@code pendingBytes}. */
  public long estimateHeapBytes(long pendingBytes) {
    return leases.stream()
        .mapToLong(lease -> lease.pinned == null ? pendingBytes : lease.pinned.snapshot().length)
        .sum();
  }

  private void addLease(Lease lease) {
    if (leases.size() >= maxLeaseCount) {
      releaseIdleLease(EVICTION_AGE_NS);
    }
    if (leases.size() < maxLeaseCount) {
      leases.add(lease);
    }
  }

  /** Releases the first lease that has had no request for {@code maxIdleNs}. */
  private void releaseIdleLease(long maxIdleNs) {
    for (int index = 0; index < leases.size(); index++) {
      Lease lease = leases.get(index);
      if (binding.getContext().loop().getTimeNs() - lease.lastRequestTimeNs > maxIdleNs) {
        releaseLease(lease);
        return;
      }
    }
  }

  private Pinned openFiles(byte[] position, Snapshot snapshot) {
    Map<String, StorageFile> files = new TreeMap<>();
    snapshot
        .files()
        .forEach(file -> files.put(file.name(), store.getFilesDirectory().openFile(file.name())));
    return new Pinned(position, snapshot.toByteArray(), files);
  }

  private void onPinned(Lease lease, Pinned written) {
    if (leases.contains(lease)) {
      lease.pinned = written;
    } else {
      closeFiles(written);
    }
  }

  /** Closes the pinned files, including those of a capture that is still in progress. */
  void releasePin() {
    List.copyOf(leases).forEach(this::releaseLease);
  }

  private void releaseLease(Lease lease) {
    leases.remove(lease);
    if (lease.pinned != null) {
      closeFiles(lease.pinned);
    }
  }

  private void closeFiles(Pinned released) {
    worker.execute(() -> released.files().values().forEach(StorageFile::close));
  }

  private static BackupResponse describePin(Pinned pin) {
    ByteWriter result = new ByteWriter();
    result.writeVarInt(pin.snapshot().length);
    result.writeBytes(pin.position());
    return new BackupResponse(BackupResponse.Status.DONE, result.toByteArray());
  }

  private static BackupResponse readRange(Pinned pin, BackupRequest request) {
    StorageFile file = pin.files().get(request.fileName());
    try {
      if (request.step() == BackupRequest.Step.READ_FILE) {
        return file == null
            ? BackupResponse.FAILED
            : new BackupResponse(
                BackupResponse.Status.DONE, file.readBytes(request.position(), request.length()));
      }
      ByteReader snapshot = new ByteReader(pin.snapshot());
      snapshot.skipBytes((int) request.position());
      return new BackupResponse(BackupResponse.Status.DONE, snapshot.readBytes(request.length()));
    } catch (CorruptDataException | MalformedDataException e) {
      // A replica that restores its stored snapshot truncates its files.
      return BackupResponse.FAILED;
    }
  }
}
