package com.rivanne.archive.backup;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.recovery.AccessClient;
import com.rivanne.storage.Directory;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.RateLimiter;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
  // A silent matching node delays each attempt by the timeout divided by this.
  private static final int STATUS_TIMEOUT_DIVISOR = 4;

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

  /** As below, for a cluster that has neither a restore ID nor configuration files. */
  public CompletableFuture<Backup> writeBackup() {
    return writeBackup(0, _ -> Map.of());
  }

  /**
   * Completes once the backup is durable. Blocks while it reads the previous manifest.
   *
   * @param configurationWriter durably stores the configuration for a backup ID, and returns its
   *     {@link Backup#configurationDigests}
   */
  public CompletableFuture<Backup> writeBackup(
      long restoreId, LongFunction<Map<String, String>> configurationWriter) {
    Backup previous = Backup.findRepairableBackup(root);
    return runAttempts(previous, restoreId, 1)
        .thenApplyAsync(
            copy -> {
              Backup backup =
                  copy.withContents(
                      copy.roundsByGroupId(), configurationWriter.apply(copy.backupId()));
              backup.commitManifest();
              return backup;
            },
            executor);
  }

  private CompletableFuture<Backup> runAttempts(
      @Nullable Backup previous, long restoreId, int attemptNumber) {
    EventLoop loop = session.getEventLoop();
    return new AccessClient(session, timeout)
        .readAccess()
        .thenComposeAsync(
            access -> {
              var origin =
                  new BackupOrigin(
                      session.getConfig().clusterId(), ClusterVersions.LATEST, restoreId, access);
              if (previous != null) {
                origin.checkContinues(previous);
              }
              return runAttempt(
                  previous,
                  origin,
                  loop.getRandom().nextLong(),
                  attemptNumber * LEAD_EPOCHS_PER_ATTEMPT);
            },
            loop)
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof OperatorException && attemptNumber < MAX_ATTEMPT_COUNT
                    ? runAttempts(previous, restoreId, attemptNumber + 1)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Backup> runAttempt(
      @Nullable Backup previous, BackupOrigin origin, long backupId, int leadEpochs) {
    return findPlacement()
        .thenCompose(
            placement ->
                AsyncLoop.collectAll(
                    listGroupIds().stream()
                        .map(groupId -> selectReplica(groupId, placement.apply(groupId), backupId))
                        .toList()))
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
                                      root, origin, backupId, verifyCut(pins), Map.of(), Map.of()),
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
    if (previous != null && previous.settledEpoch() > backup.settledEpoch()) {
      throw backup.createDivergenceException();
    }
    var copies =
        pins.stream()
            .map(
                pin ->
                    new GroupDownload(backup, previous, pin, executor, this::awaitBandwidth)
                        .copyGroup())
            .toList();
    return AsyncLoop.collectAll(copies)
        .thenApply(
            rounds -> {
              Map<Integer, Long> roundsByGroupId = new TreeMap<>();
              for (int index = 0; index < pins.size(); index++) {
                roundsByGroupId.put(pins.get(index).source().groupId(), rounds.get(index));
              }
              return backup.withContents(roundsByGroupId, Map.of());
            });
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

  /** Returns each group's voters, which differ from the configured nodes during a move. */
  private CompletableFuture<IntFunction<List<Integer>>> findPlacement() {
    ClusterConfig config = session.getConfig();
    return config.revision() == 0
        ? CompletableFuture.completedFuture(config::getReplicaNodeIds)
        : new StatusCollector(session, timeout.dividedBy(STATUS_TIMEOUT_DIVISOR)).fetchVoterIds();
  }

  /**
   * Voters come first, because another node may still be downloading the group. Among those with
   * equally many failures, one that stays after a move precedes one that leaves.
   */
  private CompletableFuture<ReplicaSource> selectReplica(
      int groupId, List<Integer> voterIds, long backupId) {
    ClusterConfig config = session.getConfig();
    Map<Integer, Integer> failureCounts = Map.copyOf(failureCountByNodeId);
    List<Integer> nodeIds =
        Stream.concat(config.getReplicaNodeIds(groupId).reversed().stream(), voterIds.stream())
            .distinct()
            .filter(nodeId -> config.findNode(nodeId).isPresent())
            .sorted(
                Comparator.comparing((Integer nodeId) -> !voterIds.contains(nodeId))
                    .thenComparingInt(nodeId -> failureCounts.getOrDefault(nodeId, 0)))
            .toList();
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
