package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.MassCancel;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.Request;
import com.rivanne.client.RivanneClient;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.math.BigDecimal;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

abstract class CredentialCases {
  private static final List<String> GATEWAYS =
      List.of(SplitCluster.LOCAL_GATEWAY, SplitCluster.REMOTE_GATEWAY);

  private final SplitCluster cluster;

  CredentialCases(SplitCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void shouldEndOnlyRevokedSessionsOnEveryGateway() throws Exception {
    ClientCredential revoked = cluster.issueCredential("leaver", "--firms 30");
    try (RivanneClient local = connectClient(revoked, 0);
        RivanneClient remote = connectClient(revoked, 1);
        RivanneClient other = connectClient(cluster.readCredential("operator"), 1)) {
      cluster.commands.runInProcess("revoke leaver").assertSuccess();

      assertEndsWith(local, "INVALID_CREDENTIAL");
      assertEndsWith(remote, "INVALID_CREDENTIAL");
      assertThat(other.submitRequest(createOrder(30)).join().isAccepted()).isTrue();
    }

    ClientCredential reissued = cluster.issueCredential("leaver", "--firms 30");
    for (String gateway : GATEWAYS) {
      cluster.connectApi(gateway, revoked).sendGet("/v1/credential").assertStatus(401);
      cluster.connectApi(gateway, reissued).sendGet("/v1/credential").assertStatus(200);
    }
    assertThat(cluster.commands.runInProcess("credential --format csv").stdout())
        .contains("leaver,30,false,true", "leaver,30,false,false");
    assertThat(
            cluster.commands.runInProcess("credential leaver --firms 3").assertExitCode(2).stderr())
        .contains("already");
  }

  @Test
  void shouldRefuseCredentialForUnlistedFirm() {
    assertThat(
            cluster.commands.runInProcess("credential other --firms 41").assertExitCode(2).stderr())
        .contains("1-40");
  }

  @Test
  void shouldRefuseOrdersOfReadOnlyCredential() throws Exception {
    ClientCredential credential = cluster.issueCredential("reader", "--firms 31 --read-only");
    ApiClient api = cluster.connectApi(SplitCluster.LOCAL_GATEWAY, credential);

    assertThat(
            api.sendPost("/v1/orders", HttpApiCases.formatOrder("a", "RV0030", "buy", "1", 1))
                .assertError(403))
        .contains("read-only");
    try (RivanneClient client = connectClient(credential, 0)) {
      assertThat(client.submitRequest(createOrder(31)).join().reason())
          .isEqualTo(Reason.NOT_AUTHORIZED);
      assertThat(client.cancelOrders(MassCancel.forFirm(31, "m")).join().reason())
          .isEqualTo(Reason.NOT_AUTHORIZED);
      assertThat(client.queryOrders(OrderQuery.ofClientOrderId(31, "a")).join()).isEmpty();
    }
  }

  @Test
  void shouldRenewCertificatesWithoutRestart() throws Exception {
    ClientCredential credential = cluster.readCredential("operator");
    ApiClient api = cluster.connectApi(SplitCluster.LOCAL_GATEWAY, credential);
    List<String> processIds = api.sendGet("/v1/status").body().findValuesAsText("process_id");

    cluster.commands.runInProcess("renew --days 30").assertSuccess();

    var remoteFiles =
        new CertificateFiles(new ClusterDirectory(cluster.remoteCommands.clusterDirectory()));
    X509Certificate served =
        cluster
            .connectApi(SplitCluster.REMOTE_GATEWAY, credential)
            .sendGet("/v1/credential")
            .serverCertificate();
    assertThat(served)
        .isEqualTo(remoteFiles.readCredential(SplitCluster.REMOTE_GATEWAY).certificate());
    assertThat(Duration.between(Instant.now(), served.getNotAfter().toInstant()).toDays())
        .isEqualTo(29);
    assertThat(api.sendGet("/v1/status").body().findValuesAsText("process_id"))
        .hasSize(2)
        .isEqualTo(processIds);
    try (RivanneClient client = connectClient(credential, 1)) {
      assertThat(client.submitRequest(createOrder(32)).join().isAccepted()).isTrue();
    }
  }

  @Test
  void shouldNeverAcceptTokenThatWasRevokedWhileGatewayWasDown() throws Exception {
    ClientCredential revoked = cluster.issueCredential("missed", "--firms 33");
    cluster.remoteCommands.runInProcess("down").assertSuccess();
    assertThat(cluster.commands.runInProcess("revoke missed").assertSuccess().stderr())
        .contains("gateway-2 did not answer");
    cluster.commands.runInProcess("down ledger-1 ledger-2 ledger-3").assertSuccess();

    cluster.remoteCommands.runInProcess("up", SplitCluster.REMOTE_GATEWAY).assertSuccess();

    ApiClient api = cluster.connectApi(SplitCluster.REMOTE_GATEWAY, revoked);
    assertThat(api.sendGet("/v1/credential").assertError(503)).contains("the ledger's leader");
    assertThatThrownBy(() -> connectClient(revoked, 1, Duration.ofMillis(1)))
        .hasMessageContaining("the ledger's leader");
    assertThat(
            cluster.readMonitoringPage(SplitCluster.REMOTE_GATEWAY, "/health/ready").statusCode())
        .isEqualTo(503);

    cluster.commands.runInProcess("up ledger-1 ledger-2 ledger-3").assertSuccess();
    Polling.waitForValue(
            "the gateway has read the credentials",
            () -> api.sendGet("/v1/credential"),
            reply -> reply.statusCode() != 503)
        .assertStatus(401);
  }

  private static Request createOrder(int firm) {
    return Request.createLimitOrder(firm, "a", "RV0030", Side.BUY, BigDecimal.ONE, 1);
  }

  private static RivanneClient connectClient(ClientCredential credential, int gatewayIndex) {
    return connectClient(credential, gatewayIndex, Polling.TIMEOUT);
  }

  private static RivanneClient connectClient(
      ClientCredential credential, int gatewayIndex, Duration timeout) {
    var oneGateway =
        new ClientCredential(
            List.of(credential.gateways().get(gatewayIndex)),
            credential.authority(),
            credential.token());
    return RivanneClient.connect(
            oneGateway, ClientOptions.DEFAULT.withRetryRefusals(true).withRequestTimeout(timeout))
        .join();
  }

  private static void assertEndsWith(RivanneClient client, String errorCode) {
    assertThat(client.getTermination())
        .failsWithin(Polling.TIMEOUT)
        .withThrowableThat()
        .withMessageContaining(errorCode);
  }
}
