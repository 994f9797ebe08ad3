package com.rivanne.transport.netty;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs tasks one at a time, in order, on a shared pool, and yields the thread after a time slice.
 * No task runs after one has failed. Thread-safe.
 */
final class SerialExecutor implements Executor {
  // Yielding wakes another thread, which on a saturated machine takes longer than a short task.
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Executor pool;
  private final Consumer<Throwable> failureHandler;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinishedTaskCount = new AtomicInteger();

  SerialExecutor(Executor pool, Consumer<Throwable> failureHandler) {
    this.pool = pool;
    this.failureHandler = failureHandler;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinishedTaskCount.getAndIncrement() == 0) {
      pool.execute(this::runTasks);
    }
  }

  private void runTasks() {
    try {
      long startNs = System.nanoTime();
      do {
        tasks.remove().run();
        if (unfinishedTaskCount.decrementAndGet() == 0) {
          return;
        }
      } while (System.nanoTime() - startNs < TIME_SLICE_NS);
      pool.execute(this::runTasks);
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }
}
