package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.codec.ByteWriter;
import com.rivanne.node.matching.RecordingGateway.Position;
import com.rivanne.node.matching.RecordingGateway.Reply;
import com.rivanne.protocol.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request that waits for a search holds only its own stream. Each firm here has one stream. */
class SearchIsolationTest extends MatchingRoleFixture {
  private static final int OLD_ORDER_COUNT = 200;
  private static final int RETRYING_FIRM = 1;

  @BeforeEach
  void submitOldOrders() {
    sendBatch(gateway, 1, 1, RETRYING_FIRM, LongStream.rangeClosed(1, OLD_ORDER_COUNT).toArray());
    commitEntries();
    gateway.answeredPositions.clear();
    replica.pauseWorkers();
  }

  @Test
  void shouldAnswerAnotherFirmOfTheLinkWhileARetryNeedsASearch() {
    sendBatch(gateway, 1, 2, 1, 20);
    sendBatch(gateway, 1, 3, 2, 1);
    commitEntries();

    assertThat(gateway.replies).contains(createAcceptance(1, 3));
  }

  @Test
  void shouldHoldOnlyTheLaterRequestsOfTheStreamWhoseRetryNeedsASearch() {
    RecordingGateway other = openLink(gatewayHost);
    sendBatch(gateway, 1, 2, 1, 201, 20, 202);
    sendBatch(gateway, 1, 3, 1, 203);
    sendBatch(other, 1, 1, 2, 1);
    commitEntries();
    assertThat(other.replies).containsExactly(createAcceptance(1, 1));
    assertThat(gateway.answeredPositions).containsExactly(new Position(2, 0));
    assertThat(gateway.lastReadBatchNumber).isEqualTo(3);

    runOnHost(matchingHost, replica::resumeWorkers);
    commitEntries();

    assertThat(gateway.answeredPositions)
        .containsExactly(
            new Position(2, 0), new Position(2, 1), new Position(2, 2), new Position(3, 0));
    assertThat(gateway.replies).flatMap(Reply::reasons).containsOnly(Reason.NONE);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void shouldAnswerEachStreamInOrderAndDelayOnlyTheRetryingOne(long seed) {
    var random = new SplittableRandom(seed);
    Map<Integer, List<Position>> positionsByFirm = new HashMap<>();
    long lastId = OLD_ORDER_COUNT;

    for (long batchNumber = 2; batchNumber < 14; batchNumber++) {
      ByteWriter records = new ByteWriter();
      int requestCount = 1 + random.nextInt(random.nextBoolean() ? 4 : 128);
      for (int index = 0; index < requestCount; index++) {
        int firm = 1 + random.nextInt(2);
        boolean isRetry = firm == RETRYING_FIRM && random.nextInt(8) == 0;
        records.writeBytes(
            encodeOrders(firm, isRetry ? random.nextLong(1, OLD_ORDER_COUNT) : ++lastId));
        positionsByFirm
            .computeIfAbsent(firm, _ -> new ArrayList<>())
            .add(new Position(batchNumber, index));
      }
      sendRecords(batchNumber, requestCount, records);
      commitEntries();
      positionsByFirm.forEach(
          (firm, positions) -> {
            if (firm != RETRYING_FIRM) {
              assertAnsweredInOrder(positions);
            }
          });
      if (random.nextInt(4) == 0) {
        runOnHost(matchingHost, replica::resumeWorkers);
        replica.pauseWorkers();
      }
    }
    runOnHost(matchingHost, replica::resumeWorkers);
    commitEntries();

    positionsByFirm.values().forEach(this::assertAnsweredInOrder);
    // An order that was applied after a later one of its stream would be refused.
    assertThat(gateway.replies).flatMap(Reply::reasons).containsOnly(Reason.NONE);
  }

  private void sendRecords(long batchNumber, int requestCount, ByteWriter records) {
    runOnHost(
        gatewayHost,
        () ->
            RequestBatch.send(
                gateway.connection, 0, getTenure(1), batchNumber, 0, requestCount, records));
  }

  private void assertAnsweredInOrder(List<Position> positions) {
    Set<Position> expected = Set.copyOf(positions);
    assertThat(gateway.answeredPositions.stream().filter(expected::contains).toList())
        .isEqualTo(positions);
  }
}
