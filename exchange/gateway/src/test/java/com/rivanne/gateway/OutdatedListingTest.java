package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Reason;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class OutdatedListingTest {
  @Test
  @ExpectedToFail("the gateway rejects an unlisted instrument ID without asking a shard")
  void shouldNotRejectAnUnlistedInstrumentIdWhileNoShardConfirmsTheListing() {
    GatewayFixture fixture = new GatewayFixture();
    TestClient client = fixture.logOn("firm-1");
    fixture.matchingNodes.forEach(node -> node.host.pauseProcess());

    client.sendOrder(1, GatewayFixture.SHARD_COUNT, 1);
    fixture.runUntil(() -> !client.results.isEmpty() || client.closed);

    assertThat(client.getReasons()).doesNotContain(Reason.UNKNOWN_INSTRUMENT);
  }
}
