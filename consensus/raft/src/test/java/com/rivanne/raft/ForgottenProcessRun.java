package com.rivanne.raft;

import com.rivanne.raft.TestGroup.Packet;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * One seeded run in which a process of node 0 is cut off while its duplicate and all other nodes
 * restart together. The group restarts and moves further, and each process then joins one side of a
 * partition. {@link SafetyChecker} checks every step.
 */
final class ForgottenProcessRun {
  private static final int DUPLICATED_ID = 0;

  private final TestGroup group;
  private final SplittableRandom random;
  private final int voterCount;
  private final int size;
  // The nodes that reach neither process of the duplicated node until the partition.
  private final BitSet disconnectedIds = new BitSet();
  private int revision;

  ForgottenProcessRun(int voterCount, int spareCount, long seed) {
    this.voterCount = voterCount;
    size = voterCount + spareCount;
    group = new TestGroup(voterCount, spareCount, seed);
    random = group.random.split();
  }

  void run() {
    group.nodes.subList(0, voterCount).forEach(TestNode::start);
    group.runUntilStable();
    group.duplicatePeerIds.set(0, size);
    group.startDuplicate(DUPLICATED_ID);
    group.nodes.subList(1, size).forEach(TestNode::restartProcess);
    disconnectedIds.set(voterCount, size);
    group.duplicatePeerIds.clear(voterCount, size);
    int lossPercent = random.nextInt(3) * 40;
    for (int round = random.nextInt(1, 10); round > 0; round--) {
      group.blockPackets(packet -> isDisconnected(packet) || isLost(packet, lossPercent));
      group.runTicks(random.nextInt(8 * TestGroup.ELECTION_TICKS));
      changeGroup();
    }
    for (int round = 0; round < 3; round++) {
      runPartition();
    }
  }

  private boolean isDisconnected(Packet packet) {
    return packet.hasEndpoint(DUPLICATED_ID)
        && disconnectedIds.stream().anyMatch(packet::hasEndpoint);
  }

  /** Only the spare nodes lose handshakes, so that the first voters admit the duplicate. */
  private boolean isLost(Packet packet, int lossPercent) {
    return packet.hasBodyType(Message.Handshake.class)
        && packet.receiverId() >= voterCount
        && random.nextInt(100) < lossPercent;
  }

  private void changeGroup() {
    int peerId = random.nextInt(1, size);
    switch (random.nextInt(size > voterCount ? 4 : 2)) {
      case 0 -> {
        group.duplicatePeerIds.clear(peerId);
        disconnectedIds.set(peerId, random.nextInt(4) == 0);
        group.getNode(peerId).restartProcess();
      }
      case 1 -> restartDuplicate();
      default -> moveGroup();
    }
  }

  private void restartDuplicate() {
    if (random.nextInt(3) == 0) {
      group.duplicate.restartProcess();
    }
  }

  private void moveGroup() {
    List<Integer> nodeIds =
        IntStream.concat(IntStream.of(DUPLICATED_ID), random.ints(1, size))
            .distinct()
            .limit(voterCount)
            .boxed()
            .toList();
    var placement = new Placement(++revision, nodeIds);
    group.getLiveNodes().forEach(node -> node.replica.requestPlacement(placement));
  }

  private void runPartition() {
    BitSet side = group.duplicatePeerIds;
    for (int id = 1; id < size; id++) {
      if (random.nextInt(8) == 0) {
        side.flip(id);
      }
    }
    group.blockPackets(
        packet ->
            !packet.hasEndpoint(DUPLICATED_ID)
                && side.get(packet.senderId()) != side.get(packet.receiverId()));
    for (int step = 0; step < 8; step++) {
      for (TestNode node : group.getLiveNodes()) {
        node.proposeEntry("command " + random.nextLong());
      }
      group.runTicks(TestGroup.ELECTION_TICKS);
    }
  }
}
