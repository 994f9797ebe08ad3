package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.IterationProfiler.WINDOW_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.LoopStatistics;
import org.junit.jupiter.api.Test;

class IterationProfilerTest {
  private final IterationProfiler profiler = new IterationProfiler(0);

  @Test
  void shouldNameTheLongestStepOfTheLongestIterationForTwoWindows() {
    Runnable lambda = () -> {};
    profiler.beginStep("text", 100);
    profiler.beginStep(lambda, 110);
    profiler.beginStep("text", 160);
    profiler.endIteration(170);
    profiler.endIteration(500);
    profiler.beginStep("text", 1000);
    profiler.endIteration(1060);

    profiler.endIteration(WINDOW_NS);
    assertThat(profiler.getStatistics())
        .isEqualTo(new LoopStatistics(130, 70, "IterationProfilerTest"));
    profiler.endIteration(2 * WINDOW_NS);
    assertThat(profiler.getStatistics()).isEqualTo(new LoopStatistics(130, 0, ""));
  }
}
