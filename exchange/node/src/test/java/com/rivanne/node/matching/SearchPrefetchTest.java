package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.ShardEntries;
import com.rivanne.node.matching.RecordingGateway.Position;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The searches of a stream's queued requests must overlap. A round trip to a worker takes tens of
 * milliseconds on a saturated node, so one for each request stalls the stream.
 */
class SearchPrefetchTest extends MatchingRoleFixture {
  private static final int ORDER_COUNT = 256;
  private static final int LATE_REQUEST_COUNT = 12;
  private static final int MAX_ROUND_TRIP_COUNT = 4;

  private long batchNumber;

  @BeforeEach
  void submitFirstDayOrders() {
    applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
    sendBatch(gateway, 1, ++batchNumber, 1, LongStream.rangeClosed(1, ORDER_COUNT).toArray());
    commitEntries();
  }

  @Test
  void shouldOverlapSearchesAfterADayCloseDiscardsThem() {
    replica.pauseWorkers();
    sendBatch(gateway, 1, ++batchNumber, 1, getOldIds());
    closeFirstDay();

    assertThat(countWorkerRoundTrips()).isBetween(1, MAX_ROUND_TRIP_COUNT);
    assertThat(gateway.listReasons(batchNumber))
        .hasSize(LATE_REQUEST_COUNT)
        .containsOnly(Reason.NONE);
  }

  @Test
  void shouldOverlapSearchesAfterAnotherLinkCloses() {
    RecordingGateway other = openLink(gatewayHost);
    replica.pauseWorkers();
    sendBatch(gateway, 1, ++batchNumber, 1, getOldIds());
    sendBatch(other, 1, 1, 1, 5);
    runOnHost(gatewayHost, other.connection::close);

    assertThat(countWorkerRoundTrips()).isBetween(1, MAX_ROUND_TRIP_COUNT);
    assertThat(gateway.listReasons(batchNumber))
        .hasSize(LATE_REQUEST_COUNT)
        .containsOnly(Reason.NONE);
  }

  @Test
  void shouldOverlapSearchesForOriginalsOfAnEarlierDay() {
    closeFirstDay();
    sendSecondDayBatch(
        LongStream.rangeClosed(ORDER_COUNT + 1, 2 * ORDER_COUNT).toArray(),
        record -> record.getRequest().setPrice(100).setQuantity(1));
    commitEntries();

    replica.pauseWorkers();
    sendSecondDayBatch(
        LongStream.of(getOldIds()).map(id -> 1000 + id).toArray(),
        record -> {
          record.getRequest().setAction(Action.CANCEL).setPrice(Prices.NONE);
          record.getRequest().getOriginalClientOrderId().setNumber(record.getSequence() - 1000);
        });

    assertThat(countWorkerRoundTrips()).isBetween(1, MAX_ROUND_TRIP_COUNT);
    assertThat(gateway.listReasons(batchNumber))
        .hasSize(LATE_REQUEST_COUNT)
        .containsOnly(Reason.ORDER_NOT_LIVE);
  }

  /** Returns IDs of the first day that are in different history blocks. */
  private static long[] getOldIds() {
    return LongStream.range(0, LATE_REQUEST_COUNT).map(index -> 1 + 16 * index).toArray();
  }

  private void sendSecondDayBatch(long[] ids, Consumer<RequestRecord> termsSetter) {
    ByteWriter records = new ByteWriter();
    for (long id : ids) {
      RequestRecord record = new RequestRecord().setStreamPosition(1, id, false);
      record.getRequest().setFirm(1).setTradingDay(2).getClientOrderId().setNumber(id);
      termsSetter.accept(record);
      record.writeTo(records);
    }
    long number = ++batchNumber;
    runOnHost(
        gatewayHost,
        () ->
            RequestBatch.send(gateway.connection, 0, getTenure(1), number, 0, ids.length, records));
  }

  private void closeFirstDay() {
    applyEntry(ShardEntries.encodeSealEpoch(1, 0, new DaySchedule(1, 1, 0)));
  }

  private void applyEntry(byte[] payload) {
    commitEntries();
    replica.unappliedEntries.add(new ScriptedReplica.Entry(1, payload));
    commitEntries();
  }

  /** Runs the queued worker tasks repeatedly until the last batch is answered. */
  private int countWorkerRoundTrips() {
    int roundTripCount = 0;
    while (!gateway.answeredPositions.contains(new Position(batchNumber, LATE_REQUEST_COUNT - 1))) {
      assertThat(++roundTripCount).isLessThan(10 * LATE_REQUEST_COUNT);
      runOnHost(
          matchingHost,
          () -> {
            replica.resumeWorkers();
            replica.pauseWorkers();
          });
      commitEntries();
    }
    return roundTripCount;
  }
}
