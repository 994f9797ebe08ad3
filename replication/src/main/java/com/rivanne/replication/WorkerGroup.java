package com.rivanne.replication;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The workers of one state machine, which must all be idle before its files change. Thread-safe.
 */
final class WorkerGroup {
  private final Host host;
  private final Consumer<CorruptDataException> onCorruption;
  // Unfinished tasks, plus one until drainTasks is called.
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile Runnable onDrained = () -> {};

  WorkerGroup(Host host, Consumer<CorruptDataException> onCorruption) {
    this.host = host;
    this.onCorruption = onCorruption;
  }

  /** Creates a serial worker, which discards tasks submitted after the group has drained. */
  Executor createWorker(String name, WorkerKind kind) {
    Executor worker = host.createWorker(name, kind);
    return task -> {
      if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0) {
        worker.execute(() -> runTask(task));
      }
    };
  }

  /** Runs {@code callback}, on any thread, once no task is queued or running. Call once. */
  void drainTasks(Runnable callback) {
    onDrained = callback;
    releaseReference();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (CorruptDataException e) {
      onCorruption.accept(e);
    }
    releaseReference();
  }

  private void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      onDrained.run();
    }
  }
}
