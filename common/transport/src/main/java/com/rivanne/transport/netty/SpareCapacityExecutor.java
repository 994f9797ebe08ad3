package com.rivanne.transport.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs as many tasks at once as there are idle CPUs for, and at least one. It halves the number
 * while its threads wait for a CPU, and otherwise raises it by one. Tasks start in order.
 * Thread-safe.
 *
 * <p>A low thread priority would not do, because a thread that the kernel starves delays every
 * safepoint of the JVM. See journal/decisions/consensus/spare-capacity.md.
 */
final class SpareCapacityExecutor implements Executor {
  /** The limit changes after this much task time for each running task. */
  static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);

  // The CPUs are saturated if tasks spend more than this fraction of their time in a run queue.
  private static final int RUN_QUEUE_TIME_DIVISOR = 4;

  private final Executor pool;
  private final int threadCount;
  private final LongSupplier clock;
  private final LongSupplier runQueueTimeGetter;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int runningCount;
  private int maxRunningCount = 1;
  private long windowTaskNs;
  private long windowRunQueueNs;

  /**
   * Creates an executor on {@code pool}, which has {@code threadCount} threads.
   *
   * @param runQueueTimeGetter gives the nanoseconds for which the calling thread has waited for a
   *     CPU so far
   */
  SpareCapacityExecutor(
      Executor pool, int threadCount, LongSupplier clock, LongSupplier runQueueTimeGetter) {
    this.pool = pool;
    this.threadCount = threadCount;
    this.clock = clock;
    this.runQueueTimeGetter = runQueueTimeGetter;
  }

  @Override
  public synchronized void execute(Runnable task) {
    waitingTasks.add(task);
    startTasks();
  }

  private void startTasks() {
    while (runningCount < maxRunningCount && !waitingTasks.isEmpty()) {
      Runnable task = waitingTasks.remove();
      runningCount++;
      pool.execute(() -> runTask(task));
    }
  }

  private void runTask(Runnable task) {
    long startNs = clock.getAsLong();
    long startRunQueueNs = runQueueTimeGetter.getAsLong();
    try {
      task.run();
    } finally {
      finishTask(clock.getAsLong() - startNs, runQueueTimeGetter.getAsLong() - startRunQueueNs);
    }
  }

  private synchronized void finishTask(long taskNs, long runQueueNs) {
    windowTaskNs += taskNs;
    windowRunQueueNs += runQueueNs;
    if (windowTaskNs >= WINDOW_NS * maxRunningCount) {
      if (windowRunQueueNs > windowTaskNs / RUN_QUEUE_TIME_DIVISOR) {
        maxRunningCount = Math.max(1, maxRunningCount / 2);
      } else if (!waitingTasks.isEmpty()) {
        maxRunningCount = Math.min(threadCount, maxRunningCount + 1);
      }
      windowTaskNs = 0;
      windowRunQueueNs = 0;
    }
    runningCount--;
    startTasks();
  }
}
