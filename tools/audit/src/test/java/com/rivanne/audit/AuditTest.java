package com.rivanne.audit;

import static com.rivanne.clustertestkit.ScriptedCluster.encodeGroup;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.clustertestkit.ScriptedCluster;
import com.rivanne.operator.OperatorSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test plants one fault in an otherwise consistent cluster. */
class AuditTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final OperatorSession session =
      new OperatorSession(() -> cluster.config, cluster.clientLoop);
  // What the ledger holds for epoch 7.
  private final List<FillRange> ranges =
      new ArrayList<>(List.of(new FillRange(0, 2, 1, 0, 1), new FillRange(1, 1, 2, 0, 1)));
  private final List<byte[]> groups =
      new ArrayList<>(List.of(encodeGroup(1, 70_000, 1, -5), encodeGroup(3, -70_000, 1, 5)));
  private Fill unsettledFill;

  @BeforeEach
  void addFills() {
    cluster.addFill(0, 2, 1, 2, 10_000, 4);
    cluster.addEpoch(
        2,
        List.of(new FillRange(0, 1, 1, 0, 1)),
        List.of(encodeGroup(1, -40_000, 0, 4), encodeGroup(2, 40_000, 0, -4)));
    cluster.addFill(0, 7, 5, 5, 10_000, 1);
    cluster.addFill(1, 7, 3, 1, 10_000, 3);
    cluster.addFill(1, 7, 3, 1, 20_000, 2);
    unsettledFill = cluster.addFill(1, 11, 1, 2, 10_000, 1);
  }

  @Test
  void shouldPassAConsistentCluster() {
    AuditReport report = runAudit();

    assertThat(report).isEqualTo(new AuditReport(1, 10, 4, 0, 1, 8, 9, 0, 0, List.of()));
    assertThat(report.isPassed()).isTrue();
  }

  @Test
  void shouldCompareAVoterThatIsLeaving() {
    cluster.config =
        cluster.config.withTopology(
            1, cluster.config.nodes(), List.of(List.of(0, 1), List.of(0, 1)));
    cluster.getNode(2).getFills(0).clear();

    assertThat(runAudit().findings())
        .extracting(Finding::kind)
        .containsExactly(Finding.Kind.UNCHECKED);
  }

  @Test
  void shouldPassAFillOfAnInstrumentThatWasAddedElsewhere() {
    cluster.additions = new Listing(0, List.of(new InstrumentConfig(2, "CCC", 1, 0)));
    cluster.addFill(0, 11, 1, 2, 10_000, 1).setPosition(3, 11, 2, 1);

    assertThat(runAudit().findings()).isEmpty();
  }

  @Test
  void shouldFindADoubledFillThatStillSumsToZero() {
    groups.set(0, encodeGroup(1, 110_000, 1, -7));
    groups.set(1, encodeGroup(3, -110_000, 1, 7));

    assertThat(getDifferences(runAudit()))
        .hasSize(4)
        .contains("epoch 7, firm 3, BBB: the ledger has 7, but the fills give 5");
  }

  @Test
  void shouldFindRowsBookedToAnotherFirm() {
    groups.set(1, encodeGroup(4, -70_000, 1, 5));

    assertThat(getDifferences(runAudit()))
        .hasSize(4)
        .contains(
            "epoch 7, firm 3, BBB: the ledger has 0, but the fills give 5",
            "epoch 7, firm 4, BBB: the ledger has 5, but the fills give 0");
  }

  @Test
  void shouldFindRepeatedRows() {
    groups.add(groups.getLast());

    assertThat(getDifferences(runAudit()))
        .contains("epoch 7, firm 3, BBB: the ledger has 5, but the fills give 0");
  }

  @Test
  void shouldFindADroppedSelfTrade() {
    ranges.removeFirst();

    assertThat(getDifferences(runAudit()))
        .containsExactly(
            "epoch 7, shard 0: the ledger settled no fills, but the shard has fills 2 to 2");
  }

  @Test
  void shouldFindFillsInAnEpochThatSettledAsEmpty() {
    cluster.addFill(0, 10, 1, 2, 10_000, 1);

    assertThat(getDifferences(runAudit()))
        .containsExactly("shard 0: epoch 10 has fills, but the ledger settled none in it");
  }

  @Test
  void shouldFindAGapInAnInstrumentsSequence() {
    unsettledFill.setPosition(3, 11, 1, 4);

    assertThat(getDifferences(runAudit()))
        .containsExactly("shard 1: sequence 4 of BBB follows sequence 2");
  }

  @Test
  void shouldFindAGapInAShardsFillNumbers() {
    unsettledFill.setPosition(4, 11, 1, 3);

    assertThat(getDifferences(runAudit()))
        .containsExactly(
            "shard 1: fill 4 of epoch 11 follows fill 2 of epoch 7",
            "shard 1: the history ends at fill 4, but the leader counts 3");
  }

  @Test
  void shouldFindASettledEpochThatIsStillOpen() {
    cluster.openEpoch = 10;

    assertThat(getDifferences(runAudit()))
        .contains("shard 0: epoch 10 is open, but the ledger has settled epoch 10");
  }

  @Test
  void shouldFindADivergedShardReplica() {
    cluster.getNode(2).getFills(1).set(0, unsettledFill);

    assertThat(getDifferences(runAudit()))
        .singleElement()
        .asString()
        .startsWith("shard 1: replicas have different digests");
  }

  @Test
  void shouldFindARevisedEpochOnOneLedgerReplica() {
    cluster
        .getNode(3)
        .slices
        .put(NetsPosition.atStartOf(2), new EpochSlice(2, encodeGroup(1, -1, 0, 4), null));

    assertThat(getDifferences(runAudit()))
        .singleElement()
        .asString()
        .startsWith("ledger-3: the hash of epoch 2 does not match");
  }

  @Test
  void shouldFindALedgerReplicaWithoutItsLastEpoch() {
    CompletableFuture<AuditReport> audit = startAudit();
    cluster.getNode(4).slices.tailMap(NetsPosition.atStartOf(7)).clear();

    assertThat(getDifferences(cluster.awaitResult(audit)))
        .singleElement()
        .asString()
        .startsWith("ledger-4: the hash through epoch 10 is");
  }

  @Test
  void shouldFailButCheckTheRestWhenReplicasAreUnreadable() {
    cluster.getNode(1).getFills(1).removeLast();
    cluster.getNode(3).host.killProcess();

    AuditReport report = runAudit();

    assertThat(getDifferences(report)).isEmpty();
    assertThat(report.uncheckedCount()).isEqualTo(2);
    assertThat(report.replicaCount()).isEqualTo(7);
    assertThat(report.settledFillCount()).isEqualTo(4);
  }

  @Test
  void shouldFailWhenAReplicaOfAShardWithoutEventsIsDown() {
    for (int nodeId = 0; nodeId < 3; nodeId++) {
      cluster.getNode(nodeId).getFills(0).clear();
      cluster.getNode(nodeId).getFills(1).clear();
    }
    cluster.getNode(2).host.killProcess();

    assertThat(runAudit().uncheckedCount()).isEqualTo(2);
  }

  @Test
  void shouldFailWithoutAShardLeader() {
    cluster.getNode(cluster.shardLeaderId).host.pauseProcess();

    assertThat(runAudit().uncheckedCount()).isEqualTo(3);
  }

  @Test
  void shouldFailWithoutALedgerLeader() {
    cluster.getNode(ScriptedCluster.LEDGER_NODE_IDS.getLast()).host.killProcess();

    assertThat(runAudit().uncheckedCount()).isEqualTo(1);
  }

  private CompletableFuture<AuditReport> startAudit() {
    cluster.addEpoch(7, ranges, groups);
    return new Audit(session, ScriptedCluster.TIMEOUT, session.getEventLoop(), 2).runChecks();
  }

  private AuditReport runAudit() {
    return cluster.awaitResult(startAudit());
  }

  private static List<String> getDifferences(AuditReport failedReport) {
    assertThat(failedReport.isPassed()).isFalse();
    return failedReport.findings().stream()
        .filter(finding -> finding.kind() == Finding.Kind.DIFFERENCE)
        .map(Finding::description)
        .toList();
  }
}
