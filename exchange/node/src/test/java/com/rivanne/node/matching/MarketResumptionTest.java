package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.BookPosition;
import com.rivanne.cluster.shard.MarketMessage;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Side;
import java.util.BitSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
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

  @Test
  void shouldSendNoBookBetweenTheFillsOfAnOrder() {
    sendBatch(gateway, 1, 1, 1, LongStream.rangeClosed(1, 10).toArray());
    commitEntries();
    var sweep = new RequestRecord().setStreamPosition(2, 1, false);
    sweep.getRequest().setFirm(2).setSide(Side.SELL).setPrice(100).setQuantity(9);
    sweep.getRequest().getClientOrderId().setNumber(1);
    var records = new ByteWriter();
    sweep.writeTo(records);
    runOnHost(
        gatewayHost,
        () -> RequestBatch.send(gateway.connection, 0, getTenure(1), 2, 0, 1, records));
    runOnHost(matchingHost, () -> replica.applyEntries(machine));
    var query =
        new MarketMessage.PageQuery(0, 1, BitSet.valueOf(new long[] {1}), 0, BookPosition.START);

    runOnHost(gatewayHost, () -> query.send(gateway.connection));

    assertThat(gateway.marketMessages).isEmpty();
    commitEntries();
    assertThat(gateway.marketMessages).singleElement().isInstanceOf(MarketMessage.Page.class);
    assertThat(gateway.replies.getLast()).isEqualTo(createAcceptance(1, 2));
  }
}
