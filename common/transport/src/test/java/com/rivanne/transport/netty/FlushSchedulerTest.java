package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.FlushScheduler.BURST_WRITE_COUNT;
import static com.rivanne.transport.netty.FlushScheduler.MAX_ROUND_NS;
import static com.rivanne.transport.netty.FlushScheduler.WRITE_INTERVAL_NS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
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
    scheduler.setLoadedRoundTripNs(Integer.MAX_VALUE);
    addConnections(PeerKind.CLIENT, 220);

    assertThat(runForMs(100)).hasSizeBetween(BURST_WRITE_COUNT + 199, BURST_WRITE_COUNT + 200);
  }

  /** The interval allows 8 writes a millisecond, and the longest round is 128 ms. */
  @ParameterizedTest
  @CsvSource({"2, 70.5", "5, 33", "16, 15.8", "64, 9.8", "2000, 8"})
  void shouldLowerTheRateToTheIntervalAsTheRoundTripRises(
      int loadedRoundTripMs, double expectedRate) {
    throttleScheduler(loadedRoundTripMs);
    addConnections(PeerKind.CLIENT, 1000 + BURST_WRITE_COUNT);
    runIteration(0);
    int writeCount = 0;
    for (int index = 0; index < 100; index++) {
      int count = runIteration(1_000_000).size();
      addConnections(PeerKind.CLIENT, count);
      writeCount += count;
    }

    assertThat(writeCount / 100.0).isCloseTo(expectedRate, within(0.1));
  }

  @Test
  void shouldServeTheMedianRequestOfSkewedConnectionsEarlyAndEveryRequestWithinTwoRounds() {
    int roundMs = 5 * FlushScheduler.LOADED_ROUND_TRIPS_PER_ROUND;
    throttleScheduler(5);
    Map<String, List<Integer>> arrivalsMsByConnection = new HashMap<>();
    List<Integer> waitsMs = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int nowMs = 0; nowMs < 2000; nowMs++) {
      for (int count = 0; count < 100; count++) {
        // Zipf 1.0 over 2,000 connections.
        int rank = (int) Math.pow(2000, random.nextDouble());
        var arrivalsMs = arrivalsMsByConnection.computeIfAbsent("" + rank, _ -> new ArrayList<>());
        if (arrivalsMs.isEmpty()) {
          double requestsPerNs = 1e-4 / Math.log(2000) / rank;
          scheduler.addConnection("" + rank, PeerKind.CLIENT, 64 * requestsPerNs);
        }
        arrivalsMs.add(nowMs);
      }
      for (String connection : runIteration(1_000_000)) {
        for (int arrivalMs : arrivalsMsByConnection.remove(connection)) {
          waitsMs.add(nowMs - arrivalMs);
        }
      }
    }

    Collections.sort(waitsMs);
    assertThat(waitsMs.get(waitsMs.size() / 2)).isLessThan(roundMs / 5);
    assertThat(waitsMs.getLast()).isLessThan(2 * roundMs);
  }

  @Test
  void shouldSleepAtMostAQuarterOfARoundTripAndOnlyWhileWritesWait() {
    throttleScheduler(5);
    assertThat(scheduler.getMinIterationNs()).isZero();

    addConnections(PeerKind.CLIENT, 1000);
    assertThat(scheduler.getMinIterationNs()).isEqualTo(500_000);
  }

  @Test
  void shouldKeepTheOrderOfArrivalOnOneHost() {
    scheduler.addConnection("quiet", PeerKind.CLIENT, 0);
    scheduler.addConnection("busy", PeerKind.CLIENT, 1);

    assertThat(runIteration(0)).containsExactly("quiet", "busy");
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

  private void throttleScheduler(int loadedRoundTripMs) {
    scheduler.setWriteIntervalNs(125_000);
    scheduler.setRoundTripNs(2_000_000);
    scheduler.setLoadedRoundTripNs(loadedRoundTripMs * 1_000_000L);
  }

  private List<String> runForMs(int durationMs) {
    return Stream.generate(() -> runIteration(1_000_000))
        .limit(durationMs)
        .flatMap(List::stream)
        .toList();
  }

  private void addConnections(PeerKind peerKind, int count) {
    for (int index = 0; index < count; index++) {
      scheduler.addConnection(peerKind.name() + index, peerKind, /* bytesPerNs= */ 0);
    }
  }

  private List<String> runIteration(long elapsedNs) {
    scheduler.addTokens(elapsedNs);
    return Stream.generate(scheduler::pollConnection).takeWhile(Objects::nonNull).toList();
  }
}
