package com.rivanne.load;

import com.rivanne.load.ControlMessage.BooksFilled;
import com.rivanne.load.ControlMessage.SetFirstEpoch;
import com.rivanne.load.ControlMessage.SetLastEpoch;
import com.rivanne.load.ControlMessage.StartPhases;
import com.rivanne.load.ControlMessage.StopPhases;
import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** The workers of this process, one on each event loop. */
final class LocalWorkers implements WorkerGroup {
  private final List<LoadWorker> workers = new ArrayList<>();
  private final RunObserver observer;

  /** Opens the connections of {@code assignments}, of which there must be at least one. */
  LocalWorkers(
      LoadRun run,
      TrafficPlan plan,
      List<WorkerAssignment> assignments,
      List<EventLoop> loops,
      RunObserver observer) {
    this.observer = observer;
    for (WorkerAssignment assignment : assignments) {
      workers.add(
          new LoadWorker(
              loops.get(workers.size()),
              plan,
              assignment.toFirmSets(),
              run.options().sendInterval().toNanos(),
              new SplittableRandom(assignment.seed())));
    }
    runOnWorkers(worker -> worker.openConnections(run.cluster()));
  }

  @Override
  public void runCommand(ControlMessage.Command command) {
    switch (command) {
      case SetFirstEpoch(long epoch) -> runOnWorkers(worker -> worker.setFirstEpoch(epoch));
      case SetLastEpoch(long epoch) -> runOnWorkers(worker -> worker.setLastEpoch(epoch));
      case BooksFilled() -> observer.onBooksFilled();
      case StartPhases(int startIndex, int endIndex, int maxPending) -> {
        // Each process schedules and measures by its own clock, so hosts need no common time.
        long startNs = workers.getFirst().getLoop().getTimeNs();
        runOnWorkers(worker -> worker.startPhases(startIndex, endIndex, startNs, maxPending));
      }
      case ControlMessage.AuctionsEnding() -> {
        long endNs = workers.getFirst().getLoop().getTimeNs();
        runOnWorkers(worker -> worker.recordAuctionEnd(endNs));
      }
      case StopPhases() -> runOnWorkers(LoadWorker::stopPhases);
    }
  }

  @Override
  public CompletableFuture<List<WorkerStatus>> takeStatuses() {
    return queryWorkers(LoadWorker::takeStatus);
  }

  @Override
  public CompletableFuture<WorkerResult> finishRun() {
    return queryWorkers(worker -> WorkerResult.of(worker.closeConnections()))
        .thenApply(results -> results.stream().reduce(WorkerResult::mergeWith).orElseThrow());
  }

  private void runOnWorkers(Consumer<LoadWorker> action) {
    workers.forEach(worker -> worker.getLoop().execute(() -> action.accept(worker)));
  }

  private <T> CompletableFuture<List<T>> queryWorkers(Function<LoadWorker, T> query) {
    return Futures.queryAll(
        workers,
        worker -> CompletableFuture.supplyAsync(() -> query.apply(worker), worker.getLoop()));
  }
}
