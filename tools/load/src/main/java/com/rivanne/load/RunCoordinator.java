package com.rivanne.load;

import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.protocol.Instrument;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/** Polls the workers and moves them through the stages of a run. Owned by one event loop. */
final class RunCoordinator {
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  // Exceeds the age of a polled epoch, so that every worker learns a bound before it is reached.
  private static final int EPOCH_MARGIN = 3;
  // Filling is not measured, so a small window adapts it to a slow cluster.
  private static final int MAX_PENDING_WHILE_FILLING = 4096;
  private static final int MAX_PENDING = 4_000_000;

  private final List<WorkerGroup> groups;
  private final TrafficPlan plan;
  private final LoadOptions options;
  private final RunObserver observer;
  private final EventLoop loop;
  private final ProgressReporter progress;
  private final ReportAssembler report;
  private final CompletableFuture<LoadReport> result = new CompletableFuture<>();
  private Stage stage = Stage.CONNECTING;
  private long deadlineNs;
  private long awaitedEpoch;
  private CompletableFuture<?> auctionStep = CompletableFuture.completedFuture(null);

  private enum Stage {
    CONNECTING("every connection to subscribe"),
    ALIGNING("epochs to settle"),
    CALLING("the opening auctions to start"),
    FILLING("the books to be filled"),
    PREPARING("every process to prepare its measurement"),
    UNCROSSING("the opening auctions to end"),
    SENDING("all scheduled requests to be sent"),
    DRAINING("every request's final result and fills"),
    SETTLING("the last epochs to settle");

    private final String awaitedCondition;

    Stage(String awaitedCondition) {
      this.awaitedCondition = awaitedCondition;
    }
  }

  RunCoordinator(
      EventLoop loop,
      List<WorkerGroup> groups,
      TrafficPlan plan,
      LoadOptions options,
      RunObserver observer) {
    this.groups = groups;
    this.plan = plan;
    this.options = options;
    this.observer = observer;
    this.loop = loop;
    progress = new ProgressReporter(observer::onProgress, loop.getTimeNs());
    report = new ReportAssembler(plan, options.seed());
  }

  CompletableFuture<LoadReport> start() {
    enterStage(Stage.CONNECTING);
    pollWorkers();
    return result;
  }

  private void pollWorkers() {
    // An auction step can change the stage before the statuses arrive.
    Stage polledStage = stage;
    queryGroups(
        WorkerGroup::takeStatuses,
        lists -> onStatuses(polledStage, lists.stream().flatMap(List::stream).toList()));
  }

  private void onStatuses(Stage polledStage, List<WorkerStatus> statuses) {
    String activity =
        stage == Stage.SENDING
            ? plan.getPhases().get(statuses.getFirst().phaseIndex()).getPhase().name()
            : stage.name().toLowerCase(Locale.ROOT);
    progress.addStatuses(statuses, activity, loop.getTimeNs());
    if (stage == Stage.SENDING && observer.shouldStop()) {
      runCommand(new ControlMessage.StopPhases());
    }
    boolean shouldContinue =
        polledStage != stage
            || (statuses.stream().allMatch(this::hasCompletedStage)
                ? advanceStage(statuses)
                : loop.getTimeNs() - deadlineNs < 0 || handleTimeout());
    if (shouldContinue) {
      loop.schedule(POLL_INTERVAL_NS, this::pollWorkers);
    } else {
      queryGroups(WorkerGroup::finishRun, results -> result.complete(report.createReport(results)));
    }
  }

  private boolean hasCompletedStage(WorkerStatus status) {
    return switch (stage) {
      case CONNECTING -> status.isSubscribed();
      case ALIGNING, SETTLING -> status.completeEpoch() >= awaitedEpoch;
      case FILLING, PREPARING, DRAINING -> status.isDrained();
      case CALLING, UNCROSSING -> auctionStep.isCompletedExceptionally();
      case SENDING -> !status.isSending();
    };
  }

  /** Returns whether the run continues. */
  private boolean advanceStage(List<WorkerStatus> statuses) {
    long futureEpoch =
        statuses.stream().mapToLong(WorkerStatus::highestOpenEpoch).max().orElseThrow()
            + EPOCH_MARGIN;
    switch (stage) {
      case CONNECTING -> {
        awaitedEpoch = futureEpoch - 1;
        runCommand(new ControlMessage.SetFirstEpoch(futureEpoch));
        enterStage(Stage.ALIGNING);
      }
      case ALIGNING ->
          runAuctionStep(
              Stage.CALLING,
              observer::startAuctions,
              () -> startPhases(Stage.FILLING, 0, 1, MAX_PENDING_WHILE_FILLING, statuses.size()));
      case FILLING -> {
        runCommand(new ControlMessage.BooksFilled());
        enterStage(Stage.PREPARING);
      }
      case PREPARING ->
          runAuctionStep(
              Stage.UNCROSSING,
              this::endAuctions,
              () ->
                  startPhases(
                      Stage.SENDING, 1, plan.getPhases().size(), MAX_PENDING, statuses.size()));
      case CALLING, UNCROSSING -> auctionStep.join();
      case SENDING -> enterStage(Stage.DRAINING);
      case DRAINING -> {
        awaitedEpoch = futureEpoch;
        runCommand(new ControlMessage.SetLastEpoch(futureEpoch));
        enterStage(Stage.SETTLING);
      }
      case SETTLING -> {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the run continues. */
  private boolean handleTimeout() {
    String message =
        "timed out after "
            + options.timeout().toSeconds()
            + " s waiting for "
            + stage.awaitedCondition;
    switch (stage) {
      case CONNECTING, ALIGNING, CALLING, FILLING, PREPARING, UNCROSSING ->
          throw new LoadException(message);
      case SENDING -> {
        report.markScheduleIncomplete();
        runCommand(new ControlMessage.StopPhases());
        enterStage(Stage.DRAINING);
        return true;
      }
      case DRAINING, SETTLING -> report.markAnswersIncomplete(message);
    }
    return false;
  }

  /**
   * Runs {@code nextStep} without waiting for a poll: after {@code step}, if there is an auction.
   */
  private void runAuctionStep(
      Stage newStage, Function<List<Integer>, CompletableFuture<?>> step, Runnable nextStep) {
    if (plan.hasOpeningAuction()) {
      enterStage(newStage);
      List<Integer> instrumentIds =
          plan.getReferenceData().getInstruments().stream().map(Instrument::id).toList();
      auctionStep = step.apply(instrumentIds).thenRunAsync(nextStep, loop);
    } else {
      nextStep.run();
    }
  }

  private CompletableFuture<?> endAuctions(List<Integer> instrumentIds) {
    runCommand(new ControlMessage.AuctionsEnding());
    long endNs = loop.getTimeNs();
    return observer
        .endAuctions(instrumentIds)
        .thenRunAsync(() -> report.setAuctionAckDelay(loop.getTimeNs() - endNs), loop);
  }

  private void startPhases(
      Stage newStage, int startIndex, int endIndex, int maxPendingPerProcess, int workerCount) {
    long maxPendingPerWorker =
        Math.ceilDiv((long) maxPendingPerProcess * groups.size(), workerCount);
    runCommand(
        new ControlMessage.StartPhases(startIndex, endIndex, Math.toIntExact(maxPendingPerWorker)));
    enterStage(newStage);
    for (int index = startIndex; index < endIndex; index++) {
      deadlineNs += plan.getPhases().get(index).getPhase().getDurationNs();
    }
  }

  private void enterStage(Stage newStage) {
    stage = newStage;
    deadlineNs = loop.getTimeNs() + options.timeout().toNanos();
  }

  private void runCommand(ControlMessage.Command command) {
    groups.forEach(group -> group.runCommand(command));
  }

  /** Runs {@code query} on each group. An exception from it or the handler ends the run. */
  private <T> void queryGroups(
      Function<WorkerGroup, CompletableFuture<T>> query, Consumer<List<T>> handler) {
    var _ =
        Futures.queryAll(groups, query)
            .thenAcceptAsync(handler, loop)
            .whenComplete(
                (_, failure) -> {
                  if (failure != null) {
                    var _ = Futures.queryAll(groups, WorkerGroup::finishRun);
                    result.completeExceptionally(failure);
                  }
                });
  }
}
