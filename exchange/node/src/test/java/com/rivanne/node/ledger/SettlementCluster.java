package com.rivanne.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.ledger.FillingShard.Fill;
import com.rivanne.node.sealing.Sealer;
import com.rivanne.protocol.FirmSet;
import com.rivanne.replication.GroupPolicy;
import com.rivanne.replication.Replica;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.StateMachineFactory;
import com.rivanne.replication.disk.DataDirectory;
import com.rivanne.replication.host.RecoveredNode;
import com.rivanne.replication.host.ReplicaHost;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.storage.Directory;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A simulated cluster of five ledger nodes and two {@link FillingShard}s on three nodes each, over
 * the production replication code. Shard leaders propose a fill every 20 ms.
 */
final class SettlementCluster {
  static final List<Integer> LEDGER_NODES = List.of(0, 1, 2, 3, 4);
  static final List<List<Integer>> SHARD_NODES = List.of(List.of(5, 6, 7), List.of(8, 9, 10));
  static final int NODE_COUNT = 11;

  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final long FILL_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final ReplicationConfig SMALL_REPLICATION =
      new ReplicationConfig(new WalConfig(16 << 10, 128 << 10), 2048, 1024, 0, false);
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          new UUID(1, 2),
          IntStream.range(0, NODE_COUNT).mapToObj(SettlementCluster::createNodeConfig).toList(),
          SHARD_NODES,
          List.of(),
          Fill.FIRM_COUNT,
          300);

  final Simulator simulator;
  private final ReplicationConfig replication;
  private final MemoryDisk[] disks = new MemoryDisk[NODE_COUNT];
  private final SimulatedHost[] hosts = new SimulatedHost[NODE_COUNT];
  private final Replica[] replicas = new Replica[NODE_COUNT];
  private final FillingShard[] shards = new FillingShard[NODE_COUNT];
  private final LedgerRole[] ledgers = new LedgerRole[NODE_COUNT];
  private final Map<Fill, Long> epochsByFill = new HashMap<>();
  private final EventLoop readerLoop;
  private final Map<Integer, ClusterConfig> configsByNodeId = new HashMap<>();
  private int proposedFillCount;
  private int fillEntryBytes;

  private record RowKey(long epoch, int firm, int asset) {}

  SettlementCluster(long seed) {
    this(seed, SMALL_REPLICATION);
  }

  SettlementCluster(long seed, ReplicationConfig replication) {
    this.replication = replication;
    simulator = new Simulator(seed);
    readerLoop = simulator.startClient(1).getEventLoop(0);
    IntStream.range(0, NODE_COUNT).forEach(this::startOnNewDisk);
    runUntil(() -> getSettledEpoch() >= 30);
  }

  /** Starts a node as a member of a newly created cluster. */
  void startOnNewDisk(int nodeId) {
    disks[nodeId] = new MemoryDisk(nodeId);
    DataDirectory.formatDirectory(disks[nodeId].getRoot(), CONFIG, nodeId, replication.wal());
    startNode(nodeId);
  }

  void startNode(int nodeId) {
    SimulatedHost host = simulator.startNode(nodeId, 1);
    hosts[nodeId] = host;
    var node =
        new RecoveredNode(host, disks[nodeId].getRoot(), createView(nodeId), nodeId, replication);
    host.getEventLoop(0).execute(() -> new ReplicaHost(host, 0, node, createRole(nodeId)));
  }

  void killNode(int nodeId) {
    hosts[nodeId].killProcess();
    disks[nodeId].losePower();
    replicas[nodeId] = null;
    shards[nodeId] = null;
  }

  /** Makes {@code replicaIds} the replicas of shard 0 in the configuration of {@code nodeIds}. */
  void placeFirstShard(int revision, List<Integer> replicaIds, List<Integer> nodeIds) {
    ClusterConfig config =
        CONFIG.withTopology(revision, CONFIG.nodes(), List.of(replicaIds, SHARD_NODES.get(1)));
    nodeIds.forEach(nodeId -> configsByNodeId.put(nodeId, config));
  }

  /** Pads each later fill's entry to {@code entryBytes}. */
  void setFillEntryBytes(int entryBytes) {
    fillEntryBytes = entryBytes;
  }

  /** Suspends the replica of {@code nodeId} for {@code duration} before each fill. */
  void setApplyDuration(int nodeId, Duration duration) {
    shards[nodeId].setApplyDuration(hosts[nodeId].getEventLoop(0), duration);
  }

  List<Integer> getVoterIds(int nodeId) {
    return replicas[nodeId].getVoterIds();
  }

  long getSealedEpoch(int nodeId) {
    return shards[nodeId] == null ? 0 : getEpochs(nodeId).getSealedEpoch();
  }

  SimulatedHost getHost(int nodeId) {
    return hosts[nodeId];
  }

  MemoryDisk getDisk(int nodeId) {
    return disks[nodeId];
  }

  ShardEpochs getEpochs(int nodeId) {
    return shards[nodeId].getEpochs();
  }

  /** Returns the highest epoch that a ledger replica has applied. */
  long getSettledEpoch() {
    return Arrays.stream(ledgers)
        .filter(Objects::nonNull)
        .mapToLong(LedgerRole::getSettledEpoch)
        .max()
        .orElse(0);
  }

  int awaitLeader(List<Integer> nodeIds) {
    Predicate<Integer> isLeader = id -> replicas[id] != null && replicas[id].isLeader();
    runUntil(() -> nodeIds.stream().filter(isLeader).count() == 1);
    return nodeIds.stream().filter(isLeader).findFirst().orElseThrow();
  }

  ShardEpochs awaitLeaderEpochs(int shard) {
    return getEpochs(awaitLeader(SHARD_NODES.get(shard)));
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, TIMEOUT);
  }

  void runForMillis(long durationMs) {
    simulator.runFor(Duration.ofMillis(durationMs));
  }

  /** Sends {@code requests} on one new connection, and returns the first response. */
  LedgerMessage awaitResponse(int nodeId, LedgerMessage... requests) {
    List<LedgerMessage> responses = new ArrayList<>();
    ConnectionHandler handler =
        (connection, frame) -> {
          responses.add(LedgerMessage.readFrom(frame));
          connection.close();
        };
    readerLoop.execute(
        () -> {
          var endpoint = new Endpoint.Service(nodeId, 0, ServiceId.LEDGER);
          Connection connection = readerLoop.connect(endpoint, handler);
          Arrays.stream(requests).forEach(request -> request.send(connection));
        });
    runUntil(() -> !responses.isEmpty());
    return responses.getFirst();
  }

  /** Checks that ten epochs settle in a second, and that none trails by more than one. */
  void assertNormalPace() {
    long startEpoch = getSettledEpoch();
    runForMillis(1000);
    assertThat(getSettledEpoch() - startEpoch).isBetween(9L, 11L);
    assertThat(awaitLeaderEpochs(0).getSealedEpoch() - getSettledEpoch()).isLessThanOrEqualTo(1);
  }

  /** Checks that every ledger replica has each fill so far in the epoch that its shard gave it. */
  void assertEveryFillSettledOnce() {
    long lastEpoch = Collections.max(epochsByFill.values());
    // That epoch may still be open, so its fills are known only once it has settled.
    runUntil(() -> getSettledEpoch() >= lastEpoch);
    Map<RowKey, Long> expected = new HashMap<>();
    epochsByFill.forEach(
        (fill, epoch) -> {
          long quantity = fill.getQuantity();
          long cash = Fill.PRICE * quantity;
          expected.merge(new RowKey(epoch, fill.getBuyFirm(), fill.shard()), quantity, Long::sum);
          expected.merge(new RowKey(epoch, fill.getSellFirm(), fill.shard()), -quantity, Long::sum);
          expected.merge(new RowKey(epoch, fill.getBuyFirm(), NetsReader.CASH), -cash, Long::sum);
          expected.merge(new RowKey(epoch, fill.getSellFirm(), NetsReader.CASH), cash, Long::sum);
        });
    expected.entrySet().removeIf(row -> row.getKey().epoch() > lastEpoch || row.getValue() == 0);
    for (int nodeId : LEDGER_NODES) {
      runUntil(() -> replicas[nodeId] != null && ledgers[nodeId].getSettledEpoch() >= lastEpoch);
      assertThat(readNets(nodeId, lastEpoch)).isEqualTo(expected);
    }
  }

  private Map<RowKey, Long> readNets(int nodeId, long lastEpoch) {
    Map<RowKey, Long> nets = new HashMap<>();
    FirmSet firms = FirmSet.ofRange(1, Fill.FIRM_COUNT);
    NetsPosition position = NetsPosition.atStartOf(1);
    while (position.epoch() <= lastEpoch) {
      NetsRequest request = new NetsRequest(1, position, lastEpoch, firms, 1000, 0, false);
      NetsPage page = (NetsPage) awaitResponse(nodeId, request);
      for (EpochSlice slice : page.slices()) {
        NetsReader reader = new NetsReader().wrap(slice.rows());
        while (reader.nextFirm()) {
          while (reader.nextRow()) {
            RowKey key = new RowKey(slice.epoch(), reader.getFirm(), reader.getAsset());
            nets.merge(key, reader.getChange().longValueExact(), Long::sum);
          }
        }
      }
      position = page.next();
    }
    return nets;
  }

  private static NodeConfig createNodeConfig(int nodeId) {
    Role role = LEDGER_NODES.contains(nodeId) ? Role.LEDGER : Role.MATCHING;
    return new NodeConfig(nodeId, "node-" + nodeId, role, 1);
  }

  private ClusterView createView(int nodeId) {
    return () -> configsByNodeId.getOrDefault(nodeId, CONFIG);
  }

  private StateMachineFactory createRole(int nodeId) {
    StateMachineFactory role =
        LEDGER_NODES.contains(nodeId) ? createLedgerRole(nodeId) : createShardRole(nodeId);
    return new StateMachineFactory() {
      @Override
      public StateMachine restoreMachine(Replica replica, Directory files, ByteReader state) {
        replicas[nodeId] = replica;
        return role.restoreMachine(replica, files, state);
      }

      @Override
      public GroupPolicy getGroupPolicy() {
        return role.getGroupPolicy();
      }
    };
  }

  private StateMachineFactory createLedgerRole(int nodeId) {
    NodeConfig node = CONFIG.getNode(nodeId);
    ledgers[nodeId] =
        new LedgerRole(
            hosts[nodeId],
            0,
            createView(nodeId),
            node,
            LedgerConfig.SMALL,
            List.of(),
            new ClusterClock(hosts[nodeId].getEventLoop(0), NODE_COUNT - 1));
    return ledgers[nodeId];
  }

  private StateMachineFactory createShardRole(int nodeId) {
    Sealer sealer = new Sealer(hosts[nodeId], 0, createView(nodeId), CONFIG.getNode(nodeId));
    hosts[nodeId].getEventLoop(0).scheduleRepeating(FILL_PERIOD_NS, () -> proposeFill(nodeId));
    return (replica, files, state) -> {
      shards[nodeId] = new FillingShard(replica, sealer, state, this::recordFill);
      return shards[nodeId];
    };
  }

  private void proposeFill(int nodeId) {
    if (shards[nodeId] != null) {
      shards[nodeId].proposeFill(++proposedFillCount, fillEntryBytes);
    }
  }

  private void recordFill(Fill fill, long epoch) {
    assertThat(epochsByFill.computeIfAbsent(fill, _ -> epoch)).isEqualTo(epoch);
  }
}
