package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.Reason;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The gateway's side of requests that a leader holds while it answers later ones. */
class HeldRequestRoutingTest {
  // More batches than a stalled shard would get.
  private static final int ORDER_COUNT = 600;
  private static final CredentialLimits WIDE_WINDOW =
      new CredentialLimits(1, 1024, 16, 100_000, 50, 500_000);

  private final GatewayFixture fixture =
      new GatewayFixture(
          1,
          1,
          new GatewayLimits(64, 32, 16_384, 8192, 1024, 64, 1 << 20, 4 << 20, 512, 4, WIDE_WINDOW));
  private final FakeMatchingNode leader = fixture.matchingNodes.get(0);
  private final TestClient heldClient = fixture.logOn("firm-1");
  private final TestClient otherClient = fixture.logOn("firm-2");

  @BeforeEach
  void sendOrdersOfBothFirms() {
    leader.heldFirm = 1;
    for (int number = 1; number <= ORDER_COUNT; number++) {
      heldClient.sendOrder(1, 0, number);
      otherClient.sendOrder(2, 0, ORDER_COUNT + number);
      fixture.runForMs(1);
    }
    fixture.runForMs(10);
    assertThat(otherClient.getReasons()).hasSize(ORDER_COUNT).containsOnly(Reason.NONE);
    assertThat(heldClient.results).isEmpty();
  }

  @Test
  void shouldSendOnlyTheHeldRequestsToANewLeaderInTheirOrder() {
    fixture.matchingNodes.get(1).startLeading(0);
    fixture.runForMs(100);

    assertThat(heldClient.getReasons()).hasSize(ORDER_COUNT).containsOnly(Reason.NONE);
    assertThat(otherClient.results).hasSize(ORDER_COUNT);
    assertThat(fixture.shards.get(0).appliedRequests.subList(ORDER_COUNT, 2 * ORDER_COUNT))
        .map(record -> record.getRequest().getClientOrderId().getNumber())
        .isSorted();
  }

  @Test
  void shouldTimeOutOnlyTheHeldRequestsOfASilentLeader() {
    leader.host.pauseProcess();
    fixture.runForMs(2_500);

    assertThat(heldClient.getReasons()).hasSize(ORDER_COUNT).containsOnly(Reason.TIMEOUT);
    assertThat(otherClient.results).hasSize(ORDER_COUNT);
  }
}
