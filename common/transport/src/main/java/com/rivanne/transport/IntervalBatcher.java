package com.rivanne.transport;

import java.util.ArrayDeque;
import java.util.Queue;

/** Runs tasks in groups, with a minimum interval between two groups. Owned by its event loop. */
public final class IntervalBatcher {
  private final EventLoop loop;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Runnable groupRunner = this::runGroup;
  private long lastRunNs;

  public IntervalBatcher(EventLoop loop) {
    this.loop = loop;
    lastRunNs = loop.getTimeNs();
  }

  /**
   * Defers {@code task} until {@code intervalNs} after the previous group, or to this iteration's
   * end.
   */
  public void addTask(Runnable task, long intervalNs) {
    tasks.add(task);
    if (tasks.size() == 1) {
      long delayNs = lastRunNs + intervalNs - loop.getTimeNs();
      if (delayNs > 0) {
        loop.schedule(delayNs, groupRunner);
      } else {
        loop.defer(groupRunner);
      }
    }
  }

  private void runGroup() {
    lastRunNs = loop.getTimeNs();
    while (!tasks.isEmpty()) {
      loop.defer(tasks.remove());
    }
  }
}
