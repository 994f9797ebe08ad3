package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.SessionError;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionTest {
  private static final FirmSet FIRM_ONE = FirmSet.of(1);

  private final GatewayFixture fixture = new GatewayFixture();
  private final TestClient client = fixture.logOn("firm-1");

  @Test
  void shouldStartFromNowWithoutMissingTheNextRequest() {
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.runEpochs(3);
    client.subscribeFromNow(FIRM_ONE);
    client.sendOrder(1, 0, 1);
    fixture.runForMs(10);
    fixture.runEpochs(2);

    assertThat(client.getReportSequences(0)).containsExactly(2L);
    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 3, 5));
    assertThat(fixture.shards.get(0).pageCount).isZero();
  }

  @Test
  void shouldReadNetsFromEachNewLedgerLeader() {
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    for (FakeLedgerNode leader : fixture.ledgerNodes) {
      fixture.ledgerNodes.forEach(node -> node.follower = !node.equals(leader));
      fixture.runEpochs(50);
      fixture.ledgerNodes.forEach(node -> node.pageCount = 0);
      fixture.runEpochs(3);

      assertThat(fixture.ledgerNodes).allMatch(node -> (node.pageCount == 0) == node.follower);
    }

    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, fixture.settledEpoch));
  }

  @Test
  void shouldNotMissTheNextRequestWhenLeaderCrashesBeforeConfirmingSubscription() {
    fixture.simulator.getNetwork().blockTraffic(0, GatewayFixture.GATEWAY_ID);
    client.subscribeFromNow(FIRM_ONE);
    client.sendOrder(1, 0, 1);
    fixture.runUntil(() -> !fixture.shards.get(0).appliedRequests.isEmpty());
    fixture.matchingNodes.get(1).startLeading(0);
    fixture.runForMs(10);

    assertThat(client.getReportSequences(0)).containsExactly(1L);
  }

  @Test
  void shouldNotTrustFeedOfNewLeaderWhoseFilterIsOld() {
    fixture.simulator.getNetwork().blockTraffic(GatewayFixture.GATEWAY_ID, 1);
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    fixture.matchingNodes.get(0).stopLeading(0);
    fixture.matchingNodes.get(1).startLeading(0);
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.runForMs(200);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runForMs(1_000);

    assertThat(client.getReportSequences(0)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void shouldCatchUpWithFeedThatIsFasterThanPages(long seed) {
    GatewayFixture smallPages =
        new GatewayFixture(
            seed,
            1,
            new GatewayLimits(8, 8, 8, 8, 8, 8, 1 << 20, 1 << 20, 512, 4, CredentialLimits.SMALL));
    TestClient reader = smallPages.logOn("firm-1");
    int reportsPerRound = 60;
    for (int round = 0; round < 40; round++) {
      for (int count = 0; count < reportsPerRound; count++) {
        smallPages.publishReport(0, 1, ReportKind.FILL);
      }
      if (round == 0) {
        smallPages.runForMs(5);
        reader.sendSubscribe(FIRM_ONE, ReportTopic.FILLS.getMask(), 0, 0, 0);
        // Otherwise the history to read would depend on the latency of the subscription.
        smallPages.runUntil(() -> smallPages.shards.get(0).pageCount > 0);
      }
      smallPages.simulator.runFor(Duration.ofNanos(500_000));
    }
    smallPages.runForMs(200);

    assertThat(reader.getReportSequences(0))
        .isEqualTo(LongStream.rangeClosed(1, 40L * reportsPerRound).boxed().toList());
    assertThat(smallPages.shards.get(0).pageCount).isBetween(1, 10);
  }

  @Test
  void shouldCatchUpWhileReportsOfLiveSessionsExceedTheBacklog() {
    GatewayFixture busy = new GatewayFixture();
    TestClient other = busy.logOn("firm-2");
    other.subscribeFromNow(FirmSet.of(2));
    TestClient reader = busy.logOn("firm-1");
    busy.publishReport(0, 1, ReportKind.FILL);
    busy.runForMs(10);
    busy.shards.get(0).maxPageSequence = 0;
    reader.sendSubscribe(FIRM_ONE, ReportTopic.FILLS.getMask(), 0, 0, 0);
    busy.runForMs(10);

    for (int count = 0; count < 2_000; count++) {
      busy.publishReport(0, 2, ReportKind.FILL);
      busy.simulator.runFor(Duration.ofNanos(200_000));
    }
    busy.publishReport(0, 1, ReportKind.FILL);
    busy.shards.get(0).maxPageSequence = 1;
    busy.runForMs(300);

    assertThat(reader.getReportSequences(0)).containsExactly(1L, 2_002L);
  }

  @Test
  void shouldDeliverNetsToSessionThatReportsKeepCongested() {
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    fixture.runEpochs(2);
    client.connection.setReadingEnabled(false);
    for (int count = 0; count < 1_000; count++) {
      fixture.publishReport(0, 1, ReportKind.FILL);
    }
    fixture.runForMs(100);
    fixture.runEpochs(3);
    fixture.ledgerNodes.forEach(node -> node.host.pauseProcess());

    client.connection.setReadingEnabled(true);
    fixture.runForMs(100);

    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, 5));
  }

  @Test
  void shouldAdvanceIdleCursor() {
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    fixture.publishReport(0, 2, ReportKind.FILL);
    fixture.runEpochs(2);

    assertThat(client.reports).isEmpty();
    assertThat(client.cursors).containsExactly(1, 0);
  }

  @Test
  void shouldServeSlowReaderFromHistoryWithoutDelayingOthers() {
    TestClient slow = fixture.logOn("firm-1");
    slow.subscribeFromNow(FIRM_ONE);
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    slow.connection.setReadingEnabled(false);
    // More than maxOutputBytes, so a gateway that buffered them would close the session.
    int reportCount = 15_000;
    for (int count = 1; count <= reportCount; count++) {
      fixture.publishReport(0, 1, ReportKind.FILL);
      if (count % 30 == 0) {
        fixture.settleEpoch();
        fixture.runForMs(5);
        assertThat(client.reports.size()).isEqualTo(count);
      }
    }
    fixture.runForMs(500);
    slow.connection.setReadingEnabled(true);
    fixture.runUntil(
        () -> slow.reports.size() == reportCount && slow.settledEpoch == fixture.settledEpoch);

    assertThat(slow.getReportSequences(0)).isEqualTo(client.getReportSequences(0));
    assertThat(slow.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, fixture.settledEpoch));
  }

  @Test
  void shouldCloseSlowestReaderWhenTotalOutputIsFull() {
    GatewayFixture tight =
        new GatewayFixture(
            1,
            1,
            new GatewayLimits(
                8, 8, 8, 8, 8, 8, 64 << 10, 32 << 10, 512, 4, CredentialLimits.SMALL));
    TestClient slow = tight.logOn("firm-1");
    TestClient fast = tight.logOn("firm-1");
    slow.subscribeFromNow(FIRM_ONE);
    fast.subscribeFromNow(FIRM_ONE);
    tight.runForMs(10);
    slow.connection.setReadingEnabled(false);
    for (int count = 0; count < 1_000; count++) {
      tight.publishReport(0, 1, ReportKind.FILL);
      tight.runForMs(2);
    }
    slow.connection.setReadingEnabled(true);
    tight.runUntil(() -> slow.closed);

    assertThat(fast.closed).isFalse();
    assertThat(fast.reports).hasSize(1_000);
  }

  @Test
  void shouldDeliverNetsInPartsWithoutGapOrRepeat() {
    GatewayFixture tiny =
        new GatewayFixture(
            1,
            1,
            new GatewayLimits(8, 8, 8, 8, 8, 8, 1 << 20, 1 << 20, 4, 4, CredentialLimits.SMALL));
    TestClient early = tiny.logOn("bureau");
    early.subscribeFromNow(GatewayFixture.ALL_FIRMS);
    tiny.runForMs(10);
    tiny.runEpochs(5);
    TestClient late = tiny.logOn("bureau");
    late.sendSubscribe(GatewayFixture.ALL_FIRMS, ReportTopic.NETS.getMask(), 0, 0, 0);
    tiny.runEpochs(5);

    List<TestClient.Net> expected = FakeLedgerNode.selectNets(GatewayFixture.ALL_FIRMS, 0, 10);
    assertThat(early.nets).isEqualTo(expected);
    assertThat(late.nets).isEqualTo(expected);
    assertThat(List.of(early.settledEpoch, late.settledEpoch)).containsOnly(10L);
  }

  @Test
  void shouldReadLargerPagesForCursorThatIsFarBehind() {
    GatewayFixture roomy =
        new GatewayFixture(
            1,
            1,
            new GatewayLimits(8, 8, 8, 8, 8, 8, 1 << 20, 1 << 20, 512, 4, CredentialLimits.SMALL));
    for (int count = 0; count < 2_000; count++) {
      roomy.publishReport(0, 1, ReportKind.FILL);
    }
    TestClient reader = roomy.logOn("firm-1");
    reader.sendSubscribe(FIRM_ONE, ReportTopic.FILLS.getMask(), 0, 0, 0);
    roomy.runUntil(() -> reader.reports.size() == 2_000);

    // A page of 512 bytes holds at most 27 reports.
    assertThat(roomy.shards.get(0).pageCount).isLessThan(2_000 / 27 / 3);
  }

  @Test
  void shouldCatchUpAfterCongestionWithoutReadingHistory() {
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    client.connection.setReadingEnabled(false);
    for (int count = 0; count < 300; count++) {
      fixture.publishReport(0, 1, ReportKind.FILL);
      fixture.runForMs(1);
    }
    client.connection.setReadingEnabled(true);
    fixture.runUntil(() -> client.reports.size() == 300);

    assertThat(fixture.shards.get(0).pageCount).isZero();
  }

  @Test
  void shouldRemoveFirmFromFilterAfterItsLastSubscriber() {
    TestClient bureau = fixture.logOn("bureau");
    bureau.subscribeFromNow(FirmSet.of(1, 2));
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    bureau.connection.close();
    fixture.runForMs(200);

    assertThat(fixture.matchingNodes.get(0).isSelected(1, ReportKind.FILL)).isTrue();
    assertThat(fixture.matchingNodes.get(0).isSelected(2, ReportKind.FILL)).isFalse();
  }

  @Test
  void shouldRefuseCursorsOfAnotherCluster() {
    List<TestClient> clients = List.of(client, fixture.logOn("firm-1"), fixture.logOn("firm-1"));
    clients.get(0).sendSubscribe(FIRM_ONE, ReportTopic.ALL_MASK, 0, 0, 0, 0);
    clients.get(1).sendSubscribe(FIRM_ONE, ReportTopic.ALL_MASK, 0, 0, 1_000);
    clients.get(2).sendSubscribe(FIRM_ONE, ReportTopic.NETS.getMask(), Long.MAX_VALUE, 0, 0);
    fixture.runEpochs(30);

    assertThat(clients).allMatch(refused -> refused.errorCode == SessionError.Code.INVALID_CURSOR);
  }

  @Test
  void shouldKeepValidCursorThatIsAheadOfPausedLeader() {
    fixture.matchingNodes.get(0).host.pauseProcess();
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.publishReport(0, 1, ReportKind.FILL);
    client.sendSubscribe(FIRM_ONE, ReportTopic.ALL_MASK, 0, 1, 0);
    fixture.runEpochs(40);
    fixture.matchingNodes.get(1).startLeading(0);
    fixture.runForMs(10);

    assertThat(client.getReportSequences(0)).containsExactly(2L);
  }

  @Test
  void shouldFollowSettlementPastStaleAndPausedLedgerReplicas() {
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    for (FakeLedgerNode replica : fixture.ledgerNodes) {
      replica.stale = true;
      assertNetsAreCurrentAfterTwoSeconds();
      replica.stale = false;
    }
    for (FakeLedgerNode replica : fixture.ledgerNodes) {
      replica.host.pauseProcess();
      assertNetsAreCurrentAfterTwoSeconds();
      replica.host.resumeProcess();
    }
    fixture.ledgerNodes.getFirst().host.killProcess();
    assertNetsAreCurrentAfterTwoSeconds();
  }

  private void assertNetsAreCurrentAfterTwoSeconds() {
    fixture.runEpochs(20);
    assertThat(client.settledEpoch).isEqualTo(fixture.settledEpoch);
    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, fixture.settledEpoch));
  }
}
