package com.rivanne.testkit;

import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A task that can block in the middle, while simulated time passes. It has a thread of its own for
 * its stack, but that thread and the simulator's never run at the same time, so a run stays
 * deterministic.
 */
final class SuspendableTask {
  private static final ThreadLocal<SuspendableTask> CURRENT = new ThreadLocal<>();

  private final Semaphore taskPermit = new Semaphore(0);
  private final Semaphore simulatorPermit = new Semaphore(0);
  private boolean finished;
  private boolean cancelled;
  private @Nullable Throwable failure;

  SuspendableTask(Runnable body) {
    Thread.startVirtualThread(() -> runBody(body));
  }

  /** Returns control to the simulator until it resumes the task that calls this. */
  static void suspendCurrentTask() {
    SuspendableTask task = CURRENT.get();
    if (task == null) {
      throw new IllegalStateException("only a task of a worker may block");
    }
    task.simulatorPermit.release();
    task.awaitResumption();
  }

  /** Runs the task until it is suspended or ends, and rethrows its failure. */
  void resumeTask() {
    taskPermit.release();
    simulatorPermit.acquireUninterruptibly();
    if (failure instanceof Error error) {
      throw error;
    }
    if (failure instanceof RuntimeException exception && !cancelled) {
      throw exception;
    }
  }

  /** Unwinds the stack of an unfinished task, so that its thread ends. */
  void cancelTask() {
    if (!finished) {
      cancelled = true;
      resumeTask();
    }
  }

  boolean isFinished() {
    return finished;
  }

  private void runBody(Runnable body) {
    CURRENT.set(this);
    try {
      awaitResumption();
      body.run();
    } catch (RuntimeException | Error e) {
      failure = e;
    } finally {
      finished = true;
      simulatorPermit.release();
    }
  }

  private void awaitResumption() {
    taskPermit.acquireUninterruptibly();
    if (cancelled) {
      throw new CancellationException("the process of the task has ended");
    }
  }
}
