package com.rivanne.archive.backup;

import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.codec.ByteReader;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replicationapi.BackupRequest;
import com.rivanne.replicationapi.BackupRequest.Step;
import com.rivanne.replicationapi.BackupResponse;
import com.rivanne.storage.Extent;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The replica from which one attempt at a backup copies a group. A failure runs {@code onFailure},
 * and is an {@link OperatorException}.
 */
record ReplicaSource(
    OperatorSession session,
    int nodeId,
    int groupId,
    long backupId,
    Duration timeout,
    Runnable onFailure) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** A snapshot that {@code source} keeps. */
  record Pin(ReplicaSource source, long settledEpoch, long sealedEpoch, int snapshotBytes) {}

  CompletableFuture<ReplicaSource> probeReplica() {
    return sendRequest(Step.PROBE, "", 0, 0).thenApply(_ -> this);
  }

  CompletableFuture<Pin> pinSnapshot(long epoch) {
    return pollPin(epoch, timeout.dividedBy(POLL_INTERVAL));
  }

  CompletableFuture<byte[]> readSnapshot(int position, int length) {
    return sendRequest(Step.READ_SNAPSHOT, "", position, length).thenApply(BackupResponse::result);
  }

  CompletableFuture<byte[]> readExtent(Extent extent) {
    return sendRequest(Step.READ_FILE, extent.fileName(), extent.position(), extent.length())
        .thenApply(BackupResponse::result);
  }

  /** Never fails, because a pin also expires. */
  CompletableFuture<Boolean> releasePin() {
    return sendRequest(Step.RELEASE, "", 0, 0).handle((_, failure) -> failure == null);
  }

  private CompletableFuture<Pin> pollPin(long epoch, long remainingPollCount) {
    return sendRequest(Step.PIN, "", epoch, 0)
        .thenCompose(
            response -> {
              if (response.status() == BackupResponse.Status.DONE) {
                ByteReader result = new ByteReader(response.result());
                int snapshotBytes = result.readVarInt();
                var position = SettlementPosition.decode(result.readBytes(result.getRemaining()));
                return CompletableFuture.completedFuture(
                    new Pin(this, position.settledEpoch(), position.sealedEpoch(), snapshotBytes));
              }
              if (remainingPollCount <= 0) {
                throw createFailure(
                    "has not reached epoch " + epoch + ", or has no capacity beside other backups");
              }
              return AsyncLoop.waitFor(session.getEventLoop(), POLL_INTERVAL)
                  .thenCompose(_ -> pollPin(epoch, remainingPollCount - 1));
            });
  }

  private CompletableFuture<BackupResponse> sendRequest(
      Step step, String fileName, long position, int length) {
    var request = new BackupRequest(step, groupId, backupId, fileName, position, length);
    return session
        .sendRequest(
            session.getConfig().getEndpoint(nodeId, groupId, ServiceId.BACKUP),
            request::writeTo,
            BackupResponse::readFrom,
            timeout)
        .handle(
            (response, failure) -> {
              if (failure != null) {
                throw createFailure("did not answer (" + failure.getMessage() + ")");
              }
              if (response.status() == BackupResponse.Status.FAILED) {
                throw createFailure(
                    step == Step.PROBE
                        ? "has not caught up"
                        : "has restarted, or has released the snapshot");
              }
              return response;
            });
  }

  OperatorException createFailure(String problem) {
    onFailure.run();
    return new OperatorException(
        "the replica of %s on %s %s"
            .formatted(
                GroupNames.getDirectoryName(groupId),
                session.getConfig().getNode(nodeId).name(),
                problem));
  }
}
