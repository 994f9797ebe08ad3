package com.rivanne.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.IntervalBatcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class IntervalBatcherTest {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final Simulator simulator = new Simulator(1);
  private final EventLoop loop = simulator.startClient(1).getEventLoop(0);
  private final IntervalBatcher batcher = new IntervalBatcher(loop);
  private final List<String> completedNames = new ArrayList<>();

  @Test
  void shouldRunTheFirstTaskAtOnceAndLaterOnesTogetherAfterTheInterval() {
    simulator.runFor(INTERVAL);

    addTaskAndRun("first");
    assertThat(completedNames).containsExactly("first");
    addTaskAndRun("second");
    addTaskAndRun("third");
    assertThat(completedNames).containsExactly("first");

    simulator.runFor(Duration.ofMillis(20));
    assertThat(completedNames).containsExactly("first", "second", "third");
  }

  private void addTaskAndRun(String name) {
    loop.execute(() -> batcher.addTask(() -> completedNames.add(name), INTERVAL.toNanos()));
    simulator.runFor(Duration.ofMillis(30));
  }
}
