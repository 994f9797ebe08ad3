package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.raft.Message.Handshake;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each node has one process at a time, which no dead boot may supersede. */
class BootOrderTest {
  @Test
  void shouldOutrankDeadBootsThatReachedOnlyOnePeer() {
    TestGroup ledger = TestGroup.startGroup(5);
    ledger.isolateNodes(0, 4);
    for (int round = 0; round < 3; round++) {
      ledger.getNode(0).restartProcess();
      ledger.deliverAll();
    }
    ledger.isolateNodes(4);
    ledger.getNode(0).restartEmpty();
    ledger.runUntilStable();
    long bootId = getStoredBootId(ledger, 1, 0);

    ledger.healNetwork();
    ledger.blockedPackets.forEach(ledger::deliverPacket);
    ledger.runUntilStable();

    ledger.assertConverged();
    assertThat(getStoredBootId(ledger, 4, 0)).isEqualTo(bootId);
  }

  @Test
  void shouldAdmitABootOnlyOnceAQuorumHasStoredIt() {
    TestGroup group = TestGroup.startGroup(3);
    group.getNode(1).diskStalled = true;
    group.getNode(2).restartProcess();
    group.runUntilStable();
    assertThat(group.getReplica(2).getStatus().awaitedIds()).containsExactly(1);

    group.getNode(1).diskStalled = false;
    group.runUntilStable();

    group.assertConverged();
    assertThat(getStoredBootId(group, 1, 2)).isEqualTo(getStoredBootId(group, 2, 2));
  }

  @Test
  void shouldSendEntriesWhileTheLeaderStoresAnotherBoot() {
    TestGroup ledger = TestGroup.startGroup(5);
    ledger.getNode(0).diskStalled = true;
    ledger.getNode(4).restartProcess();
    ledger.deliverAll();

    ledger.replicateCommand(0, "a");

    assertThat(ledger.getAppliedCommands(0)).containsExactly("a");
  }

  @Test
  void shouldStartANewBootIfAForcedRecoveryMissedAHigherOne() {
    TestGroup group = TestGroup.startGroup(3);
    StoredState backup = group.getNode(0).disk.copyState();
    for (int round = 0; round < 3; round++) {
      group.getNode(1).restartProcess();
      group.runUntilStable();
    }
    group.isolateNodes(2);
    group.getNode(0).restartFrom(backup);
    group.getNode(1).restartEmpty();
    group.deliverAll();
    List.of(0, 1).forEach(id -> group.getReplica(id).fenceTerms(100));
    group.deliverAll();
    group.getReplica(0).forceLeadership(1, List.of(0, 1, 2));
    group.runUntilStable();
    group.replicateCommand(0, "a");
    assertThat(getStoredBootId(group, 1, 1)).isLessThan(getStoredBootId(group, 2, 1));

    group.healNetwork();
    group.runUntilStable();

    group.assertConverged("a");
  }

  @Test
  void shouldPassABootToTheLeaderWithTheAcknowledgementOfAMembership() {
    TestGroup group = TestGroup.startGroup(5, 1);
    group.blockPackets(packet -> packet.hasEndpoint(0) && packet.hasBodyType(Handshake.class));
    group.getNode(4).restartProcess();
    group.deliverAll();
    long bootId = getStoredBootId(group, 4, 4);
    assertThat(getStoredBootId(group, 0, 4)).isLessThan(bootId);

    group.getReplica(0).requestPlacement(new Placement(1, List.of(0, 1, 2, 4, 5)));
    group.runTicks(2);

    assertThat(getStoredBootId(group, 0, 4)).isEqualTo(bootId);
  }

  @Test
  void shouldSendNoBootVectorOnceEveryFollowerHasTheMembership() {
    TestGroup group = TestGroup.startGroup(3);

    group.runUntilStable();

    assertThat(group.deliveredPackets)
        .isNotEmpty()
        .noneMatch(packet -> packet.hasBodyType(Handshake.class))
        .allMatch(packet -> packet.message().getBootVector().isEmpty());
  }

  private static long getStoredBootId(TestGroup group, int storingId, int nodeId) {
    return group.getNode(storingId).disk.hardState.boots().getAnnouncedId(nodeId);
  }
}
