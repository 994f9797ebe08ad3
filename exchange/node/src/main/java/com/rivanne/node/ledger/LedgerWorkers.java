package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.replication.Replica;
import com.rivanne.replication.WorkerTasks;
import com.rivanne.settlement.LedgerStore;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs the blocking tasks of one ledger state machine. Owned by the ledger's event loop. */
final class LedgerWorkers implements LedgerStore.Workers {
  private static final int NETS_READER_COUNT = 4;
  private static final int BALANCES_READER_COUNT = 2;
  // Keeps a rollup to an eighth of a core. All replicas build it at the same time.
  private static final int MERGE_DELAY_FACTOR = 7;
  private static final long MAX_MERGE_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final WorkerTasks tasks;
  private final Replica replica;
  private final Runnable onWriteFinished;
  private final Deque<Executor> netsReaders = new ArrayDeque<>();
  // Separate, so that statements never delay the nets that gateways wait for.
  private final Deque<Executor> balancesReaders = new ArrayDeque<>();
  private final Executor mergeWorker;

  LedgerWorkers(EventLoop loop, Replica replica, Runnable onWriteFinished) {
    this.loop = loop;
    tasks = new WorkerTasks(loop);
    this.replica = replica;
    this.onWriteFinished = onWriteFinished;
    for (int index = 0; index < NETS_READER_COUNT; index++) {
      netsReaders.add(replica.createWorker("nets-reader-" + index, WorkerKind.FOREGROUND));
    }
    for (int index = 0; index < BALANCES_READER_COUNT; index++) {
      balancesReaders.add(replica.createWorker("balances-reader-" + index, WorkerKind.BACKGROUND));
    }
    mergeWorker = replica.createWorker("rollup-merge", WorkerKind.BACKGROUND);
  }

  void submitNetsRead(Supplier<? extends LedgerMessage> read, Consumer<LedgerMessage> callback) {
    submitRead(netsReaders, read, callback);
  }

  void submitBalancesRead(
      Supplier<? extends LedgerMessage> read, Consumer<LedgerMessage> callback) {
    submitRead(balancesReaders, read, callback);
  }

  @Override
  public void submitWrite(Runnable write, Runnable onWritten) {
    tasks.runTask(
        replica.getWriter(),
        write,
        () -> {
          onWritten.run();
          onWriteFinished.run();
        });
  }

  @Override
  public void submitMergeStep(Runnable step, boolean backlogged, Runnable onDone) {
    long startTimeNs = loop.getTimeNs();
    tasks.runTask(
        mergeWorker,
        step,
        () -> {
          long delayNs = backlogged ? 0 : MERGE_DELAY_FACTOR * (loop.getTimeNs() - startTimeNs);
          loop.schedule(
              Math.min(delayNs, MAX_MERGE_DELAY_NS), () -> tasks.runUnlessStopped(onDone));
        });
  }

  @Override
  public void awaitQueuedReads(Runnable onDone) {
    tasks.awaitWorkers(
        Stream.concat(netsReaders.stream(), balancesReaders.stream()).toList(), onDone);
  }

  /** Suppresses all later callbacks. */
  void stop() {
    tasks.stop();
  }

  private void submitRead(
      Deque<Executor> readers,
      Supplier<? extends LedgerMessage> read,
      Consumer<LedgerMessage> callback) {
    readers.add(readers.remove());
    readers
        .getLast()
        .execute(
            () -> {
              LedgerMessage response = read.get();
              tasks.runOnLoop(() -> callback.accept(response));
            });
  }
}
