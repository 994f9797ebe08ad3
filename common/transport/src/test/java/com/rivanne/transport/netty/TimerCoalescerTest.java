package com.rivanne.transport.netty;

import static com.rivanne.transport.netty.TimerCoalescer.PERIOD_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.EventLoop.Timer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimerCoalescerTest {
  private final TimerCoalescer coalescer = new TimerCoalescer();
  private final List<Integer> runPeriods = new ArrayList<>();
  private int period;

  @Test
  void shouldRepeatATaskNoEarlierThanItsDelayUntilItIsCancelled() {
    Timer timer = coalescer.addTask(3 * PERIOD_NS, () -> runPeriods.add(period));

    runPeriods(10);
    timer.cancel();
    runPeriods(10);

    assertThat(runPeriods).containsExactly(4, 7, 10);
  }

  @Test
  void shouldRunATaskThatAnotherHasAddedAfterItsDelay() {
    Timer[] timers = new Timer[1];
    timers[0] =
        coalescer.addTask(
            PERIOD_NS,
            () -> {
              timers[0].cancel();
              coalescer.addTask(2 * PERIOD_NS, () -> runPeriods.add(period));
            });

    runPeriods(6);

    assertThat(runPeriods).containsExactly(4, 6);
  }

  private void runPeriods(int periodCount) {
    for (int count = 0; count < periodCount; count++) {
      period++;
      coalescer.runDueTasks();
    }
  }
}
