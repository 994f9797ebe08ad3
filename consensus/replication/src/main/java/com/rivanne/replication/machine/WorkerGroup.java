package com.rivanne.replication.machine;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The workers of one state machine, which must all be idle before its files change. Thread-safe.
 *
 * <p>Once a task has found corruption, no further task runs. An append that follows a failed one
 * would leave a gap in a file, and a snapshot would make that gap durable.
 */
final class WorkerGroup {
  private final Host host;
  private final Consumer<CorruptDataException> onCorruption;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  // Unfinished tasks, plus one until drainTasks is called.
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private volatile Runnable onDrained = () -> {};
  private volatile boolean corrupt;

  WorkerGroup(Host host, Consumer<CorruptDataException> onCorruption) {
    this.host = host;
    this.onCorruption = onCorruption;
  }

  /**
   * Creates a serial worker, which discards tasks submitted after the group has drained.
   *
   * @param stallTimeoutNs how long it may have tasks without completing one
   */
  Executor createWorker(String name, WorkerKind kind, long stallTimeoutNs) {
    Worker worker = new Worker(host.createWorker(name, kind), stallTimeoutNs);
    workers.add(worker);
    return worker;
  }

  /** Returns whether a worker has exceeded its stall timeout. Call periodically, on the loop. */
  boolean detectStall(long nowNs) {
    boolean stalled = false;
    for (Worker worker : workers) {
      stalled |= worker.detectStall(nowNs);
    }
    return stalled;
  }

  /** Runs {@code callback}, on any thread, once no task is queued or running. Call once. */
  void drainTasks(Runnable callback) {
    onDrained = callback;
    releaseReference();
  }

  private void releaseReference() {
    if (referenceCount.decrementAndGet() == 0) {
      onDrained.run();
    }
  }

  private final class Worker implements Executor {
    private final Executor executor;
    private final long stallTimeoutNs;
    private final AtomicLong submittedCount = new AtomicLong();
    private final AtomicLong completedCount = new AtomicLong();
    // The oldest unfinished task at the last check, and when it was first seen. Loop-owned.
    private long awaitedTaskIndex = -1;
    private long awaitedSinceNs;

    Worker(Executor executor, long stallTimeoutNs) {
      this.executor = executor;
      this.stallTimeoutNs = stallTimeoutNs;
    }

    @Override
    public void execute(Runnable task) {
      if (referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0) {
        submittedCount.incrementAndGet();
        executor.execute(() -> runTask(task));
      }
    }

    boolean detectStall(long nowNs) {
      long oldestTaskIndex = completedCount.get();
      if (oldestTaskIndex == submittedCount.get()) {
        return false;
      }
      if (oldestTaskIndex != awaitedTaskIndex) {
        awaitedTaskIndex = oldestTaskIndex;
        awaitedSinceNs = nowNs;
      }
      return nowNs - awaitedSinceNs > stallTimeoutNs;
    }

    private void runTask(Runnable task) {
      try {
        if (!corrupt) {
          task.run();
        }
      } catch (CorruptDataException e) {
        corrupt = true;
        onCorruption.accept(e);
      }
      completedCount.incrementAndGet();
      releaseReference();
    }
  }
}
