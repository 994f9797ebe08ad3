package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.protocol.wire.SubscribeMarketData;
import com.rivanne.protocol.wire.SwapCheckpoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Firm 2 floods and firm 1 is quiet. Simulated work takes no time, so the tests count work. */
class FloodIsolationTest {
  private static final CredentialLimits LIMITS = CredentialLimits.DEFAULT;
  private static final int WEIGHT = LIMITS.computeWeight(1, GatewayFixture.FIRM_COUNT);
  private static final int MAX_FORWARDED_COUNT =
      WEIGHT * LIMITS.requestWindow() + RequestBatch.MAX_REQUEST_COUNT;

  private final GatewayFixture fixture = new GatewayFixture(1, 1, GatewayLimits.DEFAULT);
  private final FakeShard shard = fixture.shards.get(0);
  private final FakeMatchingNode leader = fixture.matchingNodes.get(0);
  private final TestClient quiet = fixture.logOn("firm-1");
  private final TestClient flooder = fixture.logOn("firm-2");

  @Test
  void shouldForwardQuietRequestAheadOfBacklogOfManySessions() {
    List<TestClient> flooders = List.of(flooder, fixture.logOn("firm-2"), fixture.logOn("firm-2"));
    leader.host.pauseProcess();
    for (int index = 0; index < flooders.size(); index++) {
      flooders.get(index).sendOrders(2, 0, index * 5_000L + 1, index * 5_000L + 5_000);
      fixture.runForMs(10);
    }
    quiet.sendOrder(1, 0, 20_000);
    fixture.runForMs(10);
    leader.host.resumeProcess();
    fixture.runForMs(100);

    List<Long> sequences = shard.appliedRequests.stream().map(RequestRecord::getSequence).toList();
    assertThat(sequences.indexOf(20_000L)).isBetween(0, MAX_FORWARDED_COUNT);
    assertThat(sequences.stream().filter(sequence -> sequence != 20_000))
        .hasSize(15_000)
        .isSorted();
  }

  @Test
  void shouldNotHoldBackCredentialForAllFirms() {
    leader.droppingResults = true;
    fixture.logOn("bureau").sendOrders(3, 0, 1, 16_000);
    fixture.runForMs(10);
    assertThat(shard.appliedRequests).hasSize(16_000);
  }

  @Test
  void shouldLowerWeightWhenFirmsAreAdded() {
    fixture.announceControls(0, 1_000, FirmValues.EMPTY);
    fixture.runForMs(10);
    leader.droppingResults = true;

    flooder.sendOrders(2, 0, 1, 3_000);
    fixture.runForMs(10);

    assertThat(shard.appliedRequests.size())
        .isBetween(1, LIMITS.requestWindow() + RequestBatch.MAX_REQUEST_COUNT);
  }

  @Test
  void shouldRequestMarketPageAheadOfFuturePositionsOfAnotherCredential() {
    for (int count = 0; count < 50; count++) {
      subscribeToMarketData(fixture.logOn("firm-2"), 1_000_000);
    }
    fixture.runForMs(10);

    subscribeToMarketData(quiet, Subscribe.FROM_NOW);
    fixture.runForMs(10);

    assertThat(leader.marketPageSequences).contains(Subscribe.FROM_NOW);
  }

  private static void limitOrderRate(GatewayFixture target) {
    var command = new ShardCommand.SetFirmControl(FirmSet.of(2), FirmControl.MAX_ORDER_RATE, 5);
    target.announceControls(
        1,
        GatewayFixture.FIRM_COUNT,
        ShardControls.NONE.withFirmControl(command).getValues(FirmControl.MAX_ORDER_RATE));
    target.runForMs(10);
  }

  private static void subscribeToMarketData(TestClient client, long reportSequence) {
    var request = new SubscribeMarketData(0, reportSequence, BitSet.valueOf(new long[] {1}));
    client.sendFrame(frame -> new MessageEncoder().writeSubscribeMarketData(frame, request));
  }

  @Test
  void shouldForwardQuietSwapAheadOfBacklog() {
    var swap = new SwapCheckpoint("state", SwapCheckpoint.READ_ONLY, new byte[0]);
    for (int count = 0; count < 2_000; count++) {
      flooder.sendFrame(frame -> new MessageEncoder().writeSwapCheckpoint(frame, swap));
    }
    fixture.runForMs(10);
    quiet.sendFrame(frame -> new MessageEncoder().writeSwapCheckpoint(frame, swap));
    fixture.runForMs(10);

    assertThat(fixture.matchingNodes.stream().flatMap(node -> node.swapOwners.stream()))
        .contains("firm-1")
        .hasSize(33);
  }

  @Test
  void shouldForwardNoQueuedRequestOfRevokedCredential() {
    leader.host.pauseProcess();
    flooder.sendOrders(2, 0, 1, 10);
    quiet.sendOrder(1, 0, 20_000);
    flooder.sendOrders(2, 0, 11, 10_000);
    fixture.runForMs(10);

    fixture
        .gateway
        .getAuthenticator()
        .replaceCredentials(
            List.of(Credential.forToken("firm-1", "firm-1", FirmSet.of(1))), Credential::name);
    fixture.runForMs(10);
    fixture.matchingNodes.get(1).startLeading(0);
    fixture.runForMs(500);

    assertThat(shard.appliedRequests)
        .extracting(RequestRecord::getSequence)
        .containsExactly(20_000L);
    assertThat(quiet.getReasons()).containsExactly(Reason.NONE);
  }

  @Test
  void shouldEnforceOrderRateWithoutNoticeOfShardZero() {
    limitOrderRate(fixture);

    flooder.sendOrders(2, 1, 1, 500);
    fixture.runForMs(10);

    assertThat(fixture.shards.get(1).appliedRequests).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1_000_000})
  void shouldNotAdmitOrdersUnderTheRateOfAnotherShard(long otherRate) {
    limitOrderRate(fixture);
    var command =
        new ShardCommand.SetFirmControl(FirmSet.of(2), FirmControl.MAX_ORDER_RATE, otherRate);
    fixture.announceControls(
        0,
        GatewayFixture.FIRM_COUNT,
        ShardControls.NONE.withFirmControl(command).getValues(FirmControl.MAX_ORDER_RATE));
    fixture.runForMs(10);

    flooder.sendOrder(2, 0, 1);
    flooder.sendOrders(2, 1, 1, 100);
    fixture.runForMs(10);

    assertThat(fixture.shards.get(1).appliedRequests).hasSizeBetween(4, 5);
  }

  @Test
  void shouldQueueQuietRequestWhileManyCredentialsFloodStalledShard() {
    GatewayFixture small = new GatewayFixture();
    small.matchingNodes.get(0).host.pauseProcess();
    small.logOn("bureau").sendOrders(2, 0, 1, 100);
    for (int firm = 2; firm <= GatewayFixture.FIRM_COUNT; firm++) {
      small.logOn("firm-" + firm).sendOrders(firm, 0, 1, 100);
      small.runForMs(5);
    }

    TestClient victim = small.logOn("firm-1");
    victim.sendOrder(1, 0, 1);
    small.runForMs(5);

    assertThat(victim.getReasons()).doesNotContain(Reason.GATEWAY_QUEUE_FULL);
  }

  @Test
  void shouldAnswerEachDisplacedRequestOnceAndNeverForwardIt() {
    GatewayFixture small = new GatewayFixture();
    small.matchingNodes.get(0).host.pauseProcess();
    List<TestClient> clients = new ArrayList<>();
    for (int firm = 1; firm <= GatewayFixture.FIRM_COUNT; firm++) {
      clients.add(small.logOn("firm-" + firm));
      clients.getLast().sendOrders(firm, 0, 100L * firm + 1, 100L * firm + 100);
      small.runForMs(5);
    }
    small.matchingNodes.get(0).host.resumeProcess();
    small.runForMs(500);

    List<Long> acceptedSequences = new ArrayList<>();
    for (TestClient client : clients) {
      assertThat(client.results)
          .extracting(TestClient.Result::sequence)
          .hasSize(100)
          .doesNotHaveDuplicates();
      assertThat(client.getReasons()).containsOnly(Reason.NONE, Reason.GATEWAY_QUEUE_FULL);
      client.results.stream()
          .filter(result -> result.reason() == Reason.NONE)
          .forEach(result -> acceptedSequences.add(result.sequence()));
    }
    assertThat(small.shards.get(0).appliedRequests)
        .extracting(RequestRecord::getSequence)
        .containsExactlyInAnyOrderElementsOf(acceptedSequences);
  }

  @Test
  void shouldAnswerQuietQueryWhileManyCredentialsFloodStalledShard() {
    GatewayFixture small = new GatewayFixture();
    small.matchingNodes.get(0).host.pauseProcess();
    for (int firm = 2; firm <= GatewayFixture.FIRM_COUNT; firm++) {
      TestClient client = small.logOn("firm-" + firm);
      for (int count = 0; count < GatewayLimits.SMALL.maxShardQueries(); count++) {
        client.sendQuery(firm, 0, 0, ClientOrderId.of("order"));
      }
      small.runForMs(5);
    }

    TestClient victim = small.logOn("firm-1");
    victim.sendQuery(1, 1, 0, ClientOrderId.of("order"));
    small.runUntil(() -> !victim.queryResults.isEmpty());

    assertThat(victim.queryResults.getFirst().reason()).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldAnswerBusyForExpiredBacklog() {
    leader.droppingResults = true;
    flooder.sendOrders(2, 0, 1, 10_000);
    fixture.runForMs(5_200);

    assertThat(flooder.results).hasSize(10_000);
    assertThat(shard.appliedRequests).hasSizeLessThan(MAX_FORWARDED_COUNT);
    for (TestClient.Result result : flooder.results) {
      boolean applied = result.sequence() <= shard.appliedRequests.size();
      assertThat(result.reason()).isEqualTo(applied ? Reason.TIMEOUT : Reason.GATEWAY_QUEUE_FULL);
    }
  }

  @Test
  void shouldForwardQuietQueryAheadOfBacklog() {
    leader.host.pauseProcess();
    for (int id = 1; id <= 2_000; id++) {
      flooder.sendQuery(2, 0, OrderIds.NONE, ClientOrderId.of(id));
    }
    fixture.runForMs(10);
    quiet.sendQuery(1, 0, OrderIds.NONE, ClientOrderId.of(1));
    fixture.runForMs(10);
    leader.host.resumeProcess();
    fixture.runForMs(100);

    assertThat(leader.queryFirms.indexOf(1)).isEqualTo(WEIGHT * LIMITS.queryWindow());
    assertThat(flooder.queryResults)
        .hasSize(2_000)
        .allMatch(result -> result.reason() == Reason.NONE);
  }

  @Test
  void shouldPaceRefusalsAndHeartbeatsOfOneCredential() {
    GatewayFixture small = new GatewayFixture();
    TestClient refused = small.logOn("firm-2");
    TestClient heartbeating = small.logOn("firm-2");
    small.simulator.getNetwork().setSocketBufferBytes(8 << 20);
    refused.sendOrders(3, 0, 1, 30_000);
    IntStream.range(0, 30_000).forEach(_ -> heartbeating.sendHeartbeat());
    small.runForMs(100);
    // The burst and 100 ms of the rate.
    assertThat(refused.results.size() + heartbeating.heartbeatCount).isBetween(29_000, 31_000);

    TestClient other = small.logOn("firm-1");
    other.sendHeartbeat();
    small.runForMs(1);
    assertThat(other.heartbeatCount).isOne();
    small.runUntil(() -> refused.results.size() + heartbeating.heartbeatCount == 60_000);
  }

  @Test
  void shouldLimitLogonRateOfOneCredential() {
    GatewayFixture small = new GatewayFixture();
    TestClient last = small.logOn("firm-2");
    for (int count = 0; count < 300 && last.loggedOn; count++) {
      last.connection.close();
      last = small.logOn("firm-2");
    }
    assertThat(last.errorMessage).contains("logon rate");
    assertThat(small.logOn("firm-1").loggedOn).isTrue();
    small.runForMs(20);
    assertThat(small.logOn("firm-2").loggedOn).isTrue();
  }

  @Test
  void shouldCloseConnectionThatFloodsBeforeLogon() {
    TestClient anonymous = fixture.connectClient();
    IntStream.range(0, 100).forEach(_ -> anonymous.sendHeartbeat());
    fixture.runForMs(10);
    assertThat(anonymous.errorMessage).contains("more than 32 heartbeats");
  }

  @Test
  void shouldAdvanceLaggingCursorWhileAnotherCredentialKeepsSubscribingFromOlderOnes() {
    GatewayFixture small = new GatewayFixture();
    for (int index = 0; index < 5_100; index++) {
      small.publishReport(0, index < 5_000 ? 2 : 1, ReportKind.FILL);
    }
    small.runForMs(10);
    TestClient reader = small.logOn("firm-1");
    int topicMask = ReportTopic.FILLS.getMask();
    for (int count = 0; count < 25; count++) {
      small.logOn("firm-2").sendSubscribe(FirmSet.of(2), topicMask, 0, 0, 0);
      if (count == 5) {
        reader.sendSubscribe(FirmSet.of(1), topicMask, 0, 5_000, 0);
      }
    }
    assertThat(reader.reports).hasSize(100);
  }

  @Test
  void shouldPaceReportsThatOneCredentialMultipliesWithSubscriptions() {
    List<TestClient> copies =
        IntStream.range(0, 40).mapToObj(_ -> fixture.logOn("firm-2")).toList();
    TestClient bureau = fixture.logOn("bureau");
    bureau.subscribeFromNow(GatewayFixture.ALL_FIRMS);
    copies.forEach(copy -> copy.subscribeFromNow(FirmSet.of(2)));
    fixture.runForMs(10);
    for (int count = 0; count < 10_000; count++) {
      shard.appendReport(2, ReportKind.FILL, ClientOrderId.of(1));
    }
    leader.flushFeeds();
    fixture.runForMs(10);

    assertThat(bureau.reports).hasSize(10_000);
    assertThat(copies).allMatch(copy -> copy.reports.size() < 5_000);
    fixture.runForMs(200);
    assertThat(copies).allMatch(copy -> copy.reports.size() == 10_000);
  }

  @Test
  void shouldServePastNetsAfterFutureCursorArrivedBeforeLedgerAnswered() {
    fixture.runEpochs(3);
    fixture.gatewayHost.killProcess();
    fixture.ledgerNodes.forEach(node -> node.host.pauseProcess());
    fixture.startGateway(GatewayLimits.DEFAULT);
    fixture.runForMs(50);
    fixture
        .logOn("firm-2")
        .sendSubscribe(FirmSet.of(2), ReportTopic.NETS.getMask(), 1_000_000, 0, 0);
    fixture.runForMs(10);
    fixture.ledgerNodes.forEach(node -> node.host.resumeProcess());
    fixture.runEpochs(3);

    TestClient reader = fixture.logOn("firm-1");
    reader.sendSubscribe(FirmSet.of(1), ReportTopic.NETS.getMask(), 0, 0, 0);
    fixture.runEpochs(3);
    assertThat(reader.settledEpoch).isEqualTo(fixture.settledEpoch);
  }
}
