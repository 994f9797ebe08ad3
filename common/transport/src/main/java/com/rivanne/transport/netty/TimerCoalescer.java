package com.rivanne.transport.netty;

import com.rivanne.transport.EventLoop.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs repeating tasks from one timer, so that they share its wake-ups. A task's first run can be
 * up to one period late. Owned by its event loop.
 */
final class TimerCoalescer {
  static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final List<RepeatingTask> tasks = new ArrayList<>();

  private static final class RepeatingTask {
    private final long periodCount;
    private final Runnable action;
    private long remainingPeriodCount;
    private boolean cancelled;

    RepeatingTask(long periodCount, Runnable action) {
      this.periodCount = periodCount;
      this.action = action;
      // The current period has partly passed.
      remainingPeriodCount = periodCount + 1;
    }
  }

  static boolean canCoalesce(long delayNs) {
    return delayNs >= PERIOD_NS && delayNs % PERIOD_NS == 0;
  }

  /** {@code delayNs} must pass {@link #canCoalesce}. */
  Timer addTask(long delayNs, Runnable action) {
    var task = new RepeatingTask(delayNs / PERIOD_NS, action);
    tasks.add(task);
    return () -> task.cancelled = true;
  }

  /** Call {@link #PERIOD_NS} after the previous call. */
  void runDueTasks() {
    // A task can add others, whose first period then starts.
    for (int index = 0; index < tasks.size(); index++) {
      RepeatingTask task = tasks.get(index);
      if (!task.cancelled && --task.remainingPeriodCount == 0) {
        task.remainingPeriodCount = task.periodCount;
        task.action.run();
      }
    }
    tasks.removeIf(task -> task.cancelled);
  }
}
