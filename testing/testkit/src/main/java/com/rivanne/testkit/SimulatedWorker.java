package com.rivanne.testkit;

import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A serial executor. Each task takes a random time and has all of its effects at the end, unless it
 * blocks on a full disk.
 */
final class SimulatedWorker implements Executor {
  private static final long MIN_TASK_DURATION_NS = TimeUnit.MICROSECONDS.toNanos(20);
  // As in the real file system's SpaceRetry.
  private static final long SPACE_RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Simulator simulator;
  private final SimulatedHost host;
  private final WorkerKind kind;
  private final LongSupplier addedDelayNs;
  private final RandomGenerator random;
  // The head is the task in progress.
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  SimulatedWorker(
      Simulator simulator, SimulatedHost host, WorkerKind kind, LongSupplier addedDelayNs) {
    this.addedDelayNs = addedDelayNs;
    this.simulator = simulator;
    this.host = host;
    this.kind = kind;
    random = simulator.createRandom();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      startTask();
    }
  }

  private void startTask() {
    long maxDurationUs =
        switch (kind) {
          case FOREGROUND -> 300;
          case DEDICATED -> 1000;
          case BACKGROUND, SCAN -> 2000;
        };
    simulator.schedule(
        random.nextLong(MIN_TASK_DURATION_NS, TimeUnit.MICROSECONDS.toNanos(maxDurationUs))
            + addedDelayNs.getAsLong(),
        this::finishTask);
  }

  private void finishTask() {
    if (host.isStalled(kind)) {
      host.suspendThread(this::finishTask);
      return;
    }
    if (host.canBlockOnDisk()) {
      continueTask(new SuspendableTask(tasks.element()));
    } else {
      host.runTask(tasks.element());
      startNextTask();
    }
  }

  private void continueTask(SuspendableTask task) {
    if (host.isAlive() && !host.isStalled(kind)) {
      host.runTask(task::resumeTask);
    }
    if (!host.isAlive()) {
      task.cancelTask();
    }
    if (task.isFinished()) {
      startNextTask();
    } else {
      simulator.schedule(SPACE_RETRY_DELAY_NS, () -> continueTask(task));
    }
  }

  private void startNextTask() {
    tasks.remove();
    if (!tasks.isEmpty()) {
      startTask();
    }
  }
}
