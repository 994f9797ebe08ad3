package com.rivanne.transport.netty;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs tasks one at a time, in order, on a shared pool, and yields the thread after each. No task
 * runs after one has failed. Thread-safe.
 */
final class SerialExecutor implements Executor {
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
      pool.execute(this::runNextTask);
    }
  }

  private void runNextTask() {
    try {
      tasks.remove().run();
      if (unfinishedTaskCount.decrementAndGet() > 0) {
        pool.execute(this::runNextTask);
      }
    } catch (Throwable failure) {
      failureHandler.accept(failure);
    }
  }
}
