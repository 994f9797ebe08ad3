package com.rivanne.simulation;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Delisting;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.control.ShardChanges;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.change.ChangeClient;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.protocol.Reason;
import com.rivanne.simulation.history.Restriction;
import com.rivanne.simulation.history.Restriction.Period;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Submits one tick change, split or delisting after another through the faults of a run, and
 * withdraws one whose day does not come in time. Some follow a split of the same instrument and
 * day. It repeats each command until it has an answer.
 */
final class ChangeOperator {
  private static final int RUN_PERCENT = 60;
  private static final int PRECEDING_SPLIT_PERCENT = 30;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  // Each divides the usual tick, which the other operators' prices keep to.
  private static final List<Long> TICK_SIZES = List.of(1L, 1L, 20L, SimulatedCluster.TICK_SIZE);

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final OperatorSession session;
  private final Duration timeout;
  private final ChangeClient client;
  private final Set<Integer> reservedInstrumentIds;
  private int changeCount;
  private boolean active;
  private boolean stopped;

  /** See {@link AuctionOperator} for {@code reservedInstrumentIds}. */
  ChangeOperator(RunContext run, SimulatedCluster cluster, Set<Integer> reservedInstrumentIds) {
    this.run = run;
    this.cluster = cluster;
    this.reservedInstrumentIds = reservedInstrumentIds;
    choices = run.createChoices();
    session = cluster.openOperatorSession();
    timeout = choices.drawDuration(400, 4000);
    client = new ChangeClient(session, timeout);
  }

  void start() {
    if (choices.drawPercent(RUN_PERCENT)) {
      scheduleChange();
    }
  }

  /** Submits no further change. */
  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return !active;
  }

  private void scheduleChange() {
    run.schedule(
        choices.drawDuration(1, 500),
        () -> {
          InstrumentConfig instrument = choices.pickOne(cluster.getConfig().instruments());
          if (!stopped && reservedInstrumentIds.add(instrument.id())) {
            active = true;
            new Episode(instrument).start();
          } else if (!stopped) {
            scheduleChange();
          }
        });
  }

  private static CompletableFuture<?> ignoreRefusal(CompletableFuture<List<ChangeRecord>> command) {
    return command.exceptionallyCompose(
        failure ->
            failure.getCause() instanceof ChangeClient.RefusedException
                ? CompletableFuture.completedFuture(List.of())
                : CompletableFuture.failedFuture(failure));
  }

  private final class Episode {
    private final InstrumentConfig instrument;
    private final ControlClient shard;
    // In the order of their commands, until their final states.
    private final Queue<String> pendingIds = new ArrayDeque<>();
    private final long startTimeNs = run.getTimeNs();
    private final long deadlineNs = startTimeNs + choices.drawDuration(1000, 8000).toNanos();
    private @Nullable ShardChanges latestChanges;

    Episode(InstrumentConfig instrument) {
      this.instrument = instrument;
      shard = new ControlClient(session, instrument.shard(), timeout);
    }

    void start() {
      readChanges(
          current -> {
            int day = current.openDay() + (choices.drawPercent(60) ? 1 : 0);
            Runnable submission = () -> submitChange(day, drawTerms(), this::awaitFinalState);
            if (choices.drawPercent(PRECEDING_SPLIT_PERCENT)) {
              submitChange(day, drawSplit(), submission);
            } else {
              submission.run();
            }
          });
    }

    private void submitChange(int day, InstrumentChange.Terms terms, Runnable continuation) {
      var change = new InstrumentChange("c" + ++changeCount, day, terms);
      pendingIds.add(change.id());
      run.traceEvent("operator submits " + change + " for instrument " + instrument.id());
      run.repeatCommand(
          () -> ignoreRefusal(client.submitChange(List.of(instrument), change)), continuation);
    }

    /** The first instrument of each shard gets the last orders of a run, so it stays listed. */
    private InstrumentChange.Terms drawTerms() {
      if (instrument.id() >= cluster.getConfig().getShardCount() && choices.drawPercent(30)) {
        return new Delisting();
      }
      return choices.drawPercent(35) ? new TickChange(choices.pickOne(TICK_SIZES)) : drawSplit();
    }

    private Split drawSplit() {
      int newShares = choices.drawInt(1, 7);
      return new Split(
          newShares,
          1 + (newShares + choices.drawInt(0, 5)) % 7,
          choices.drawInt(1, cluster.getConfig().firmCount()));
    }

    private void awaitFinalState() {
      String changeId = pendingIds.element();
      readChanges(
          current -> {
            ChangeRecord record = current.selectRecords(changeId).get(instrument.id());
            if (record == null || !record.isPending()) {
              finish(record);
            } else if (record.state() == ChangeRecord.State.SCHEDULED
                && (stopped || run.getTimeNs() > deadlineNs)) {
              run.traceEvent("operator withdraws " + changeId);
              run.repeatCommand(
                  () -> ignoreRefusal(client.withdrawChange(List.of(instrument), changeId)),
                  this::awaitFinalState);
            } else {
              run.schedule(POLL_INTERVAL, this::awaitFinalState);
            }
          });
    }

    /** {@code record} is null if the change was refused. */
    private void finish(@Nullable ChangeRecord record) {
      if (record != null && record.state() == ChangeRecord.State.APPLIED) {
        recordAppliedChange(record);
      } else {
        run.coverage().countEvent("change " + (record == null ? "refused" : record.state()));
      }
      pendingIds.remove();
      if (!pendingIds.isEmpty()) {
        awaitFinalState();
        return;
      }
      if (record == null || !record.isAppliedDelisting()) {
        reservedInstrumentIds.remove(instrument.id());
      }
      active = false;
      scheduleChange();
    }

    private void recordAppliedChange(ChangeRecord record) {
      run.history().addAppliedChange(record);
      run.coverage().countEvent("applied " + record.change().terms().getClass().getSimpleName());
      long nowNs = run.getTimeNs();
      switch (record.change().terms()) {
        case Delisting _ -> addRestriction(Reason.INSTRUMENT_DELISTED, nowNs, Long.MAX_VALUE);
        case Split _ -> addRestriction(Reason.INSTRUMENT_HALTED, nowNs, nowNs);
        case TickChange _ -> {}
      }
    }

    private void addRestriction(Reason reason, long certainTimeNs, long endTimeNs) {
      run.history()
          .addRestriction(
              new Restriction(
                  reason,
                  (key, _) -> key.instrumentId() == instrument.id(),
                  _ -> 0,
                  0,
                  new Period(startTimeNs, endTimeNs),
                  new Period(certainTimeNs, endTimeNs)));
    }

    private void readChanges(Consumer<ShardChanges> continuation) {
      // The state gives the session the symbols of added instruments.
      run.repeatCommand(
          () ->
              shard
                  .readState()
                  .thenCompose(_ -> shard.readChanges())
                  .thenAccept(changes -> latestChanges = changes),
          () -> continuation.accept(Objects.requireNonNull(latestChanges)));
    }
  }
}
