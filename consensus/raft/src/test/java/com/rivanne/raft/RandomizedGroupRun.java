package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.TestGroup.Packet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * One seeded run of a group under lost, duplicated, reordered and very late messages, one-way
 * partitions, stalled disks, crashes, and wiped, reformatted or rolled-back disks on at most a
 * minority. With spare nodes, the group also moves among its nodes all the time.
 */
final class RandomizedGroupRun {
  private static final int TICK_COUNT = 600;

  final TestGroup group;
  private final int voterCount;
  private final int size;
  private final Set<Set<Integer>> voterSets = new HashSet<>();
  private final SplittableRandom random;
  private final List<List<StoredState>> backups = new ArrayList<>();
  private final List<Packet> latePackets = new ArrayList<>();
  private final BitSet blockedLinks = new BitSet();
  private final BitSet damagedIds = new BitSet();
  // Each run draws its own rates, since some bugs need calm in one respect and stress in another.
  private final int delayPercent;
  private final int networkFaultPercent;
  private final int nodeFaultPercent;
  private final int proposalPercent;
  private final int snapshotPercent;
  private Placement placement;
  private int commandCount;
  private boolean losesSnapshots;
  int damageCount;
  int installedSnapshotCount;

  RandomizedGroupRun(int voterCount, int spareCount, long seed) {
    this.voterCount = voterCount;
    size = voterCount + spareCount;
    group = new TestGroup(voterCount, spareCount, seed);
    placement = new Placement(0, group.initialVoterIds);
    random = group.random.split();
    delayPercent = pickOne(List.of(0, 2, 15));
    networkFaultPercent = pickOne(List.of(2, 6, 25));
    nodeFaultPercent = pickOne(List.of(1, 5, 20));
    proposalPercent = pickOne(List.of(5, 30, 100));
    snapshotPercent = pickOne(List.of(0, 3, 20));
    for (TestNode node : group.nodes) {
      backups.add(new ArrayList<>(List.of(node.disk.copyState())));
      node.start();
    }
  }

  void run() {
    runFaults();
    checkProgressAfterHealing();
  }

  /**
   * Any number of snapshots is lost beside the other faults. That may halt the group, so only
   * safety is checked.
   */
  void runWithLostSnapshots() {
    losesSnapshots = true;
    runFaults();
  }

  private void runFaults() {
    List<TestNode> processes = group.getProcesses();
    for (int tick = 0; tick < TICK_COUNT; tick++) {
      for (int step = 0; step < 3 * size; step++) {
        runStep(pickOne(processes));
        if (random.nextInt(3 * size) == 0) {
          injectFaults();
        }
      }
    }
  }

  /** Runs two processes of one node, which counts as a damaged disk throughout. */
  void runWithDuplicate() {
    int nodeId = random.nextInt(voterCount);
    damagedIds.set(nodeId);
    group.startDuplicate(nodeId);
    run();
  }

  int getVoterSetCount() {
    return voterSets.size();
  }

  private void runStep(TestNode node) {
    if (!node.isUp()) {
      if (drawPercent(3)) {
        node.start();
      } else if (drawPercent(2)) {
        node.resumeProcess();
      }
      return;
    }
    switch (random.nextInt(3)) {
      case 0 -> node.replica.onTick();
      case 1 -> issueCommands(node);
      default -> manageStorage(node);
    }
    node.syncWrites(random.nextInt(4));
    for (int count = random.nextInt(group.packets.size() + 1); count > 0; count--) {
      routePacket(group.packets.remove(drawPercent(10) ? random.nextInt(count) : 0));
    }
    if (!latePackets.isEmpty() && drawPercent(20)) {
      int age = random.nextInt(Math.min(latePackets.size(), pickOne(List.of(10, 100, 10_000))));
      group.deliverPacket(latePackets.remove(latePackets.size() - 1 - age));
    }
    if (!group.hasDuplicate(node.id) && node.replica.getTrust() == Trust.TRUSTED) {
      damagedIds.clear(node.id);
    }
  }

  private void routePacket(Packet packet) {
    boolean isBlocked = blockedLinks.get(packet.senderId() * size + packet.receiverId());
    if (!isBlocked && !drawPercent(delayPercent)) {
      group.deliverPacket(packet);
    }
    if (drawPercent(3 * delayPercent)) {
      latePackets.add(packet);
    }
  }

  private void changeMembership(TestNode node) {
    if (drawPercent(2)) {
      List<Integer> nodeIds = random.ints(0, size).distinct().limit(voterCount).boxed().toList();
      placement = new Placement(placement.revision() + 1, nodeIds);
    }
    if (drawPercent(30)) {
      node.replica.requestPlacement(placement);
    }
    Membership membership = node.replica.getMembership();
    voterSets.add(Set.copyOf(membership.voterIds()));
    if (!membership.isMember(node.id) && node.replica.getLastIndex() > 0 && drawPercent(50)) {
      node.restartFrom(StoredState.createEmpty(node.replica.createTombstone()));
    }
  }

  private void issueCommands(TestNode node) {
    if (size > voterCount) {
      changeMembership(node);
    }
    if (drawPercent(proposalPercent)) {
      node.proposeEntry("command " + ++commandCount);
    }
    if (drawPercent(20)) {
      group.checker.requestRead(node.replica);
    }
  }

  private void manageStorage(TestNode node) {
    if (drawPercent(snapshotPercent)) {
      node.takeSnapshot();
    }
    if (drawPercent(30) && node.installSnapshotFrom(pickOne(group.nodes))) {
      installedSnapshotCount++;
    }
    if (drawPercent(3)) {
      backups.get(node.id).add(node.disk.copyState());
    }
    if (drawPercent(10)) {
      node.diskStalled = false;
      node.replica.setCampaigningAllowed(true);
    }
  }

  private void injectFaults() {
    if (group.duplicate != null && drawPercent(networkFaultPercent)) {
      int peerId = random.nextInt(size);
      if (random.nextBoolean()) {
        group.duplicatePeerIds.flip(peerId);
      } else {
        group.duplicatePeerIds.set(0, size, !group.duplicatePeerIds.get(peerId));
      }
    }
    if (drawPercent(networkFaultPercent)) {
      changeNetwork();
    }
    TestNode node = pickOne(group.nodes);
    if (node.isUp() && drawPercent(2 * networkFaultPercent)) {
      switch (random.nextInt(5)) {
        case 0 -> node.replica.onPeerDisconnected((node.id + random.nextInt(1, size)) % size);
        case 1 -> node.replica.transferLeadership(random.nextInt(size));
        case 2 -> node.replica.stepDown();
        case 3 -> node.replica.setCampaigningAllowed(false);
        default -> node.diskStalled = true;
      }
    }
    if (drawPercent(nodeFaultPercent)) {
      switch (random.nextInt(6)) {
        case 0 -> node.crashProcess();
        case 1 -> node.restartProcess();
        default -> damageDisk(node);
      }
    } else if (drawPercent(nodeFaultPercent) && random.nextBoolean()) {
      node.resumeProcess();
    } else if (losesSnapshots && drawPercent(nodeFaultPercent)) {
      node.restartFrom(node.disk.copyStateWithoutSnapshot());
    }
  }

  private void changeNetwork() {
    int kind = random.nextInt(3);
    int sideMask = random.nextInt(1 << size);
    for (int link = 0; link < size * size; link++) {
      boolean crossesSides = (((sideMask >> (link / size)) ^ (sideMask >> (link % size))) & 1) != 0;
      blockedLinks.set(link, (kind == 1 && crossesSides) || (kind == 2 && drawPercent(20)));
    }
  }

  private void damageDisk(TestNode node) {
    if (!damagedIds.get(node.id) && damagedIds.cardinality() == voterCount / 2) {
      return;
    }
    damagedIds.set(node.id);
    damageCount++;
    switch (random.nextInt(5)) {
      case 0 -> node.restartFormatted();
      case 1, 2 -> node.restartEmpty();
      default -> node.restartFrom(pickOne(backups.get(node.id)));
    }
  }

  private void checkProgressAfterHealing() {
    if (group.duplicate != null) {
      group.duplicate.crashProcess();
      group.duplicatePeerIds.clear();
      // The duplicate may have superseded the original's boot.
      group.getNode(group.duplicate.id).crashProcess();
    }
    for (TestNode node : group.nodes) {
      node.diskStalled = false;
      if (!node.isUp()) {
        node.start();
      }
      node.replica.setCampaigningAllowed(true);
      node.replica.requestPlacement(placement);
    }
    int electionTimeoutCount = size > voterCount ? 16 : 8;
    for (int tick = 0; tick < electionTimeoutCount * TestGroup.ELECTION_TICKS; tick++) {
      group.runTicks(1);
      group.nodes.forEach(node -> group.nodes.forEach(node::installSnapshotFrom));
    }
    group.replicateCommand(group.getLeader().id, "last");
    for (TestNode node : group.nodes) {
      assertThat(node.replica.getMembership().voterIds()).hasSameElementsAs(placement.nodeIds());
    }
    for (TestNode node : placement.nodeIds().stream().map(group::getNode).toList()) {
      assertThat(node.appliedIndex).isEqualTo(group.checker.getCommittedCount());
      assertThat(group.getAppliedCommands(node.id)).endsWith("last");
      assertThat(node.replica.getTrust()).isEqualTo(Trust.TRUSTED);
    }
  }

  private boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  private <T> T pickOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
