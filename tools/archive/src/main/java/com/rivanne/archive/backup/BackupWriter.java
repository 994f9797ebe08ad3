package com.rivanne.archive.backup;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.storage.Directory;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.RateLimiter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a backup of a running cluster, without pausing it.
 *
 * <p>One replica of each group is asked to keep the first state that has sealed an epoch in the
 * near future. The snapshots are consistent if every shard has sealed the ledger's settled epoch,
 * and still holds the deltas of all later ones. An attempt that misses this, or loses a replica, is
 * repeated, and keeps the extents that it has copied.
 */
public final class BackupWriter {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final int LEAD_EPOCHS_PER_ATTEMPT = 8;

  private final OperatorSession session;
  private final Directory root;
  private final Executor executor;
  private final Duration timeout;
  private final RateLimiter byteLimiter;
  private final Map<Integer, Integer> failureCountByNodeId = new ConcurrentHashMap<>();

  /** {@code executor} accesses files, and {@code timeout} applies to each step of a replica. */
  public BackupWriter(
      OperatorSession session,
      Directory root,
      Executor executor,
      Duration timeout,
      long maxBytesPerSecond) {
    this.session = session;
    this.root = root;
    this.executor = executor;
    this.timeout = timeout;
    byteLimiter =
        new RateLimiter(
            (double) maxBytesPerSecond, /* burstNs= */ 0, session.getEventLoop().getTimeNs());
  }

  /** Completes once the backup is durable. Blocks while it reads the previous manifest. */
  public CompletableFuture<Backup> writeBackup() {
    Backup previous = Backup.findBackup(root);
    if (previous != null && !previous.clusterId().equals(session.getConfig().clusterId())) {
      throw new OperatorException(root + " holds the backup of another cluster");
    }
    return runAttempts(previous, 1);
  }

  private CompletableFuture<Backup> runAttempts(@Nullable Backup previous, int attemptNumber) {
    EventLoop loop = session.getEventLoop();
    return CompletableFuture.supplyAsync(() -> loop.getRandom().nextLong(), loop)
        .thenCompose(
            backupId -> runAttempt(previous, backupId, attemptNumber * LEAD_EPOCHS_PER_ATTEMPT))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof OperatorException && attemptNumber < MAX_ATTEMPT_COUNT
                    ? runAttempts(previous, attemptNumber + 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Backup> runAttempt(
      @Nullable Backup previous, long backupId, int leadEpochs) {
    var selections =
        listGroupIds().stream().map(groupId -> selectReplica(groupId, backupId)).toList();
    return AsyncLoop.collectAll(selections)
        .thenCompose(
            replicas -> {
              CompletableFuture<Backup> backup =
                  new LedgerClient(session, timeout)
                      .readSettledEpoch()
                      .thenCompose(
                          head ->
                              AsyncLoop.collectAll(
                                  replicas.stream()
                                      .map(
                                          replica ->
                                              replica.pinSnapshot(head.settledEpoch() + leadEpochs))
                                      .toList()))
                      .thenCompose(
                          pins ->
                              copyGroups(
                                  new Backup(
                                      root,
                                      session.getConfig().clusterId(),
                                      backupId,
                                      verifyCut(pins)),
                                  previous,
                                  pins));
              return backup
                  .handle((_, _) -> replicas.stream().map(ReplicaSource::releasePin).toList())
                  .thenCompose(AsyncLoop::collectAll)
                  .thenCompose(_ -> backup);
            });
  }

  private CompletableFuture<Backup> copyGroups(
      Backup backup, @Nullable Backup previous, List<ReplicaSource.Pin> pins) {
    var copies =
        pins.stream()
            .map(
                pin ->
                    new GroupDownload(backup, previous, pin, executor, this::awaitBandwidth)
                        .copyGroup())
            .toList();
    return AsyncLoop.collectAll(copies)
        .thenRunAsync(() -> backup.commitManifest(listGroupIds()), executor)
        .thenApply(_ -> backup);
  }

  /** Returns the ledger's settled epoch, whose pin is the last. */
  private static long verifyCut(List<ReplicaSource.Pin> pins) {
    long settledEpoch = pins.getLast().settledEpoch();
    if (pins.stream()
        .anyMatch(pin -> pin.settledEpoch() > settledEpoch || pin.sealedEpoch() < settledEpoch)) {
      throw new OperatorException(
          "the shards and the ledger were not captured at one epoch, because settlement is irregular; the ledger's snapshot has settled epoch "
              + settledEpoch);
    }
    return settledEpoch;
  }

  private CompletableFuture<ReplicaSource> selectReplica(int groupId, long backupId) {
    Map<Integer, Integer> failureCounts = Map.copyOf(failureCountByNodeId);
    List<Integer> nodeIds =
        new ArrayList<>(session.getConfig().getReplicaNodeIds(groupId).reversed());
    nodeIds.sort(Comparator.comparingInt(nodeId -> failureCounts.getOrDefault(nodeId, 0)));
    CompletableFuture<ReplicaSource> selection =
        CompletableFuture.failedFuture(new OperatorException("no replica"));
    for (int nodeId : nodeIds) {
      var source =
          new ReplicaSource(
              session,
              nodeId,
              groupId,
              backupId,
              timeout,
              () -> failureCountByNodeId.merge(nodeId, 1, Integer::sum));
      selection = selection.exceptionallyCompose(_ -> source.probeReplica());
    }
    return selection;
  }

  private List<Integer> listGroupIds() {
    return IntStream.concat(
            IntStream.range(0, session.getConfig().getShardCount()),
            IntStream.of(ClusterConfig.LEDGER_GROUP_ID))
        .boxed()
        .toList();
  }

  private synchronized CompletableFuture<Void> awaitBandwidth(int byteCount) {
    long nowNs = session.getEventLoop().getTimeNs();
    long delayNs = byteLimiter.getDelayNs(nowNs);
    byteLimiter.acquireUnits(byteCount, nowNs);
    return AsyncLoop.waitFor(session.getEventLoop(), Duration.ofNanos(delayNs));
  }
}
