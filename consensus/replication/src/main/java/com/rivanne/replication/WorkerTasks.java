package com.rivanne.replication;

import java.util.List;
import java.util.concurrent.Executor;

/**
 * Runs a state machine's blocking tasks on workers, and their callbacks on its event loop, which
 * owns this object.
 */
public final class WorkerTasks {
  private final Executor loop;
  private boolean stopped;

  public WorkerTasks(Executor loop) {
    this.loop = loop;
  }

  /** Runs {@code task} on {@code worker}, and then {@code onDone} on the loop. */
  public void runTask(Executor worker, Runnable task, Runnable onDone) {
    if (!stopped) {
      worker.execute(
          () -> {
            task.run();
            runOnLoop(onDone);
          });
    }
  }

  /** Runs {@code onDone} on the loop once each of {@code workers} has run its queued tasks. */
  public void awaitWorkers(List<Executor> workers, Runnable onDone) {
    if (workers.isEmpty()) {
      onDone.run();
    } else {
      runTask(
          workers.getFirst(),
          () -> {},
          () -> awaitWorkers(workers.subList(1, workers.size()), onDone));
    }
  }

  /** Queues {@code action} on the loop. May be called on any thread. */
  public void runOnLoop(Runnable action) {
    loop.execute(() -> runUnlessStopped(action));
  }

  public void runUnlessStopped(Runnable action) {
    if (!stopped) {
      action.run();
    }
  }

  /** Suppresses all later tasks and callbacks. */
  public void stop() {
    stopped = true;
  }
}
