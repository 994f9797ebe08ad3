package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the path on which results and reports reach a client through {@code AnswerBuffers}. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3, 4, 5, 6})
class PackedForwardingTest {
  private static final int FIRM_COUNT = 4;

  private final GatewayFixture fixture;
  private final RandomGenerator random;

  PackedForwardingTest(long seed) {
    fixture = new GatewayFixture(seed, 1, GatewayLimits.SMALL);
    random = fixture.simulator.createRandom();
  }

  @Test
  void shouldDeliverEverythingOnceThroughCongestionAndLeaderChanges() {
    int orderCount = 200;
    List<TestClient> clients = new ArrayList<>();
    // The last client shares firm 1 with the first.
    for (int index = 0; index <= FIRM_COUNT; index++) {
      clients.add(subscribeClient(index % FIRM_COUNT + 1));
    }

    for (int number = 1; number <= orderCount; number++) {
      for (int index = 0; index < clients.size(); index++) {
        clients.get(index).sendOrder(index % FIRM_COUNT + 1, 0, number);
      }
      publishReports(random.nextInt(2), random.nextInt(1 << random.nextInt(11)));
      TestClient reader = clients.get(random.nextInt(clients.size()));
      reader.connection.setReadingEnabled(random.nextInt(8) > 0);
      if (number % 50 == 0) {
        fixture.matchingNodes.get(random.nextInt(2)).startLeading(1);
      }
      fixture.runForMs(5);
    }
    clients.forEach(client -> client.connection.setReadingEnabled(true));
    fixture.runEpochs(60);

    for (int index = 0; index < clients.size(); index++) {
      TestClient client = clients.get(index);
      assertThat(client.results.stream().map(TestClient.Result::sequence).sorted().toList())
          .isEqualTo(LongStream.rangeClosed(1, orderCount).boxed().toList());
      for (FakeShard shard : fixture.shards) {
        FirmSet firms = FirmSet.of(index % FIRM_COUNT + 1);
        assertThat(client.getReportSequences(shard.number))
            .isEqualTo(shard.selectSequences(firms, ReportTopic.ALL_MASK, 0));
      }
    }
  }

  @Test
  void shouldNotSendAnswersOfClosedSessionToLaterSessions() {
    TestClient closedClient = subscribeClient(1);
    fixture.matchingNodes.get(0).droppingResults = true;
    closedClient.sendOrders(1, 0, 101, 110);
    fixture.runForMs(10);
    closedClient.connection.close();
    fixture.runForMs(500);
    List<TestClient> clients = IntStream.of(2, 3, 4).mapToObj(this::subscribeClient).toList();

    fixture.matchingNodes.get(1).startLeading(0);
    for (int index = 0; index < clients.size(); index++) {
      clients.get(index).sendOrder(index + 2, 0, 1);
    }
    publishReports(0, 100);
    fixture.runForMs(500);

    for (int index = 0; index < clients.size(); index++) {
      int firm = index + 2;
      assertThat(clients.get(index).results).map(TestClient.Result::sequence).containsExactly(1L);
      assertThat(clients.get(index).reports).allMatch(report -> report.getFirm() == firm);
    }
  }

  @Test
  void shouldKeepOrderOfPackedAndUnpackedResults() {
    TestClient client = subscribeClient(1);
    List<Long> sequences = List.of(1L, 2L, 1L << 50, 3L);

    sequences.forEach(sequence -> client.sendOrder(1, 0, sequence));
    fixture.runForMs(20);

    assertThat(client.results).map(TestClient.Result::sequence).isEqualTo(sequences);
    assertThat(client.getReasons()).containsOnly(Reason.NONE);
  }

  @Test
  void shouldPassEpochOfForwardedFillToShards() {
    TestClient client = subscribeClient(1);
    client.sendOrder(1, 1, 1);
    fixture.runForMs(20);
    FakeShard shard = fixture.shards.get(0);

    shard.appendReport(1, ReportKind.CANCELLED, ClientOrderId.of(1));
    long fillEpoch = ++shard.openEpoch;
    shard.appendReport(1, ReportKind.FILL, ClientOrderId.of(2));
    shard.openEpoch++;
    fixture.publishReport(0, 1, ReportKind.CANCELLED);
    fixture.runForMs(20);
    client.sendOrder(1, 1, 2);
    fixture.runForMs(20);

    assertThat(fixture.shards.get(1).lastBatchFillEpoch).isEqualTo(fillEpoch);
  }

  private TestClient subscribeClient(int firm) {
    TestClient client = fixture.logOn("firm-" + firm);
    client.usesPackedMessages = true;
    client.sendSubscribe(FirmSet.of(firm), ReportTopic.ALL_MASK, 0, 0, 0);
    fixture.runForMs(20);
    return client;
  }

  /** Publishes one feed frame with {@code reportCount} random reports and a fill. */
  private void publishReports(int shard, int reportCount) {
    for (int count = 0; count < reportCount; count++) {
      fixture
          .shards
          .get(shard)
          .appendReport(
              random.nextInt(FIRM_COUNT) + 1,
              random.nextBoolean() ? ReportKind.FILL : ReportKind.CANCELLED,
              ClientOrderId.of("x".repeat(random.nextInt(ClientOrderId.MAX_LENGTH) + 1)));
    }
    fixture.publishReport(shard, 1, ReportKind.FILL);
  }
}
