package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.archive.Archiver;
import com.rivanne.archive.DayArchive;
import com.rivanne.archive.DayCommands;
import com.rivanne.archive.backup.Backup;
import com.rivanne.archive.backup.BackupWriter;
import com.rivanne.audit.AuditReport;
import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.statement.Statement;
import com.rivanne.operator.statement.StatementFills;
import com.rivanne.operator.statement.StatementReader;
import com.rivanne.protocol.Side;
import com.rivanne.simulation.check.DayChecker;
import com.rivanne.simulation.history.Report;
import com.rivanne.simulation.history.Subscription;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Closes and archives trading days, reads statements and takes backups while faults are injected.
 * Its own machine sometimes loses power in the middle of a job.
 */
final class BackOffice {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final MarketReaders marketReaders;
  private final Choices choices;
  private final MemoryDisk disk;
  private final Subscription reference;
  private final List<Statement> statements = new ArrayList<>();
  private SimulatedHost host;
  private ClusterHistory source;
  private boolean stopped;
  private boolean jobRunning;

  /** {@code reference} receives everything from the start of the run. */
  BackOffice(
      RunContext run,
      SimulatedCluster cluster,
      Workload workload,
      MarketReaders marketReaders,
      Subscription reference) {
    this.run = run;
    this.cluster = cluster;
    this.workload = workload;
    this.marketReaders = marketReaders;
    this.reference = reference;
    choices = run.createChoices();
    disk = new MemoryDisk(choices.random().nextLong());
    host = run.simulator().startClient(1);
    source = connectToCluster();
  }

  void start() {
    scheduleJob();
  }

  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return !jobRunning;
  }

  CompletableFuture<CalendarResponse> readCalendar() {
    return source.getLedger().readCalendar();
  }

  /** Checks the closes, the statements, and each archive after a power loss. */
  void checkResults(TradingCalendar calendar) {
    List<Long> closeEpochs = calendar.closedDays().stream().map(ClosedDay::closeEpoch).toList();
    DayChecker.checkExpiry(reference.reports(), closeEpochs);
    DayChecker.checkResultDays(run.history(), reference.reports(), closeEpochs);
    statements.forEach(
        statement -> DayChecker.checkStatement(statement, reference.nets(), source::getAssetName));
    disk.losePower();
    for (int day = 1; day <= calendar.schedule().archivedDay(); day++) {
      checkArchive(
          new DayArchive(
              disk.getRoot().openSubdirectory(DayArchive.getDirectoryName(day)), getLoop()),
          EpochRange.ofDay(calendar, day));
    }
    run.coverage().addCount("days closed", calendar.closedDays().size());
    run.coverage().addCount("days archived", calendar.schedule().archivedDay());
    run.coverage().addCount("statements", statements.size());
  }

  @Nullable Backup findBackup() {
    return Backup.findBackup(disk.getRoot().openSubdirectory("backup"));
  }

  private void checkArchive(DayArchive archive, EpochRange range) {
    AuditReport report = awaitResult(archive.verifyContents(2));
    long fillCount =
        reference.reports().stream()
            .filter(
                fill ->
                    fill.isPrimaryFill()
                        && fill.epoch() >= range.firstEpoch()
                        && fill.epoch() <= range.lastEpoch())
            .count();
    checkRule(
        report.isPassed() && report.settledFillCount() == fillCount,
        "an archive holds every fill of its day",
        report,
        fillCount);
    long bustCount =
        reference.busts().stream()
            .filter(
                bust ->
                    bust.side() == Side.BUY
                        && bust.epoch() >= range.firstEpoch()
                        && bust.epoch() <= range.lastEpoch())
            .count();
    checkRule(
        report.settledBustCount() == bustCount,
        "an archive holds every bust of its day",
        report,
        bustCount);
    var partOfDay =
        new EpochRange(
            range.firstEpoch() + choices.drawInt(0, 50),
            range.lastEpoch() - choices.drawInt(0, 50));
    Statement statement =
        awaitResult(new StatementReader(archive).readStatement(drawFirm(), partOfDay));
    DayChecker.checkStatement(statement, reference.nets(), archive::getAssetName);
    // Fails unless the fills and busts explain the statement.
    awaitResult(StatementFills.readLegs(archive, statement, getLoop(), _ -> {}));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    run.simulator().runUntil(future::isDone, Duration.ofSeconds(30));
    return future.join();
  }

  private void scheduleJob() {
    run.schedule(
        choices.drawDuration(1, 200),
        () -> {
          if (!stopped) {
            startJob();
          }
        });
  }

  private void startJob() {
    jobRunning = true;
    CompletableFuture<?> job = readCalendar().thenCompose(this::runJob);
    var _ = job.whenComplete((_, failure) -> run.schedule(Duration.ZERO, () -> finishJob(failure)));
    if (choices.drawPercent(20)) {
      run.schedule(choices.drawDuration(1, 1000), () -> interruptJob(job));
    }
  }

  private void interruptJob(CompletableFuture<?> job) {
    if (!job.isDone()) {
      run.traceEvent("the back office loses power");
      run.coverage().countEvent("back-office job interrupted");
      host.killProcess();
      disk.losePower();
      host = run.simulator().startClient(1);
      source = connectToCluster();
      finishJob(null);
    }
  }

  private void finishJob(@Nullable Throwable failure) {
    if (failure != null
        && (!(failure.getCause() instanceof OperatorException)
            || failure.toString().contains("nothing was deleted"))) {
      throw new AssertionError("a back-office job failed: " + failure, failure);
    }
    jobRunning = false;
    scheduleJob();
  }

  private CompletableFuture<?> runJob(CalendarResponse ledger) {
    TradingCalendar calendar = ledger.calendar();
    int oldestDay = calendar.schedule().archivedDay() + 1;
    if (oldestDay < calendar.getOpenDay()
        && hasEveryReaderPassed(calendar.getClosedDay(oldestDay).closeEpoch())
        && choices.drawPercent(70)) {
      run.traceEvent("archiving day " + oldestDay);
      run.history().getTradingDays().allowArchiving(oldestDay);
      marketReaders.allowArchiving(
          getReportsThrough(calendar.getClosedDay(oldestDay).closeEpoch()), source::getAssetName);
      return new Archiver(source, getLoop(), 2).archiveNextDay(calendar, disk.getRoot());
    }
    if (choices.drawPercent(15)) {
      run.traceEvent("taking a backup");
      return new BackupWriter(
              source.getSession(),
              disk.getRoot().openSubdirectory("backup"),
              getLoop(),
              READ_TIMEOUT,
              1 << 20)
          .writeBackup();
    }
    if (choices.drawPercent(oldestDay == calendar.getOpenDay() ? 70 : 20)) {
      run.traceEvent("closing day " + calendar.getOpenDay());
      return new DayCommands(source).closeDay(calendar.getOpenDay(), 0);
    }
    long lastEpoch =
        choices
            .random()
            .nextLong(calendar.getLastArchivedDay().closeEpoch(), ledger.head().settledEpoch() + 1);
    var range =
        new EpochRange(
            choices.random().nextLong(calendar.getLastArchivedDay().closeEpoch(), lastEpoch + 1)
                + 1,
            lastEpoch);
    return new StatementReader(source).readStatement(drawFirm(), range).thenAccept(statements::add);
  }

  /** A reader that an archive overtakes is refused by design, which would end its checks. */
  private boolean hasEveryReaderPassed(long closeEpoch) {
    return source.getFirmCount() == reference.firms().getFirmCount()
        && workload.getTraders().stream()
            .allMatch(trader -> trader.getClient().hasReceivedEpoch(closeEpoch))
        && marketReaders.haveReceivedTrades(getReportsThrough(closeEpoch), source::getAssetName);
  }

  private List<Report> getReportsThrough(long lastEpoch) {
    return reference.reports().stream().filter(report -> report.epoch() <= lastEpoch).toList();
  }

  private int drawFirm() {
    return choices.drawInt(1, cluster.getConfig().firmCount());
  }

  private EventLoop getLoop() {
    return host.getEventLoop(0);
  }

  private ClusterHistory connectToCluster() {
    return new ClusterHistory(new OperatorSession(cluster::getConfig, getLoop()), READ_TIMEOUT);
  }
}
