package com.rivanne.node.matching;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.status.Activity;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.HistoryConfig;
import com.rivanne.history.RetryCache;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ShardState;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.control.SessionPresence;
import com.rivanne.node.sealing.Sealer;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.StateMachineFactory;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.storage.Directory;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.MovableExecutor;
import com.rivanne.transport.OffloadableConnection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The matching role of one event loop. It creates the state machines of the loop's shard replicas,
 * and connects them to gateways, the ledger and the operator. Create it on that loop.
 */
public final class MatchingRole implements StateMachineFactory {
  private final MatchingContext context;
  private final StartupHeapGuard heapGuard;
  private final long hashSeed;

  public MatchingRole(
      Host host,
      int loopIndex,
      ClusterView view,
      NodeConfig node,
      MatchingConfig config,
      OperatorServices operatorServices,
      ClusterClock clock,
      StartupHeapGuard heapGuard) {
    this.heapGuard = heapGuard;
    EventLoop loop = host.getEventLoops().get(loopIndex);
    ClusterConfig cluster = view.getConfig();
    hashSeed = loop.getRandom().nextLong();
    var offloader =
        new SocketOffloader(loop, host.getEventLoops(), config.minOffloadedRequestsPerSecond());
    var shardService = new ShardService(loop, view, new SessionPresence(loop, view), offloader);
    long loopHeapBytes = host.getMaxHeapBytes() / host.getEventLoops().size();
    var retryCache = new RetryCache(config.history().retryCacheCapacity(), loopHeapBytes);
    context =
        new MatchingContext(
            loop,
            clock,
            cluster,
            config,
            shardService,
            new Sealer(host, loopIndex, view, node),
            operatorServices,
            retryCache,
            new RecordWindow(),
            new Activity(0),
            new HashMap<>());
    loop.scheduleRepeating(RetryCache.EVICTION_INTERVAL.toNanos(), retryCache::evictOldGeneration);
    loop.scheduleRepeating(SessionPresence.TICK_INTERVAL.toNanos(), shardService::onTick);
    host.listen(
        loopIndex, ServiceId.SHARD, OffloadableConnection.createAcceptor(shardService::acceptLink));
  }

  public boolean isLedgerUnreachable() {
    return context.sealer().isLedgerUnreachable();
  }

  /** Returns the shards whose time is far ahead of the one that most nodes' clocks show. */
  public List<Integer> getFrozenShards() {
    long timeUs = context.getStampTimeUs();
    if (!context.clock().isConfirmed(timeUs, context.loop())) {
      return List.of();
    }
    return context.startedShards().entrySet().stream()
        .filter(entry -> entry.getValue().isFarAheadOf(timeUs))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the open epoch of this node's replica of {@code shard}, or 0 if it is not started. */
  public long getOpenEpoch(int shard) {
    ShardState state = context.startedShards().get(shard);
    return state == null ? 0 : state.getEpochs().getOpenEpoch();
  }

  public void collectActivity(Activity total) {
    total.addActivity(context.activity());
    context
        .startedShards()
        .forEach(
            (shard, state) -> {
              ShardEpochs epochs = state.getEpochs();
              total.recordReplica(
                  shard, state.countTrades(), epochs.getOpenEpoch() - epochs.getSettledEpoch());
            });
  }

  @Override
  public StateMachine restoreMachine(
      Replica replica, Directory retainedFiles, @Nullable ByteReader state) {
    HistoryConfig historyConfig =
        context
            .config()
            .history()
            .withHashSeed(context.cluster().clusterId().getLeastSignificantBits());
    var executor = new MovableExecutor(context.loop());
    ShardHistory history =
        ShardHistory.restore(
            replica, executor, context.retryCache(), retainedFiles, historyConfig, state);
    heapGuard.reserveHeap(replica.getGroupId(), history, state);
    var shard = new ShardState(history, state, hashSeed, context.recordWindow());
    shard.setOrderWorkPerStep(context.config().orderWorkPerStep());
    return new ShardStateMachine(context, executor, replica, shard);
  }

  @Override
  public long limitSharedCaches(long maxBytes) {
    context.retryCache().setMaxBytes(maxBytes);
    context.startedShards().values().forEach(state -> state.getHistory().trimCaches());
    return context.retryCache().estimateHeapBytes();
  }

  @Override
  public void detachMachine(StateMachine machine) {
    ((ShardStateMachine) machine).detachFromLoop();
  }

  @Override
  public void attachMachine(StateMachine machine) {
    ((ShardStateMachine) machine).attachToLoop(context);
  }
}
