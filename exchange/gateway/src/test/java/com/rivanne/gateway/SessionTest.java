package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.Subscribe;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SessionTest {
  private final GatewayFixture fixture = new GatewayFixture();

  @Test
  void shouldRefuseUnknownTokenAndIgnoreWhatFollows() {
    TestClient client = fixture.connectClient();
    client.sendLogon("wrong", 1, 0);
    client.sendOrder(1, 0, 1);
    fixture.runForMs(100);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.INVALID_CREDENTIAL);
    assertThat(client.closed).isTrue();
    assertThat(fixture.shards.get(0).appliedRequests).isEmpty();
  }

  @Test
  void shouldRefuseStoredHashAsToken() {
    assertThat(fixture.logOn(Credential.hashText("bureau")).errorCode)
        .isEqualTo(SessionError.Code.INVALID_CREDENTIAL);
  }

  @Test
  void shouldNeitherActNorReadWithoutLogon() {
    List<TestClient> clients =
        IntStream.range(0, 3).mapToObj(_ -> fixture.connectClient()).toList();
    clients.get(0).sendOrder(1, 0, 1);
    clients.get(1).subscribeFromNow(FirmSet.of(1));
    clients.get(2).sendQuery(1, 0, OrderIds.NONE, ClientOrderId.of(1));
    fixture.runForMs(100);

    for (TestClient client : clients) {
      assertThat(client.errorCode).isEqualTo(SessionError.Code.PROTOCOL_VIOLATION);
      assertThat(client.errorMessage).contains("before LOGON_ACCEPTED");
      assertThat(client.closed).isTrue();
    }
    assertThat(fixture.shards.get(0).appliedRequests).isEmpty();
  }

  @Test
  void shouldRejectRequestsForOtherFirmsAndUnknownInstruments() {
    TestClient client = fixture.logOn("firm-1");
    client.sendOrder(2, 0, 1);
    client.sendOrder(-5, 0, 2);
    client.sendOrder(1, 2, 3);
    client.sendOrder(1, -1, 4);
    fixture.runForMs(100);

    assertThat(client.getReasons())
        .containsExactly(
            Reason.NOT_AUTHORIZED,
            Reason.UNKNOWN_FIRM,
            Reason.UNKNOWN_INSTRUMENT,
            Reason.UNKNOWN_INSTRUMENT);
    assertThat(fixture.shards.get(0).appliedRequests).isEmpty();
  }

  @Test
  void shouldRefuseSubscriptionToAnotherFirm() {
    fixture.publishReport(0, 2, ReportKind.FILL);
    TestClient client = fixture.logOn("firm-1");
    client.sendSubscribe(FirmSet.of(1, 2), ReportTopic.ALL_MASK, 0, 0, 0);
    fixture.runEpochs(2);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.NOT_AUTHORIZED);
    assertThat(client.reports).isEmpty();
    assertThat(client.nets).isEmpty();
  }

  @Test
  void shouldShareStreamOnlyWithinOneCredential() {
    int[] firms = {1, 1, 2};
    for (int index = 0; index < firms.length; index++) {
      TestClient client = fixture.connectClient();
      client.sendLogon("firm-" + firms[index], 42, 0);
      client.sendOrder(firms[index], 0, index + 1L);
      fixture.runUntil(() -> !client.results.isEmpty());
    }

    List<RequestRecord> requests = fixture.shards.get(0).appliedRequests;
    assertThat(requests.get(0).getStreamId())
        .isEqualTo(requests.get(1).getStreamId())
        .isNotEqualTo(requests.get(2).getStreamId());
  }

  @Test
  void shouldNameTheCauseOfMalformedFrame() {
    TestClient client = fixture.logOn("firm-1");
    client.sendFrame(frame -> frame.writeLong(0));
    fixture.runUntil(() -> client.closed);

    assertThat(client.errorCode).isEqualTo(SessionError.Code.PROTOCOL_VIOLATION);
    assertThat(client.errorMessage).contains("schemaId");
  }

  @Property(tries = 30, seed = "7")
  void shouldTolerateCorruptedMessages(@ForAll long seed) {
    GatewayFixture target = new GatewayFixture(seed, 1, GatewayLimits.SMALL);
    RandomGenerator random = target.simulator.createRandom();
    for (int index = 0; index < 60; index++) {
      byte[] message = encodeValidMessage(index % 3);
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        message[random.nextInt(message.length)] = (byte) random.nextInt();
      }
      TestClient client = target.logOn("bureau");
      client.sendFrame(frame -> frame.writeBytes(message));
      target.runEpochs(1);
      client.connection.close();
    }

    TestClient client = target.logOn("firm-1");
    client.sendOrder(1, 0, 1);
    target.runForMs(10);
    assertThat(client.getReasons()).containsExactly(Reason.NONE);
  }

  @Test
  void shouldCloseSilentSessionsAndConnectionsThatNeverLogOn() {
    TestClient anonymous = fixture.connectClient();
    TestClient silent = fixture.logOn("firm-1");
    TestClient active = fixture.logOn("firm-2");
    for (int second = 0; second < 17; second++) {
      anonymous.sendHeartbeat();
      active.sendHeartbeat();
      fixture.runForMs(1_000);
    }

    assertThat(anonymous.errorCode).isEqualTo(SessionError.Code.TIMEOUT);
    assertThat(silent.errorCode).isEqualTo(SessionError.Code.TIMEOUT);
    assertThat(active.closed).isFalse();
    assertThat(active.heartbeatCount).isEqualTo(17);
  }

  @Test
  void shouldKeepAStandbyConnectionWhileItsTokenIsRepeated() {
    TestClient renewed = fixture.connectClient();
    TestClient abandoned = fixture.connectClient();
    abandoned.sendStandby("firm-1");
    for (int count = 0; count < 50; count++) {
      renewed.sendStandby("firm-1");
      fixture.runForMs(2_000);
    }
    renewed.sendLogon("firm-1", 1, 0);
    fixture.runUntil(() -> renewed.loggedOn || renewed.closed);

    assertThat(abandoned.errorCode).isEqualTo(SessionError.Code.TIMEOUT);
    assertThat(renewed.closed).isFalse();
    assertThat(renewed.heartbeatCount).isEqualTo(50);
  }

  @Test
  void shouldCloseAStandbyConnectionWithAnInvalidTokenAFloodOrARequest() {
    TestClient invalid = fixture.connectClient();
    invalid.sendStandby("unknown");
    TestClient flooding = fixture.connectClient();
    for (int count = 0; count < 100; count++) {
      flooding.sendStandby("firm-1");
    }
    TestClient trading = fixture.connectClient();
    trading.sendStandby("firm-1");
    trading.sendOrder(1, 0, 1);
    fixture.runForMs(100);

    assertThat(invalid.errorCode).isEqualTo(SessionError.Code.INVALID_CREDENTIAL);
    assertThat(flooding.errorMessage).contains("more than 32 heartbeats");
    assertThat(trading.errorMessage).contains("before LOGON_ACCEPTED");
  }

  @Test
  void shouldKeepSessionsAcrossItsOwnPause() {
    TestClient client = fixture.logOn("firm-1");
    fixture.gatewayHost.pauseProcess();
    client.sendOrder(1, 0, 1);
    fixture.runForMs(60_000);
    fixture.gatewayHost.resumeProcess();
    fixture.runForMs(500);

    assertThat(client.closed).isFalse();
    assertThat(client.getReasons()).containsExactly(Reason.NONE);
  }

  @Test
  void shouldLeaveSessionsForOtherCredentials() {
    int share = GatewayLimits.SMALL.maxSessions() / 2;
    List<TestClient> clients =
        IntStream.range(0, share).mapToObj(_ -> fixture.logOn("firm-1")).toList();

    assertThat(clients).allMatch(client -> client.loggedOn);
    assertThat(fixture.logOn("firm-1").errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
    assertThat(fixture.logOn("firm-2").loggedOn).isTrue();
    clients.getFirst().connection.close();
    fixture.runForMs(10);
    assertThat(fixture.logOn("firm-1").loggedOn).isTrue();
  }

  @Test
  void shouldEvictOldestConnectionThatHasNotLoggedOn() {
    TestClient oldest = fixture.connectClient();
    fixture.runForMs(10);
    for (int count = 1; count < GatewayLimits.SMALL.maxPendingLogons(); count++) {
      fixture.connectClient();
    }
    fixture.runForMs(10);

    assertThat(fixture.logOn("firm-1").loggedOn).isTrue();
    fixture.runUntil(() -> oldest.closed);
    assertThat(oldest.errorCode).isEqualTo(SessionError.Code.UNAVAILABLE);
  }

  private static byte[] encodeValidMessage(int kind) {
    MessageEncoder encoder = new MessageEncoder();
    ByteWriter message = new ByteWriter();
    OrderRequest request = new OrderRequest().setFirm(1);
    request.getClientOrderId().setText("text-id");
    switch (kind) {
      case 0 -> encoder.writeRequest(message, request, 1, false);
      case 1 -> encoder.writeQuery(message, new Query(1, 1, 0, 1024, new ClientOrderId()));
      default ->
          encoder.writeSubscribe(
              message, new Subscribe(FirmSet.of(1), ReportTopic.ALL_MASK, new long[2], 0));
    }
    return message.toByteArray();
  }
}
