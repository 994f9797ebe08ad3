package com.rivanne.web.server;

import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Runs the tasks of one server thread round-robin by credential, so that a task waits for at most
 * one task of each other credential. Thread-safe.
 */
final class FairScheduler {
  private static final long TIME_SLICE_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventExecutor thread;

  // Owned by the thread. The first owner runs next, and no queue is empty.
  private final SequencedMap<String, Queue<Runnable>> queuesByOwner = new LinkedHashMap<>();
  private boolean scheduled;

  FairScheduler(EventExecutor thread) {
    this.thread = thread;
  }

  Executor createExecutor(String owner) {
    return task -> {
      if (thread.inEventLoop()) {
        addTask(owner, task);
      } else {
        thread.execute(() -> addTask(owner, task));
      }
    };
  }

  private void addTask(String owner, Runnable task) {
    queuesByOwner.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(task);
    if (!scheduled) {
      scheduled = true;
      thread.execute(this::runTimeSlice);
    }
  }

  private void runTimeSlice() {
    long startNs = System.nanoTime();
    try {
      do {
        removeNextTask().run();
      } while (!queuesByOwner.isEmpty() && System.nanoTime() - startNs < TIME_SLICE_NS);
    } finally {
      scheduled = !queuesByOwner.isEmpty();
      if (scheduled) {
        // Unlike execute, this lets the thread read its sockets first.
        var _ = thread.schedule(this::runTimeSlice, 0, TimeUnit.NANOSECONDS);
      }
    }
  }

  private Runnable removeNextTask() {
    Map.Entry<String, Queue<Runnable>> next = queuesByOwner.pollFirstEntry();
    Runnable task = next.getValue().remove();
    if (!next.getValue().isEmpty()) {
      queuesByOwner.putLast(next.getKey(), next.getValue());
    }
    return task;
  }
}
