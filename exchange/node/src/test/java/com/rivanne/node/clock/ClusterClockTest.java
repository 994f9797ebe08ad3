package com.rivanne.node.clock;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.rivanne.node.clock.ClusterClock.GroupSamples;
import com.rivanne.node.clock.ClusterClock.Sample;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterClockTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost host = simulator.startNode(0, 1);
  private final EventLoop loop = host.getEventLoop(0);
  private final ClusterClock clock = new ClusterClock(loop, 5);
  private final long realTimeUs = loop.getWallTimeUs();

  @ParameterizedTest
  @CsvSource({
    "60, 0 0 0 0 0, 0, true",
    "-60, 0 0 0 0 0, 0, true",
    "0, 60 60 0 0 0, 0, true",
    "0, -60 -60 0 0 0, 0, true",
    "60, 60 0 0, 0, false",
    "0, 60, 0, false",
    "0, 60 60, 0, false",
    "-60, 0, -60, false"
  })
  void shouldFollowTheMedianAndConfirmOnlyTheTimeOfAMajority(
      int ownErrorS, String peerErrorsS, int expectedErrorS, boolean expectedConfirmation) {
    setPeerErrors(peerErrorsS);
    host.setWallClockError(Duration.ofSeconds(ownErrorS));

    long timeUs = clock.getTimeUs(loop);

    assertThat(timeUs)
        .isCloseTo(realTimeUs + TimeUnit.SECONDS.toMicros(expectedErrorS), within(1L));
    assertThat(clock.isConfirmed(timeUs, loop)).isEqualTo(expectedConfirmation);
  }

  /** Five of the ten nodes are down. This one is a replica of the ledger. */
  @ParameterizedTest
  @CsvSource({"0 0, 0 0, true", "0 0, 0 60, false", "0 60, 0 0, false", "0 0, 0, false"})
  void shouldConfirmTheTimeOfAMajorityOfEveryGroup(
      String ledgerErrorsS, String shardErrorsS, boolean expectedConfirmation) {
    clock.setSamples(createSamples(ledgerErrorsS + " " + shardErrorsS), 9);
    clock.setGroupSamples(
        List.of(
            new GroupSamples(createSamples(ledgerErrorsS), true, 5),
            new GroupSamples(createSamples(shardErrorsS), false, 3)));

    assertThat(clock.isConfirmed(realTimeUs, loop)).isFalse();
    assertThat(clock.isConfirmedByGroups(realTimeUs, loop)).isEqualTo(expectedConfirmation);
  }

  @Test
  void shouldNotAdvanceWithAJumpOfTheMonotonicClock() {
    setPeerErrors("0 0 0 0 0");

    host.advanceClock(Duration.ofSeconds(100));

    assertThat(clock.getTimeUs(loop)).isEqualTo(loop.getWallTimeUs());
    assertThat(clock.isConfirmed(loop.getWallTimeUs(), loop)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"0, 60", "0, -60", "60, 0", "-60, 0"})
  void shouldCountTheLastSamplesOfUnreachablePeers(int ownErrorS, int reachableErrorS) {
    Sample oldSample = new Sample(realTimeUs, loop.getTimeNs());
    simulator.runFor(Duration.ofSeconds(10));
    long nowUs = loop.getWallTimeUs();
    Sample recentSample =
        new Sample(nowUs + TimeUnit.SECONDS.toMicros(reachableErrorS), loop.getTimeNs());

    clock.setSamples(List.of(oldSample, oldSample, oldSample, recentSample, recentSample), 5);
    host.setWallClockError(Duration.ofSeconds(ownErrorS));

    assertThat(clock.getTimeUs(loop)).isCloseTo(nowUs, within(100_000L));
  }

  private void setPeerErrors(String errorsS) {
    clock.setSamples(createSamples(errorsS), 5);
  }

  private List<Sample> createSamples(String errorsS) {
    return Arrays.stream(errorsS.split(" "))
        .map(error -> TimeUnit.SECONDS.toMicros(Long.parseLong(error)))
        .map(errorUs -> new Sample(realTimeUs + errorUs, loop.getTimeNs()))
        .toList();
  }
}
