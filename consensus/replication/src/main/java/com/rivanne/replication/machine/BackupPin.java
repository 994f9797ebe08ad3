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
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot that one replica keeps for a backup. Owned by the replica's event loop.
 *
 * <p>It is not the stored snapshot, and holds its files open, so later snapshots may delete them. A
 * later backup replaces it, and it expires if the operator stops sending requests.
 */
public final class BackupPin {
  private static final long LEASE_NS = TimeUnit.SECONDS.toNanos(60);

  private final LoopBinding binding;
  private final SnapshotStore store;
  private final Executor worker;
  private @Nullable BackupRequest pinRequest;
  private boolean capturePending;
  private @Nullable Pinned pinned;
  private long lastRequestTimeNs;

  private record Pinned(byte[] position, byte[] snapshot, Map<String, StorageFile> files) {}

  BackupPin(LoopBinding binding, SnapshotStore store) {
    this.binding = binding;
    this.store = store;
    worker = binding.getContext().host().createWorker("backup", WorkerKind.BACKGROUND);
  }

  /** Answers {@code request}. {@code responder} may be called on any thread. */
  public void serveRequest(
      BackupRequest request, boolean caughtUp, Consumer<BackupResponse> responder) {
    boolean known = pinRequest != null && pinRequest.backupId() == request.backupId();
    Pinned current = known ? pinned : null;
    lastRequestTimeNs = binding.getContext().loop().getTimeNs();
    switch (request.step()) {
      case PROBE -> responder.accept(caughtUp ? BackupResponse.DONE : BackupResponse.FAILED);
      case PIN -> {
        if (!known) {
          releasePin();
          pinRequest = request;
          capturePending = true;
        }
        responder.accept(current == null ? BackupResponse.PENDING : describePin(current));
      }
      case READ_SNAPSHOT, READ_FILE ->
          worker.execute(
              () ->
                  responder.accept(
                      current == null ? BackupResponse.FAILED : readRange(current, request)));
      case RELEASE -> {
        if (known) {
          releasePin();
        }
        responder.accept(BackupResponse.DONE);
      }
    }
  }

  /** Captures the state, if the entry at ({@code index}, {@code term}) has reached the cut. */
  void onEntryApplied(StateMachine machine, ReplicaHandle replica, long index, long term) {
    BackupRequest request = pinRequest;
    if (request == null || !capturePending) {
      return;
    }
    if (machine.getCutNumber() >= request.position()) {
      byte[] position = machine.encodePosition();
      capturePending = false;
      CapturedSnapshot captured = machine.captureSnapshot();
      replica
          .getWriter()
          .execute(
              () -> {
                Pinned written =
                    openFiles(
                        position,
                        replica.getSnapshotWriter().encodeSnapshot(index, term, captured));
                binding.execute(() -> onPinned(request, written));
              });
    }
  }

  /** Called periodically. */
  public void checkLease() {
    if (pinRequest != null
        && binding.getContext().loop().getTimeNs() - lastRequestTimeNs > LEASE_NS) {
      releasePin();
    }
  }

  private Pinned openFiles(byte[] position, Snapshot snapshot) {
    Map<String, StorageFile> files = new TreeMap<>();
    snapshot
        .files()
        .forEach(file -> files.put(file.name(), store.getFilesDirectory().openFile(file.name())));
    return new Pinned(position, snapshot.toByteArray(), files);
  }

  private void onPinned(BackupRequest request, Pinned written) {
    if (request.equals(pinRequest) && pinned == null) {
      pinned = written;
    } else {
      closeFiles(written);
    }
  }

  /** Closes the pinned files, including those of a capture that is still in progress. */
  void releasePin() {
    if (pinned != null) {
      closeFiles(pinned);
    }
    pinned = null;
    pinRequest = null;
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
