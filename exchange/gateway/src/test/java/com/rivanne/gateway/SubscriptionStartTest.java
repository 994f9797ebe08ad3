package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.DayNotice;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import org.junit.jupiter.api.Test;

/** The positions from which a subscription from "now" or "oldest" starts. */
class SubscriptionStartTest {
  private static final FirmSet FIRM_ONE = FirmSet.of(1);

  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldSendNoEventWhileAPositionIsStillNow() {
    fixture.matchingNodes.get(1).host.pauseProcess();
    restartGateway();
    TestClient client = fixture.logOn("firm-1");
    client.subscribeFromNow(FIRM_ONE);
    fixture.runForMs(10);
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.runEpochs(3);

    assertThat(client.reports).isEmpty();
    assertThat(client.nets).isEmpty();
    assertThat(client.settledEpoch).isEqualTo(Subscribe.FROM_NOW);

    fixture.matchingNodes.get(1).host.resumeProcess();
    fixture.runUntil(() -> client.settledEpoch == 3 && !client.reports.isEmpty());

    assertThat(client.cursors).containsExactly(1, 0);
    assertThat(client.getReportSequences(0)).containsExactly(1L);
    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, 3));
  }

  @Test
  void shouldNotSkipNetsOfASubscriptionThatStartsAfterALaterOne() {
    fixture.matchingNodes.get(1).host.pauseProcess();
    restartGateway();
    TestClient client = fixture.logOn("firm-1");
    client.subscribeFromNow(FIRM_ONE);
    long now = Subscribe.FROM_NOW;
    fixture.logOn("firm-2").sendSubscribe(FirmSet.of(2), ReportTopic.NETS.getMask(), now, now, now);
    fixture.runEpochs(2);
    fixture.matchingNodes.get(1).host.resumeProcess();
    fixture.runUntil(() -> client.settledEpoch == 2);
    fixture.runEpochs(3);

    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, 5));
  }

  @Test
  void shouldStartAShardWithoutALeaderAtItsLastKnownPosition() {
    TestClient client = fixture.logOn("firm-1");
    fixture.publishReport(1, 1, ReportKind.FILL);
    fixture.runForMs(10);
    fixture.matchingNodes.get(1).host.pauseProcess();
    client.subscribeFromNow(FIRM_ONE);
    client.sendOrder(1, 0, 1);
    fixture.runUntil(() -> !client.reports.isEmpty());

    assertThat(client.cursors).containsExactly(1, 1);

    fixture.matchingNodes.get(0).startLeading(1);
    fixture.publishReport(1, 1, ReportKind.FILL);
    fixture.runForMs(200);

    assertThat(client.getReportSequences(1)).containsExactly(2L);
  }

  @Test
  void shouldAnnounceNoPositionForOldestBeforeTheShardHasAnswered() {
    fixture.matchingNodes.get(1).host.pauseProcess();
    restartGateway();
    TestClient client = subscribeFromOldest();
    fixture.runForMs(500);

    assertThat(client.cursors).containsExactly(0, Subscribe.FROM_NOW);
  }

  @Test
  void shouldSendNoEventWhileAPositionIsStillOldest() {
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.runEpochs(3);
    fixture.ledgerNodes.forEach(node -> node.host.pauseProcess());
    TestClient client = fixture.logOn("firm-1");
    long oldest = Subscribe.FROM_OLDEST;
    client.sendSubscribe(FIRM_ONE, ReportTopic.ALL_MASK, oldest, oldest, oldest);
    fixture.runForMs(500);

    assertThat(client.reports).isEmpty();

    fixture.ledgerNodes.forEach(node -> node.host.resumeProcess());
    fixture.runUntil(() -> client.settledEpoch == 3 && !client.reports.isEmpty());

    assertThat(client.nets).isEqualTo(FakeLedgerNode.selectNets(FIRM_ONE, 0, 3));
  }

  @Test
  void shouldRefuseOldestIfItsAnnouncedStartIsArchivedBeforeItIsRead() {
    fixture.publishReport(0, 1, ReportKind.FILL);
    fixture.shards.get(0).maxPageSequence = 0;
    TestClient client = subscribeFromOldest();
    fixture.runForMs(200);
    fixture.matchingNodes.get(0).broadcastMessage(new DayNotice(0, 2, 1)::send);
    fixture.runForMs(200);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.INVALID_CURSOR);
  }

  private TestClient subscribeFromOldest() {
    TestClient client = fixture.logOn("firm-1");
    long oldest = Subscribe.FROM_OLDEST;
    client.sendSubscribe(FIRM_ONE, ReportTopic.FILLS.getMask(), oldest, oldest, oldest);
    return client;
  }

  private void restartGateway() {
    fixture.gatewayHost.killProcess();
    fixture.startGateway(GatewayLimits.SMALL);
    fixture.runForMs(50);
  }
}
