package com.rivanne.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.PacedQueue;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PacedQueueTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost host = simulator.startClient(1);
  private final List<Integer> released = new ArrayList<>();
  private final PacedQueue<Integer> queue =
      new PacedQueue<>(host.getEventLoop(0), new ArrayDeque<>(), 4, 50, released::add);

  @Test
  void shouldSpreadALargeBurstOverTheMaximumStepCount() {
    IntStream.range(0, 1_000).forEach(queue::addElement);

    runForMs(10.5);
    assertThat(released).hasSize(200);
    runForMs(40);
    assertThat(released).hasSize(1_000).isSorted();
  }

  @Test
  void shouldReturnToTheMinimumRateOnceEmpty() {
    IntStream.range(0, 1_000).forEach(queue::addElement);
    runForMs(60);
    released.clear();

    IntStream.range(0, 20).forEach(queue::addElement);
    runForMs(2.5);

    assertThat(released).hasSize(8);
  }

  private void runForMs(double durationMs) {
    simulator.runFor(Duration.ofNanos((long) (durationMs * 1e6)));
  }
}
