package com.rivanne.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.gateway.limits.CredentialLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.ReportTopic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Subscriptions that resume together, as after the loss of a gateway. */
class SharedPageTest {
  private static final int FILLS = ReportTopic.FILLS.getMask();
  private static final int NETS = ReportTopic.NETS.getMask();

  private final GatewayFixture fixture =
      new GatewayFixture(
          1,
          1,
          new GatewayLimits(
              1_024, 32, 8, 8, 8, 8, 1 << 20, 64 << 20, 512, 4, CredentialLimits.SMALL));
  private final FakeShard shard = fixture.shards.get(0);

  @Test
  void shouldReadEachReportOnceForCursorsThatDiffer() {
    int reportCount = 1_000;
    IntStream.range(0, reportCount).forEach(index -> publishFill(1 + index % 10));
    List<TestClient> clients =
        IntStream.rangeClosed(1, 10).mapToObj(_ -> fixture.logOn("bureau")).toList();
    for (int firm = 1; firm <= 10; firm++) {
      clients.get(firm - 1).sendSubscribe(FirmSet.of(firm), FILLS, 0, 90L * firm, 0);
    }
    fixture.runForMs(1_000);

    for (int firm = 1; firm <= 10; firm++) {
      assertThat(clients.get(firm - 1).getReportSequences(0))
          .isEqualTo(shard.selectSequences(FirmSet.of(firm), FILLS, 90L * firm));
    }
    assertThat(shard.pagedReportCount)
        .isEqualTo(clients.stream().mapToInt(client -> client.reports.size()).sum());
  }

  @Test
  void shouldServeOverlappingFirmsFromTheirLowestCursor() {
    IntStream.range(0, 400).forEach(index -> publishFill(1 + index % 10));
    List<FirmSet> firms = List.of(FirmSet.of(2, 3, 7), FirmSet.ofRange(1, 10), FirmSet.of(3, 4));
    long[] cursors = {40, 150, 0};
    List<TestClient> clients = firms.stream().map(_ -> fixture.logOn("bureau")).toList();
    for (int index = 0; index < cursors.length; index++) {
      clients.get(index).sendSubscribe(firms.get(index), FILLS, 0, cursors[index], 0);
    }
    fixture.runForMs(1_000);

    for (int index = 0; index < cursors.length; index++) {
      assertThat(clients.get(index).getReportSequences(0))
          .isEqualTo(shard.selectSequences(firms.get(index), FILLS, cursors[index]));
    }
  }

  @Test
  void shouldAdvanceACursorBehindWhichAnotherCredentialFillsEveryPage() {
    IntStream.range(0, 20_000).forEach(_ -> publishFill(2));
    publishFill(1);
    TestClient replayer = fixture.logOn("firm-2");
    TestClient reader = fixture.logOn("firm-1");
    replayer.sendSubscribe(FirmSet.of(2), FILLS, 0, 0, 0);
    fixture.runUntil(() -> shard.pageCount > 0);
    reader.sendSubscribe(FirmSet.of(1), FILLS, 0, 20_000, 0);
    fixture.runUntil(() -> !reader.reports.isEmpty());

    assertThat(replayer.reports).hasSizeLessThan(10_000);
  }

  @Test
  void shouldInterruptAPageThatIsFarBehindForAShortGap() {
    int reportCount = 300_000;
    ClientOrderId id = ClientOrderId.of(1);
    IntStream.range(1, reportCount).forEach(_ -> shard.appendReport(3, ReportKind.FILL, id));
    publishFill(1);
    TestClient replayer = fixture.logOn("bureau");
    TestClient reader = fixture.logOn("bureau");
    FakeMatchingNode leader = fixture.matchingNodes.get(0);
    leader.unfinishedPageSequence = 10;
    replayer.sendSubscribe(FirmSet.of(2), FILLS, 0, 0, 0);
    fixture.runForMs(10);
    reader.sendSubscribe(FirmSet.of(1), FILLS, 0, reportCount - 100, 0);
    fixture.runForMs(200);

    assertThat(reader.getReportSequences(0)).containsExactly((long) reportCount);
  }

  @Test
  void shouldDeliverPastNetsWhileSessionsWithOldCursorsKeepArriving() {
    fixture.runEpochs(20);
    List<TestClient> clients = new ArrayList<>();
    IntStream.range(0, 150).forEach(_ -> clients.add(fixture.logOn("bureau")));
    fixture.simulator.getNetwork().setDelay(Duration.ofMillis(5), Duration.ofMillis(5));
    for (TestClient client : clients) {
      client.sendSubscribe(FirmSet.of(1), NETS, 0, 0, 0);
      fixture.runForMs(8);
    }

    assertThat(clients.subList(0, 50))
        .allMatch(client -> client.nets.equals(FakeLedgerNode.selectNets(FirmSet.of(1), 0, 20)));
  }

  private void publishFill(int firm) {
    fixture.publishReport(0, firm, ReportKind.FILL);
  }
}
