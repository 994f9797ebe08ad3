package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A group with node IDs from 0, whose messages and syncs take no time unless a test says so. */
final class TestGroup {
  static final int HEARTBEAT_TICKS = 2;
  static final int ELECTION_TICKS = 10;
  static final int STAGGER_TICKS = 2;
  static final int MAX_APPEND_BYTES = 64;
  static final int MAX_IN_FLIGHT_BYTES = 256;
  private static final int STABILIZATION_TICKS = 20 * ELECTION_TICKS;
  private static final int MAX_DELIVERY_ROUNDS = 1000;

  record Packet(int senderId, int receiverId, Message message) {
    boolean hasEndpoint(int nodeId) {
      return senderId == nodeId || receiverId == nodeId;
    }

    boolean hasBodyType(Class<? extends Message.Body> type) {
      return type.isInstance(message.body());
    }
  }

  final SplittableRandom random;
  final List<Integer> initialVoterIds;
  final SafetyChecker checker = new SafetyChecker();
  final List<TestNode> nodes = new ArrayList<>();
  final List<Packet> packets = new ArrayList<>();
  final List<Packet> deliveredPackets = new ArrayList<>();
  // Kept so that a test can deliver them late.
  final List<Packet> blockedPackets = new ArrayList<>();
  // The peers that are connected to the duplicate, and not to its original.
  final BitSet duplicatePeerIds = new BitSet();
  // A second process of one node, or null.
  TestNode duplicate;
  int retirementCount;
  long processCount;
  private long lineageCount;
  private Predicate<Packet> blockRule = _ -> false;

  TestGroup(int size, long seed) {
    this(size, 0, seed);
  }

  /** The spare nodes start with empty storage, and are not members. */
  TestGroup(int size, int spareCount, long seed) {
    random = new SplittableRandom(seed);
    initialVoterIds = IntStream.range(0, size).boxed().toList();
    for (int id = 0; id < size + spareCount; id++) {
      nodes.add(new TestNode(this, id));
    }
  }

  /** Returns a configuration with a new lineage. */
  RaftConfig createConfig(int nodeId) {
    return new RaftConfig(
        nodeId,
        ++lineageCount,
        HEARTBEAT_TICKS,
        ELECTION_TICKS,
        STAGGER_TICKS,
        MAX_APPEND_BYTES,
        MAX_IN_FLIGHT_BYTES);
  }

  /** Returns a new group in which node 0 leads and every replica is trusted. */
  static TestGroup startGroup(int size) {
    return startGroup(size, 0);
  }

  static TestGroup startGroup(int size, int spareCount) {
    TestGroup group = new TestGroup(size, spareCount, 1);
    group.nodes.forEach(TestNode::start);
    group.runUntilStable();
    assertThat(group.getLeaderIds()).containsExactly(0);
    group.deliveredPackets.clear();
    return group;
  }

  TestNode getNode(int id) {
    return nodes.get(id);
  }

  RaftReplica getReplica(int id) {
    return nodes.get(id).replica;
  }

  List<TestNode> getLiveNodes() {
    return getProcesses().stream().filter(TestNode::isUp).toList();
  }

  List<TestNode> getProcesses() {
    return Stream.concat(nodes.stream(), Stream.ofNullable(duplicate)).toList();
  }

  /** Returns the process of {@code nodeId} to which {@code peerId} is connected. */
  TestNode getConnectedProcess(int nodeId, int peerId) {
    return hasDuplicate(nodeId) && duplicatePeerIds.get(peerId) ? duplicate : getNode(nodeId);
  }

  boolean hasDuplicate(int nodeId) {
    return duplicate != null && duplicate.id == nodeId;
  }

  /** Starts a second process of {@code nodeId} on a copy of its disk. */
  void startDuplicate(int nodeId) {
    duplicate = new TestNode(this, nodeId);
    duplicate.restartFrom(getNode(nodeId).disk.copyState());
  }

  List<Integer> getLeaderIds() {
    return getLiveNodes().stream()
        .filter(node -> node.replica.isLeader())
        .map(node -> node.id)
        .toList();
  }

  TestNode getLeader() {
    assertThat(getLeaderIds())
        .as(
            () ->
                "leaders of "
                    + getLiveNodes().stream().map(node -> node.replica.getStatus()).toList())
        .hasSize(1);
    return getNode(getLeaderIds().getFirst());
  }

  List<String> getAppliedCommands(int id) {
    return checker.getAppliedCommands(getNode(id));
  }

  void blockPackets(Predicate<Packet> rule) {
    blockRule = rule;
  }

  /** Cuts the links between the given nodes and all others. */
  void isolateNodes(Integer... ids) {
    List<Integer> side = List.of(ids);
    blockPackets(packet -> side.contains(packet.senderId()) != side.contains(packet.receiverId()));
  }

  void healNetwork() {
    blockPackets(_ -> false);
  }

  /** Proposes on one node and delivers all that follows from it. */
  void replicateCommand(int id, String command) {
    assertThat(getNode(id).proposeEntry(command)).isPositive();
    deliverAll();
  }

  void deliverPacket(Packet packet) {
    TestNode receiver = getConnectedProcess(packet.receiverId(), packet.senderId());
    if (receiver.isUp()) {
      Message message = packet.message().copy();
      try {
        receiver.replica.onMessage(packet.senderId(), message);
      } catch (SupersededBootException exception) {
        if (!hasDuplicate(receiver.id)) {
          throw exception;
        }
        long rivalId = ((Message.Handshake) message.body()).rivalClaim().processId();
        checker.recordExit(receiver.processId, rivalId);
        retirementCount++;
        receiver.crashProcess();
      }
      // A host reuses its receive buffer after the call.
      if (message.body() instanceof Message.Append append) {
        append.entries().forEach(entry -> Arrays.fill(entry.array(), (byte) -1));
      }
    }
  }

  /** Syncs and delivers until the group is silent, without advancing time. */
  void deliverAll() {
    for (int round = 0; deliverRound(); round++) {
      if (round > MAX_DELIVERY_ROUNDS) {
        throw new AssertionError("endless exchange of messages: " + packets);
      }
    }
  }

  void runTicks(int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      deliverAll();
      getLiveNodes().forEach(node -> node.replica.onTick());
    }
    deliverAll();
  }

  /** Runs for many election timeouts. */
  void runUntilStable() {
    runTicks(STABILIZATION_TICKS);
  }

  void runUntil(BooleanSupplier condition) {
    for (int tick = 0; !condition.getAsBoolean(); tick++) {
      if (tick == STABILIZATION_TICKS) {
        throw new AssertionError(
            "timeout in " + getLiveNodes().stream().map(node -> node.replica.getStatus()).toList());
      }
      runTicks(1);
    }
  }

  /** Asserts that every live replica is trusted, knows a leader and has applied the commands. */
  void assertConverged(String... commands) {
    for (TestNode node : getLiveNodes()) {
      assertThat(getAppliedCommands(node.id)).as("node %d", node.id).containsExactly(commands);
      assertThat(node.replica.getStatus().waitReason()).isEqualTo(WaitReason.NONE);
    }
  }

  private boolean deliverRound() {
    boolean synced = false;
    for (TestNode node : getLiveNodes()) {
      node.flush();
      synced |= node.syncWrites(Integer.MAX_VALUE);
    }
    List<Packet> batch = List.copyOf(packets);
    packets.clear();
    for (Packet packet : batch) {
      if (blockRule.test(packet)) {
        blockedPackets.add(packet);
      } else {
        deliveredPackets.add(packet);
        deliverPacket(packet);
      }
    }
    return synced || !batch.isEmpty();
  }

  /** Node 4 is isolated, and alone knows the previous boot of node 0, which is trusted again. */
  static TestGroup startLedgerWithUnknownBoot() {
    TestGroup ledger = startGroup(5);
    ledger.isolateNodes(0, 4);
    ledger.getNode(0).restartProcess();
    ledger.runUntilStable();
    ledger.isolateNodes(4);
    ledger.getNode(0).restartProcess();
    ledger.runUntilStable();
    assertThat(ledger.getReplica(0).getTrust()).isEqualTo(Trust.TRUSTED);
    return ledger;
  }
}
