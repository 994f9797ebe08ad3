package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.shard.ControlsNotice;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.protocol.wire.SubscribeMarketData;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class OutdatedListingTest {
  private static final InstrumentConfig ADDED = new InstrumentConfig(2, "C", 100, 1);

  @Test
  void shouldNotRejectAnUnlistedInstrumentIdWhileNoShardConfirmsTheListing() {
    GatewayFixture fixture = new GatewayFixture();
    TestClient client = fixture.logOn("firm-1");
    fixture.matchingNodes.forEach(node -> node.host.pauseProcess());

    client.sendOrder(1, GatewayFixture.SHARD_COUNT, 1);
    fixture.runUntil(() -> !client.results.isEmpty() || client.closed);

    assertThat(client.getReasons()).doesNotContain(Reason.UNKNOWN_INSTRUMENT);
  }

  @Test
  void shouldForwardARequestForAnInstrumentWhoseNoticeIsInTransit() {
    TestClient client = sendBeforeNotice(sender -> sender.sendOrder(1, ADDED.id(), 1));

    assertThat(client.getReasons()).containsExactly(Reason.NONE);
  }

  @Test
  void shouldAnswerAQueryForAnInstrumentWhoseNoticeIsInTransit() {
    TestClient client =
        sendBeforeNotice(sender -> sender.sendQuery(1, ADDED.id(), 0, ClientOrderId.of("order")));

    assertThat(client.queryResults).extracting(QueryResult::reason).containsExactly(Reason.NONE);
  }

  @Test
  void shouldGiveARetryableErrorForMarketDataOfAnInstrumentWhoseNoticeIsInTransit() {
    TestClient client = sendBeforeNotice(OutdatedListingTest::subscribeMarketData);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
  }

  @Test
  void shouldLetTheShardDecideAFirmThatCanStillBeAdded() {
    GatewayFixture fixture = new GatewayFixture();
    TestClient client = logOnForUnlistedFirms(fixture);
    fixture.shards.get(0).refusal = Reason.UNKNOWN_FIRM;
    client.sendOrder(GatewayFixture.FIRM_COUNT + 1, 0, 1);
    fixture.runUntil(() -> !client.getReasons().isEmpty());
    fixture.shards.get(0).refusal = Reason.NONE;
    client.sendOrder(GatewayFixture.FIRM_COUNT + 1, 0, 2);
    fixture.runUntil(() -> client.getReasons().size() == 2);

    assertThat(client.getReasons()).containsExactly(Reason.UNKNOWN_FIRM, Reason.NONE);
  }

  @Test
  void shouldRefuseWhatTheConfirmedListingLacks() {
    GatewayFixture fixture = new GatewayFixture();
    TestClient client = logOnForUnlistedFirms(fixture);
    client.sendOrder(1_001, 0, 1);
    client.sendOrder(ClusterConfig.MAX_FIRM_COUNT + 1, 0, 2);
    client.sendQuery(1, ADDED.id(), 0, ClientOrderId.of("order"));
    subscribeMarketData(client);
    fixture.runUntil(() -> client.closed);

    assertThat(client.getReasons()).containsExactly(Reason.NOT_AUTHORIZED, Reason.UNKNOWN_FIRM);
    assertThat(client.queryResults)
        .extracting(QueryResult::reason)
        .containsExactly(Reason.UNKNOWN_INSTRUMENT);
    assertThat(client.errorCode).isEqualTo(SessionError.Code.PROTOCOL_VIOLATION);
  }

  private static TestClient logOnForUnlistedFirms(GatewayFixture fixture) {
    var unlimited = Credential.forToken("all", "all", FirmSet.ofRange(1, 1_000));
    fixture.gateway.getAuthenticator().replaceCredentials(List.of(unlimited), Credential::name);
    return fixture.logOn("all");
  }

  private static void subscribeMarketData(TestClient client) {
    BitSet instrumentIds = new BitSet();
    instrumentIds.set(ADDED.id());
    var subscribe = new SubscribeMarketData(ADDED.shard(), Subscribe.FROM_NOW, instrumentIds);
    client.sendFrame(frame -> new MessageEncoder().writeSubscribeMarketData(frame, subscribe));
  }

  private static TestClient sendBeforeNotice(Consumer<TestClient> sender) {
    GatewayFixture fixture = new GatewayFixture();
    TestClient client = fixture.logOn("firm-1");
    fixture.simulator.getNetwork().blockTraffic(0, GatewayFixture.GATEWAY_ID);
    var listing =
        new ShardListing(
            0,
            GatewayFixture.FIRM_COUNT,
            List.of(new InstrumentConfig(0, "A", 100, 0)),
            new Listing(GatewayFixture.FIRM_COUNT, List.of(ADDED)));
    var notice = new ControlsNotice(0, fixture.shards.get(0).tenure, listing, FirmValues.EMPTY);
    fixture.matchingNodes.get(0).broadcastMessage(notice::send);
    fixture.shards.get(0).unlistedReason = Reason.NONE;
    sender.accept(client);
    fixture.runForMs(100);
    fixture.simulator.getNetwork().healPartitions();
    fixture.runForMs(1_000);
    return client;
  }
}
