package com.rivanne.archive.backup;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.replicationapi.BackupRequest;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.Extent;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Copies one pinned snapshot, and the extents of its files that the backup directory lacks. */
final class GroupDownload {
  private final Backup backup;
  private final @Nullable Backup previous;
  private final ReplicaSource.Pin pin;
  private final int groupId;
  private final Executor executor;
  private final IntFunction<CompletableFuture<Void>> throttle;
  private final ByteWriter encodedSnapshot = new ByteWriter();
  private final Map<Location, Extent> previousExtents = new HashMap<>();

  private long round;

  private record Location(String fileName, long position) {
    Location(Extent extent) {
      this(extent.fileName(), extent.position());
    }
  }

  /** {@code throttle} completes when the given number of bytes may be read. */
  GroupDownload(
      Backup backup,
      @Nullable Backup previous,
      ReplicaSource.Pin pin,
      Executor executor,
      IntFunction<CompletableFuture<Void>> throttle) {
    this.backup = backup;
    this.previous = previous;
    this.pin = pin;
    this.groupId = pin.source().groupId();
    this.executor = executor;
    this.throttle = throttle;
  }

  /** Completes with the round of recovery of the snapshot. */
  CompletableFuture<Long> copyGroup() {
    return AsyncLoop.repeatStep(executor, this::readSnapshotChunk)
        .thenComposeAsync(_ -> copyFiles(), executor)
        .thenRunAsync(() -> backup.writeSnapshot(groupId, encodedSnapshot), executor)
        .thenApply(_ -> round);
  }

  private CompletableFuture<Boolean> readSnapshotChunk() {
    int length =
        Math.min(BackupRequest.MAX_READ_BYTES, pin.snapshotBytes() - encodedSnapshot.getLength());
    return throttle
        .apply(length)
        .thenCompose(_ -> pin.source().readSnapshot(encodedSnapshot.getLength(), length))
        .thenApply(
            bytes -> {
              encodedSnapshot.writeBytes(bytes);
              return encodedSnapshot.getLength() < pin.snapshotBytes();
            });
  }

  private CompletableFuture<Void> copyFiles() {
    Snapshot snapshot = Snapshot.readFrom(new ByteReader(encodedSnapshot.toByteArray()));
    round = RecoveryRequest.getRound(snapshot.term());
    if (previous != null) {
      // A restore or a forced recovery starts a new round.
      if (previous.roundsByGroupId().getOrDefault(groupId, -1L) != round) {
        throw backup.createDivergenceException();
      }
      listExtents(previous).forEach(extent -> previousExtents.put(new Location(extent), extent));
    }
    SnapshotStore store = backup.openStore(groupId);
    // An interrupted or failed backup may have left extents that are readable but not durable.
    store.getFilesDirectory().syncWithFiles();
    Iterator<Extent> extents = snapshot.listExtents().iterator();
    return AsyncLoop.repeatStep(
        executor,
        () ->
            extents.hasNext()
                ? copyExtent(store, extents.next()).thenApply(_ -> true)
                : CompletableFuture.completedFuture(false));
  }

  /** A corrupt snapshot cannot be restored, so none of its extents needs to be preserved. */
  private List<Extent> listExtents(Backup replaced) {
    try {
      return replaced.readSnapshot(groupId).listExtents();
    } catch (CorruptDataException _) {
      return List.of();
    }
  }

  private CompletableFuture<?> copyExtent(SnapshotStore store, Extent extent) {
    if (store.hasExtent(extent)) {
      // An empty read renews the lease of the pin.
      return pin.source().readSnapshot(0, 0);
    }
    return throttle
        .apply(extent.length())
        .thenCompose(_ -> pin.source().readExtent(extent))
        .thenAcceptAsync(
            bytes -> {
              Directory files = store.getFilesDirectory();
              if (!extent.matchesBytes(bytes, files)) {
                throw pin.source().createFailure("sent a corrupt copy of " + extent.fileName());
              }
              Extent replaced = previousExtents.get(new Location(extent));
              boolean keepsPrevious =
                  replaced == null
                      || replaced.matchesBytes(Arrays.copyOf(bytes, replaced.length()), files);
              if (!keepsPrevious || !store.writeExtent(extent, new ByteReader(bytes))) {
                throw backup.createDivergenceException();
              }
            },
            executor);
  }
}
