package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.replication.delay.SlowNodeDetector;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowNodeDetectorTest {
  @ParameterizedTest
  @CsvSource({
    // Loops, peers, the node's delay, the peers' delay, and the time until it is slow.
    "5, 2, 90, 4, 100",
    "5, 2, 30, 4, 300",
    "1, 4, 90, 4, 300",
    "5, 1, 90, 4, 300",
    "5, 2, 90, 80, -1"
  })
  void shouldConfirmASevereDelayEarlyOnlyWithSeveralLoopsAndPeers(
      int loopCount, int peerCount, long delayMs, long peerDelayMs, long expectedMs) {
    var detector = new SlowNodeDetector(loopCount);
    long[] peerDelaysNs =
        LongStream.generate(() -> toNanos(peerDelayMs)).limit(peerCount).toArray();

    long slowTimeMs = -1;
    for (long timeMs = 0; timeMs <= 1000 && slowTimeMs < 0; timeMs += 50) {
      detector.compareDelays(toNanos(timeMs), toNanos(delayMs), peerDelaysNs);
      slowTimeMs = detector.isSlow() ? timeMs : -1;
    }

    assertThat(slowTimeMs).isEqualTo(expectedMs);
  }

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 53"})
  void shouldCountSyncsOnlyIfThePeersCouldCommitWithoutThem(int peerCount, long expectedMs) {
    var detector = new SlowNodeDetector(1);

    assertThat(detector.recordLoopDelays(0, toNanos(3), toNanos(50), peerCount))
        .isEqualTo(toNanos(expectedMs));
  }

  private static long toNanos(long durationMs) {
    return TimeUnit.MILLISECONDS.toNanos(durationMs);
  }
}
