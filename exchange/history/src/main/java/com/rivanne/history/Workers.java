package com.rivanne.history;

import com.rivanne.replication.Replica;
import com.rivanne.replication.WorkerTasks;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/** Runs a history's blocking tasks and returns their results to its event loop, which owns it. */
final class Workers {
  private static final int LOOKUP_WORKER_COUNT = 4;

  /** Appends blocks and runs, in order with snapshots. */
  final Executor writer;

  final Executor queryWorker;
  final Executor reportWorker;
  final Executor operatorWorker;
  final Executor mergeWorker;

  private final List<Executor> lookupWorkers = new ArrayList<>();
  private final Replica replica;
  private final WorkerTasks tasks;
  private int lookupWorkerIndex;
  private boolean applySuspended;
  private boolean yielded;
  private FileLease lease = new FileLease();

  Workers(Replica replica, Executor loop) {
    this.replica = replica;
    tasks = new WorkerTasks(loop);
    writer = replica.getWriter();
    for (int index = 0; index < LOOKUP_WORKER_COUNT; index++) {
      lookupWorkers.add(replica.createWorker("history-lookup", WorkerKind.FOREGROUND));
    }
    queryWorker = replica.createWorker("history-query", WorkerKind.BACKGROUND);
    reportWorker = replica.createWorker("history-reports", WorkerKind.SCAN);
    operatorWorker = replica.createWorker("history-operator", WorkerKind.SCAN);
    mergeWorker = replica.createWorker("history-merge", WorkerKind.BACKGROUND);
  }

  /**
   * Returns a worker that serves only the lookups that requests wait for. A backlog is spread over
   * several, or the late cancels of a delayed shard would keep it from catching up.
   */
  Executor selectLookupWorker(int queuedLookupCount) {
    if (queuedLookupCount > LOOKUP_WORKER_COUNT) {
      lookupWorkerIndex = (lookupWorkerIndex + 1) % LOOKUP_WORKER_COUNT;
    }
    return lookupWorkers.get(lookupWorkerIndex);
  }

  /**
   * Runs {@code task} on {@code worker} and then {@code onDone} on the loop. If the task finds a
   * corrupt file, the replica is restored instead. Nothing runs on the loop after {@link #stop}.
   */
  void runTask(Executor worker, Runnable task, Runnable onDone) {
    tasks.runTask(worker, task, onDone);
  }

  /** Returns a lease that ends with the next call, {@link #awaitQueuedTasks} or {@link #stop}. */
  FileLease renewLease() {
    lease.revoke();
    lease = new FileLease();
    return lease;
  }

  /**
   * Runs {@code onDone} on the loop once the readers and the writer have run their queued tasks.
   */
  void awaitQueuedTasks(Runnable onDone) {
    lease.revoke();
    List<Executor> awaited =
        new ArrayList<>(List.of(writer, queryWorker, reportWorker, operatorWorker));
    awaited.addAll(lookupWorkers);
    tasks.awaitWorkers(awaited.reversed(), onDone);
  }

  /** Notes that the state machine waits for a task. */
  void suspendApply() {
    applySuspended = true;
  }

  /** Lets a waiting state machine try again. */
  void resumeApply() {
    if (applySuspended) {
      applySuspended = false;
      replica.resumeApply();
    }
  }

  /** Suspends the state machine until the loop's next iteration, unless it continues earlier. */
  void yieldApply() {
    deferApply();
    yielded = true;
  }

  boolean takeYield() {
    boolean hadYielded = yielded;
    yielded = false;
    return hadYielded;
  }

  /** Suspends the state machine until the loop has run its queued tasks. */
  void deferApply() {
    suspendApply();
    tasks.runOnLoop(this::resumeApply);
  }

  void runOnLoop(Runnable task) {
    tasks.runOnLoop(task);
  }

  void stop() {
    lease.revoke();
    tasks.stop();
  }
}
