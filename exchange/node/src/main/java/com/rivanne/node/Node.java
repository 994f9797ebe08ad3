package com.rivanne.node;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.status.Activity;
import com.rivanne.gateway.Gateway;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.ledger.CredentialPoller;
import com.rivanne.gateway.peer.RateUsageRelay;
import com.rivanne.history.RestoreRounds;
import com.rivanne.matching.ShardEntries;
import com.rivanne.node.balancing.LoadBalancer;
import com.rivanne.node.clock.ClockExchange;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.ledger.LedgerRole;
import com.rivanne.node.matching.MatchingRole;
import com.rivanne.node.matching.OperatorServices;
import com.rivanne.node.matching.StartupHeapGuard;
import com.rivanne.node.status.ReplicaStatusSource;
import com.rivanne.node.status.StatusService;
import com.rivanne.node.status.StatusSource;
import com.rivanne.replication.disk.DataDirectory;
import com.rivanne.replication.disk.RestoredGroups;
import com.rivanne.replication.host.RecoveredNode;
import com.rivanne.replication.host.ReplicaHost;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.storage.Directory;
import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.transport.Host;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongFunction;

/** Assembles a node on a real or simulated {@link Host}. The node runs until its host stops. */
public final class Node {
  private Node() {}

  /** Creates the Raft groups of a new cluster's matching or ledger node. Blocks. */
  public static void formatDataDirectory(
      Directory dataDirectory, ClusterConfig cluster, int nodeId, NodeSettings settings) {
    DataDirectory.formatDirectory(dataDirectory, cluster, nodeId, settings.replication().wal());
  }

  /**
   * As {@link #formatDataDirectory}, with the groups of a backup. Every node must be restored from
   * the same one.
   */
  public static void restoreDataDirectory(
      Directory dataDirectory,
      ClusterConfig cluster,
      int nodeId,
      NodeSettings settings,
      BiFunction<Integer, SnapshotStore, Snapshot> groupRestorer) {
    formatDataDirectory(dataDirectory, cluster, nodeId, settings);
    // The lost cluster has given later order IDs and report sequences to its clients, and may have
    // revoked credentials, blocked firms or halted instruments.
    LongFunction<List<byte[]>> firstEntries =
        round ->
            cluster.getNode(nodeId).role() == Role.MATCHING
                ? List.of(
                    ShardEntries.encodeSkipSequences(RestoreRounds.markAsRestore(round)),
                    ShardEntries.encodeVenueState(VenueState.DATA_LOSS))
                : List.of(
                    new LedgerEntry.ChangeAccess(ClientAccess.createForcedClosure(round))
                        .toPayload());
    RestoredGroups.installGroups(
        dataDirectory, cluster, nodeId, settings.replication().wal(), groupRestorer, firstEntries);
  }

  /**
   * Starts a matching or ledger node. Blocks while it reads {@code dataDirectory}.
   *
   * @param initialCredentials what a ledger node issues if the ledger has never had a credential
   */
  public static StatusService startReplicas(
      Host host,
      ClusterView cluster,
      int nodeId,
      Directory dataDirectory,
      List<Credential> initialCredentials,
      NodeSettings settings) {
    var status = new StatusService(host, cluster.getConfig().getShardCount());
    return startReplicas(
        host, status, cluster, nodeId, dataDirectory, initialCredentials, settings);
  }

  /** Starts a matching or ledger node whose {@code status} is already listening, and returns it. */
  public static StatusService startReplicas(
      Host host,
      StatusService status,
      ClusterView cluster,
      int nodeId,
      Directory dataDirectory,
      List<Credential> initialCredentials,
      NodeSettings settings) {
    NodeConfig node = cluster.getConfig().getNode(nodeId);
    var recovered = new RecoveredNode(host, dataDirectory, cluster, nodeId, settings.replication());
    status.setReplicas(recovered.getReplicas());
    OperatorServices services = new OperatorServices(host, cluster.getConfig().getShardCount());
    if (node.role() == Role.MATCHING) {
      RateUsageRelay.start(host);
      LoadBalancer.start(
          host,
          cluster,
          node,
          recovered.getReplicas(),
          settings.matching().minBalancedBytesPerSecond());
    }
    ClusterClock clock = ClockExchange.startSampling(host, cluster, nodeId);
    var heapGuard =
        new StartupHeapGuard(host, cluster.getConfig().getGroupIds(nodeId), settings.matching());
    startLoops(
        host,
        status,
        loopIndex ->
            switch (node.role()) {
              case MATCHING -> {
                var role =
                    new MatchingRole(
                        host,
                        loopIndex,
                        cluster,
                        node,
                        settings.matching(),
                        services,
                        clock,
                        heapGuard);
                var replicas = new ReplicaHost(host, loopIndex, recovered, role);
                yield new ReplicaStatusSource(
                    replicas,
                    role::getOpenEpoch,
                    role::collectActivity,
                    role::isLedgerUnreachable,
                    role::getFrozenShards,
                    () -> null,
                    () -> "");
              }
              case LEDGER -> {
                var role =
                    new LedgerRole(
                        host,
                        loopIndex,
                        cluster,
                        node,
                        settings.ledger(),
                        initialCredentials,
                        clock);
                var replicas = new ReplicaHost(host, loopIndex, recovered, role);
                yield new ReplicaStatusSource(
                    replicas,
                    _ -> role.getSettledEpoch(),
                    _ -> {},
                    () -> false,
                    List::of,
                    role::describeLateStep,
                    role::getZoneRulesVersion);
              }
              case GATEWAY -> throw new IllegalArgumentException(node.name() + " has no replicas");
            });
    return status;
  }

  /** Starts a gateway, which accepts logons once it has read the ledger's credentials. */
  public static Gateway startGateway(Host host, ClusterView cluster, NodeSettings settings) {
    Authenticator authenticator = CredentialPoller.startPolling(host, cluster.getConfig());
    Gateway gateway = Gateway.start(host, cluster, authenticator, settings.gateway());
    startLoops(
        host,
        new StatusService(host, cluster.getConfig().getShardCount()),
        loopIndex ->
            new StatusSource() {
              @Override
              public List<Integer> getUnreachableShards() {
                return gateway.getUnreachableShards(loopIndex);
              }

              @Override
              public boolean isLedgerUnreachable() {
                return authenticator.isLedgerUnreachable();
              }

              @Override
              public int getTradingDay() {
                return gateway.getTradingDay(loopIndex);
              }

              @Override
              public boolean isClosedToClients() {
                return authenticator.getAccess().closed();
              }

              @Override
              public boolean isStarted() {
                return authenticator.isReady() && !gateway.isDraining();
              }

              @Override
              public void collectActivity(Activity total) {
                gateway.collectActivity(loopIndex, total);
              }
            });
    return gateway;
  }

  /** Calls {@code loopStarter} on each event loop, with that loop's index. */
  private static void startLoops(
      Host host, StatusService status, IntFunction<StatusSource> loopStarter) {
    for (int index = 0; index < host.getEventLoops().size(); index++) {
      int loopIndex = index;
      host.getEventLoops()
          .get(loopIndex)
          .execute(() -> status.setSource(loopIndex, loopStarter.apply(loopIndex)));
    }
  }
}
