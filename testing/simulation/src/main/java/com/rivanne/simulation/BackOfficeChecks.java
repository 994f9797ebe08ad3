package com.rivanne.simulation;

import com.rivanne.archive.backup.Backup;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ReportCursor;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.protocol.FirmSet;
import com.rivanne.simulation.check.DayChecker;
import com.rivanne.simulation.history.Subscription;
import com.rivanne.testkit.SimulatedHost;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;

/**
 * The final checks of a run with a {@link BackOffice}. {@code waiter} runs until a condition holds.
 */
record BackOfficeChecks(
    RunContext run,
    SimulatedCluster cluster,
    Workload workload,
    BackOffice backOffice,
    Subscription reference,
    BiConsumer<String, BooleanSupplier> waiter) {
  private static final Pattern FILE_OF_FIRST_DAY =
      Pattern.compile(".*/(events-0+\\.|epochs-0+\\.|ids-0+-).*");

  /** Stops the back office, and returns the calendar once no command can still change it. */
  TradingCalendar awaitFinalCalendar() {
    backOffice.stop();
    waiter.accept("the back office finishes its job", backOffice::isIdle);
    // The command of an interrupted job may still be on its way.
    long settledEpoch = cluster.getSettledEpoch();
    run.simulator().runFor(Duration.ofSeconds(1));
    waiter.accept("settlement continues", () -> cluster.getSettledEpoch() > settledEpoch + 5);
    long closeEpoch = readCalendar().schedule().closeEpoch();
    waiter.accept(
        "a scheduled close completes by itself", () -> cluster.getSettledEpoch() > closeEpoch + 5);
    return readCalendar();
  }

  void checkDays(TradingCalendar calendar, long lastEpoch) {
    backOffice.checkResults(calendar);
    Subscription retained = readRetainedStream(lastEpoch);
    DayChecker.checkRetainedStream(
        retained, reference, calendar.getLastArchivedDay().closeEpoch(), lastEpoch);
    if (calendar.schedule().archivedDay() > 0) {
      waiter.accept(
          "every node deletes the first day",
          () ->
              cluster.getNodes().stream()
                  .flatMap(node -> node.getDisk().listPaths().stream())
                  .noneMatch(FILE_OF_FIRST_DAY.asMatchPredicate()));
    }
  }

  /** Destroys the cluster and restores its last backup. Returns false if there is none. */
  boolean restoreBackup() {
    Backup backup = backOffice.findBackup();
    if (backup == null) {
      return false;
    }
    run.coverage().countEvent("backups restored");
    ReportCursor lostCursor = workload.findCursor();
    cluster.getClientHosts().stream()
        .filter(SimulatedHost::isAlive)
        .forEach(SimulatedHost::killProcess);
    cluster.getNodes().forEach(SimulatedNode::killProcess);
    cluster.getNodes().forEach(node -> node.updateConfig(cluster.getConfig()));
    cluster.getNodes().forEach(node -> node.restoreClusterBackup(backup));
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    waiter.accept(
        "a restored cluster settles",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.hasPassedEpoch(backup.settledEpoch() + 5)));
    var recovery = new RecoveryChecks(run, cluster, waiter);
    recovery.checkClosed();

    recovery.reopenVenue();
    recovery.checkCursor(lostCursor, /* historyChanged= */ true);
    long archivedEpoch = readCalendar().getLastArchivedDay().closeEpoch();
    DayChecker.checkRetainedStream(
        readRetainedStream(backup.settledEpoch()), reference, archivedEpoch, backup.settledEpoch());
    return true;
  }

  private Subscription readRetainedStream(long lastEpoch) {
    // A backup can precede the addition of the last firms.
    var subscription =
        new Subscription(
            FirmSet.ofRange(
                1, cluster.getConfig().firmCount() - SimulatedOperator.ADDED_SYMBOLS.size()),
            reference.topicMask());
    SimulatedClient client = workload.addTrader(subscription, ClientOptions.DEFAULT).getClient();
    waiter.accept(
        "a new reader receives epoch " + lastEpoch, () -> client.hasReceivedEpoch(lastEpoch));
    return subscription;
  }

  private TradingCalendar readCalendar() {
    CompletableFuture<CalendarResponse> response = backOffice.readCalendar();
    waiter.accept("the ledger answers", response::isDone);
    return response.join().calendar();
  }
}
