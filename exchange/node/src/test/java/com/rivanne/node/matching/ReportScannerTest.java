package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.PageRequest;
import com.rivanne.cluster.shard.ReportSelection;
import com.rivanne.node.matching.RecordingGateway.Reports;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReportScannerTest extends MatchingRoleFixture {
  private static final ReportSelection FIRM_2 = new ReportSelection(FirmSet.of(2), FirmSet.of(2));
  private static final int BATCH_SIZE = 100;
  private static final int ORDER_COUNT = 3_000;

  /** The firms' batches alternate, and each order's ID is its report sequence. */
  @BeforeEach
  void fillHistory() {
    for (int batch = 0; batch < ORDER_COUNT / BATCH_SIZE; batch++) {
      long firstId = (long) batch * BATCH_SIZE + 1;
      long[] ids = LongStream.range(firstId, firstId + BATCH_SIZE).toArray();
      sendBatch(gateway, 1, batch + 1, 1 + batch % 2, ids);
    }
    commitEntries();
  }

  @Test
  void shouldSendEachFirmsReportsFromItsOwnSequenceInAdjacentFrames() {
    var parts = List.of(new PageRequest.Part(2_840, FIRM_1), new PageRequest.Part(2_950, FIRM_2));
    sendRequest(gateway, new PageRequest(0, 1, Integer.MAX_VALUE, parts));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(gateway.pages)
        .flatMap(Reports::clientOrderIds)
        .isEqualTo(
            Stream.concat(listIds(2_841, 2_900).stream(), listIds(2_951, 3_000).stream()).toList());
    assertThat(gateway.pages).hasSizeGreaterThan(1);
    for (int index = 1; index < gateway.pages.size(); index++) {
      assertThat(gateway.pages.get(index).afterSequence())
          .isEqualTo(gateway.pages.get(index - 1).throughSequence());
    }
  }

  @Test
  void shouldEndAPageAtItsSize() {
    sendRequest(gateway, new PageRequest(0, 1, 0, 2_000, FIRM_1));
    simulator.runFor(Duration.ofSeconds(1));

    // A report takes 26 to 40 bytes.
    assertThat(gateway.pages).flatMap(Reports::clientOrderIds).hasSizeBetween(50, 78);
  }

  @Test
  void shouldFinishAPassWhilePagesKeepArrivingBehindIt() {
    List<RecordingGateway> links = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      links.add(openLink(gatewayHost));
    }
    var request = new PageRequest(0, 1, 0, Integer.MAX_VALUE, ReportSelection.EMPTY);
    for (RecordingGateway link : links) {
      sendRequest(link, request);
      simulator.runFor(Duration.ofMillis(2));
    }

    assertThat(links.getFirst().pages).map(Reports::throughSequence).contains((long) ORDER_COUNT);
    simulator.runFor(Duration.ofSeconds(2));
    assertThat(links).allMatch(link -> link.pages.getLast().throughSequence() == ORDER_COUNT);
  }

  @Test
  void shouldNotLetAShortGapWaitForAPassThatIsFarBehind() {
    RecordingGateway replayer = openLink(gatewayHost);
    sendRequest(replayer, new PageRequest(0, 1, 0, Integer.MAX_VALUE, ReportSelection.EMPTY));
    simulator.runFor(Duration.ofMillis(3));
    sendRequest(gateway, new PageRequest(0, 1, 2_800, Integer.MAX_VALUE, ReportSelection.EMPTY));

    simulator.runUntil(() -> !gateway.pages.isEmpty(), Duration.ofSeconds(1));
    simulator.runFor(Duration.ofMillis(2));

    assertThat(gateway.pages.getLast().throughSequence()).isEqualTo(ORDER_COUNT);
    assertThat(replayer.pages).isEmpty();
  }

  @Test
  void shouldDropAPageThatItsLinkHasReplaced() {
    sendRequest(gateway, new PageRequest(0, 1, 0, Integer.MAX_VALUE, FIRM_1));
    sendRequest(gateway, new PageRequest(0, 2, 2_900, Integer.MAX_VALUE, FIRM_2));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(gateway.pages)
        .flatMap(Reports::clientOrderIds)
        .contains(3_000L)
        .doesNotContain(100L);
  }

  private void sendRequest(RecordingGateway link, PageRequest request) {
    gatewayHost.getEventLoop(0).execute(() -> request.send(link.connection));
  }
}
