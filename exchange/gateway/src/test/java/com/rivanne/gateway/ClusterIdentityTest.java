package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientException;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.RivanneClient;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.SessionError;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/**
 * The Java client's cursors in clusters that were created before 0.3.0, and so have history ID 0.
 */
class ClusterIdentityTest {
  private static final ReportCursor CURSOR_WITHOUT_CLUSTER =
      ReportCursor.parse(ReportCursor.ofReports(new long[] {0, 0}, 0, 0).toString());

  @Test
  void shouldRefuseTheCursorOfAnotherClusterWithTheSameHistoryId() {
    ReportCursor cursor = subscribeFrom(1, ReportCursor.NOW);
    ReportCursor stored = ReportCursor.parse(cursor.toString());

    assertThat(subscribeFrom(1, stored)).isEqualTo(cursor);
    assertThatThrownBy(() -> subscribeFrom(2, stored))
        .hasMessageContaining("another cluster")
        .cause()
        .isInstanceOfSatisfying(
            ClientException.class,
            failure ->
                assertThat(failure.getSessionErrorCode())
                    .isEqualTo(SessionError.Code.INVALID_CURSOR));
  }

  @Test
  void shouldRefuseTheCursorOfAnotherClustersOrderList() {
    ReportCursor cursor = callClient(1, client -> client.listOrders(1, null)).cursor();
    ReportCursor stored = ReportCursor.parse(cursor.toString());

    assertThat(subscribeFrom(1, stored)).isNotNull();
    assertThatThrownBy(() -> subscribeFrom(2, stored)).hasMessageContaining("another cluster");
  }

  @Test
  void shouldRefuseAStoredCursorThatNamesNoCluster() {
    assertThatThrownBy(() -> subscribeFrom(1, CURSOR_WITHOUT_CLUSTER))
        .hasMessageContaining("names no cluster");
  }

  @Test
  void shouldAcceptACursorOfAnEarlierReleaseOnlyInTheClusterOfItsOrigin() {
    ReportCursor cursor = CURSOR_WITHOUT_CLUSTER.withOrigin(getClusterUuid(1));
    ReportCursor stored = ReportCursor.parse(cursor.toString()).withOrigin(getClusterUuid(2));

    assertThat(subscribeFrom(1, stored)).isNotNull();
    assertThatThrownBy(() -> subscribeFrom(2, stored)).hasMessageContaining("another cluster");
  }

  @Test
  void shouldAcceptAStoredConstantAndACursorThatWasCreatedFromSequences() {
    assertThat(subscribeFrom(1, ReportCursor.parse(ReportCursor.NOW.toString()))).isNotNull();
    assertThat(subscribeFrom(1, ReportCursor.ofReports(new long[] {0, 0}, 0, 0))).isNotNull();
  }

  private static UUID getClusterUuid(long clusterSeed) {
    return new GatewayFixture(clusterSeed, 1, GatewayLimits.SMALL).cluster.clusterId();
  }

  private static ReportCursor subscribeFrom(long clusterSeed, ReportCursor cursor) {
    return callClient(
        clusterSeed,
        client ->
            client.subscribe(
                FirmSet.of(1), Set.of(ReportTopic.FILLS), cursor, new ReportListener() {}));
  }

  private static <T> T callClient(
      long clusterSeed, Function<RivanneClient, CompletableFuture<T>> call) {
    GatewayFixture fixture = new GatewayFixture(clusterSeed, 1, GatewayLimits.SMALL);
    CompletableFuture<T> result =
        RivanneClient.connect(
                fixture.simulator.startClient(1).getEventLoop(0),
                List.of(fixture.simulator.getClientPort(GatewayFixture.GATEWAY_ID)),
                "firm-1",
                ClientOptions.DEFAULT)
            .thenCompose(call);
    fixture.runUntil(result::isDone);
    return result.join();
  }
}
