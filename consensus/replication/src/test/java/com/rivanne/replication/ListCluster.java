package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteWriter;
import com.rivanne.replication.disk.DataDirectory;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.replication.host.RecoveredNode;
import com.rivanne.replication.host.ReplicaHost;
import com.rivanne.replication.host.ReplicaStatus;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.testkit.disk.MemoryDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One group of three {@link ListMachine} replicas on simulated hosts. Node 0 is preferred. */
final class ListCluster {
  static final ReplicationConfig CONFIG =
      new ReplicationConfig(new WalConfig(2048, 8192), 1000, 512, 10_000, false);

  final Simulator simulator = new Simulator(1);
  final MemoryDisk[] disks = new MemoryDisk[3];
  final SimulatedHost[] hosts = new SimulatedHost[3];
  final ReplicaHost[] replicaHosts = new ReplicaHost[3];
  final NodeReplicas[] nodeReplicas = new NodeReplicas[3];
  final ListMachine[] machines = new ListMachine[3];
  final List<ListMachine> allMachines = new ArrayList<>();
  final List<Integer> committedValues = new ArrayList<>();

  private final ReplicationConfig config;
  private ThreeNodeTopology topology;

  ListCluster() {
    this(1);
  }

  /** Adds further groups on the same event loops, which only {@link #allMachines} lists. */
  ListCluster(int groupCount) {
    this(groupCount, CONFIG);
  }

  ListCluster(int groupCount, ReplicationConfig config) {
    this(groupCount, config, 1);
  }

  /** {@link #replicaHosts} lists only the first loop of each node. */
  ListCluster(int groupCount, ReplicationConfig config, int loopCount) {
    this.config = config;
    topology = new ThreeNodeTopology(groupCount, loopCount);
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      disks[nodeId] = new MemoryDisk(nodeId);
      DataDirectory.formatDirectory(disks[nodeId].getRoot(), topology, nodeId, config.wal());
      startNode(nodeId);
    }
    runUntilStable();
  }

  void startNode(int nodeId) {
    int loopCount = topology.getNode(nodeId).eventLoopCount();
    SimulatedHost host = simulator.startNode(nodeId, loopCount);
    host.attachDisk(disks[nodeId]);
    hosts[nodeId] = host;
    machines[nodeId] = null;
    var node = new RecoveredNode(host, disks[nodeId].getRoot(), () -> topology, nodeId, config);
    StateMachineFactory factory =
        (replica, files, state) -> {
          ListMachine machine = new ListMachine(replica, files, state);
          allMachines.add(machine);
          if (replica.getGroupId() == 0) {
            machines[nodeId] = machine;
          }
          return machine;
        };
    nodeReplicas[nodeId] = node.getReplicas();
    for (int loopIndex : IntStream.range(1, loopCount).toArray()) {
      host.getEventLoop(loopIndex).execute(() -> new ReplicaHost(host, loopIndex, node, factory));
    }
    replicaHosts[nodeId] = callOnLoop(nodeId, () -> new ReplicaHost(host, 0, node, factory));
  }

  void placeGroups(List<Integer> nodeIds) {
    topology = topology.withReplicaNodeIds(nodeIds);
  }

  void setFreeBytes(long freeBytes, int... nodeIds) {
    for (int nodeId : nodeIds) {
      MemoryDisk disk = disks[nodeId];
      disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    }
    runUntilStable();
  }

  void cutPower(int nodeId) {
    hosts[nodeId].cutPower();
    disks[nodeId].losePower();
  }

  <T> T callOnLoop(int nodeId, Supplier<T> action) {
    var result = CompletableFuture.supplyAsync(action, hosts[nodeId].getEventLoop(0));
    runUntil(result::isDone);
    return result.join();
  }

  void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofSeconds(30));
  }

  void runUntilStable() {
    simulator.runFor(Duration.ofSeconds(10));
  }

  List<Integer> findLeaderIds() {
    return IntStream.range(0, 3)
        .filter(
            id -> hosts[id].isAlive() && machines[id] != null && machines[id].replica.isLeader())
        .boxed()
        .toList();
  }

  void commitValues(int count) {
    commitEntries(count, 1);
  }

  void commitEntries(int entryCount, int valuesPerEntry) {
    runUntil(() -> findLeaderIds().size() == 1);
    int leaderId = findLeaderIds().getFirst();
    ListMachine leader = machines[leaderId];
    for (int index = 0; index < entryCount; index++) {
      ByteWriter payload = new ByteWriter();
      for (int offset = 0; offset < valuesPerEntry; offset++) {
        committedValues.add(31 * committedValues.size());
        payload.writeBytes(ListMachine.encodeValue(committedValues.getLast()));
      }
      callOnLoop(leaderId, () -> leader.replica.proposeEntry(payload.toByteArray()));
      runUntil(() -> leader.values.size() == committedValues.size());
    }
  }

  void assertReplicasConverge() {
    runUntilStable();
    assertThat(machines)
        .allSatisfy(machine -> assertThat(machine.values).isEqualTo(committedValues));
    assertThat(IntStream.range(0, 3).mapToObj(this::getStatus)).allMatch(ReplicaStatus::caughtUp);
  }

  ReplicaStatus getStatus(int nodeId) {
    return replicaHosts[nodeId].getStatuses().getFirst();
  }
}
