package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.FlushScheduler.BURST_WRITE_COUNT;
import static com.rivanne.transport.netty.FlushScheduler.MAX_ROUND_NS;
import static com.rivanne.transport.netty.FlushScheduler.WRITE_INTERVAL_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushSchedulerTest {
  private final FlushScheduler<String> scheduler = new FlushScheduler<>();

  @Test
  void shouldWriteAllNodesAndAFewClientsAtOnce() {
    addConnections(PeerKind.NODE, 100);
    addConnections(PeerKind.CLIENT, BURST_WRITE_COUNT);

    assertThat(runIteration(0)).hasSize(100 + BURST_WRITE_COUNT);
    assertThat(scheduler.isEmpty()).isTrue();
  }

  @Test
  void shouldPaceBothKindsInTurnWhileClientsWait() {
    addConnections(PeerKind.CLIENT, BURST_WRITE_COUNT);
    runIteration(0);
    addConnections(PeerKind.CLIENT, 10);
    addConnections(PeerKind.NODE, 10);

    assertThat(runIteration(WRITE_INTERVAL_NS / 2)).isEmpty();
    assertThat(runIteration(2 * WRITE_INTERVAL_NS)).containsExactly("NODE0", "CLIENT0", "CLIENT1");
    assertThat(runIteration(2 * WRITE_INTERVAL_NS)).containsExactly("NODE1", "CLIENT2", "CLIENT3");
  }

  @Test
  void shouldNotLimitALoopWithThousandsOfConnections() {
    addConnections(PeerKind.CLIENT, 5000);
    addConnections(PeerKind.NODE, 200);

    assertThat(runIteration(MAX_ROUND_NS)).hasSize(5200);
  }

  @Test
  void shouldWriteClientsAtALongerInterval() {
    scheduler.setWriteIntervalNs(500_000);
    addConnections(PeerKind.CLIENT, 220);

    assertThat(runForMs(100)).hasSizeBetween(BURST_WRITE_COUNT + 199, BURST_WRITE_COUNT + 200);
  }

  @Test
  void shouldKeepTheIntervalWithAThousandConnectionsToOtherHosts() {
    scheduler.setWriteIntervalNs(125_000);
    scheduler.setRoundTripNs(2_000_000);
    addConnections(PeerKind.CLIENT, 1000);

    assertThat(runForMs(50)).hasSizeBetween(BURST_WRITE_COUNT + 399, BURST_WRITE_COUNT + 400);
  }

  @Test
  void shouldFollowTheMedianWriteDurationAndIgnorePauses() {
    for (int index = 0; index < 10_000; index++) {
      scheduler.recordWrite(index % 10 == 0 ? 50_000_000 : 20_000, 4096, /* polling= */ true);
    }
    addConnections(PeerKind.CLIENT, 80);
    runIteration(0);

    assertThat(runForMs(5)).hasSize(55);
  }

  @ParameterizedTest
  @CsvSource({"0, true, 92", "256, true, 69", "512, true, 55", "0, false, 55"})
  void shouldShortenTheIntervalOnlyForSmallWritesOfAPollingLoop(
      int byteCount, boolean polling, int expectedWriteCount) {
    for (int index = 0; index < 10_000; index++) {
      scheduler.recordWrite(20_000, byteCount, polling);
    }
    addConnections(PeerKind.CLIENT, BURST_WRITE_COUNT);
    runIteration(0);
    addConnections(PeerKind.CLIENT, 80);
    int writeCount = 0;
    for (int index = 0; index < 50; index++) {
      int count = runIteration(100_000).size();
      addConnections(PeerKind.CLIENT, count);
      writeCount += count;
    }

    assertThat(writeCount).isEqualTo(expectedWriteCount);
  }

  @Test
  void shouldWriteEveryNodeWithinItsRoundAtAnyInterval() {
    scheduler.setWriteIntervalNs(10_000_000);
    addConnections(PeerKind.CLIENT, 5000);
    addConnections(PeerKind.NODE, 200);

    assertThat(runIteration(FlushScheduler.MAX_NODE_ROUND_NS))
        .filteredOn(name -> name.startsWith("NODE"))
        .hasSize(200);
  }

  private List<String> runForMs(int durationMs) {
    return Stream.generate(() -> runIteration(1_000_000))
        .limit(durationMs)
        .flatMap(List::stream)
        .toList();
  }

  private void addConnections(PeerKind peerKind, int count) {
    for (int index = 0; index < count; index++) {
      scheduler.addConnection(peerKind.name() + index, peerKind);
    }
  }

  private List<String> runIteration(long elapsedNs) {
    scheduler.addTokens(elapsedNs);
    return Stream.generate(scheduler::pollConnection).takeWhile(Objects::nonNull).toList();
  }
}
