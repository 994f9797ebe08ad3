package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.MarketMessage;
import java.util.BitSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketResumptionTest extends MatchingRoleFixture {
  /** A deposed leader can have the subscriber's report sequence, and lack a later halt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldStartSnapshotOnlyOnConfirmedLeader(boolean confirmed) {
    var query = new MarketMessage.PageQuery(0, 1, BitSet.valueOf(new long[] {1}), 0, null);
    runOnHost(gatewayHost, () -> query.send(gateway.connection));

    runOnHost(matchingHost, () -> replica.pendingReads.forEach(read -> read.onRead(confirmed)));

    assertThat(gateway.marketMessages)
        .singleElement()
        .isInstanceOfSatisfying(
            MarketMessage.Page.class,
            page -> assertThat(page.nextPosition() != null).isEqualTo(confirmed));
  }
}
