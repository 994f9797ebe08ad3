package com.rivanne.cli.verification;

import com.rivanne.archive.DayCommands;
import com.rivanne.audit.AuditReport;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cli.history.AuditRunner;
import com.rivanne.cli.local.PlanOptions;
import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.Deployment;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.deployment.planning.ShardPlacement;
import com.rivanne.load.LoadReport;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.orchestration.faults.FaultKind;
import com.rivanne.orchestration.faults.FaultSchedule;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.verification.check.Checker;
import com.rivanne.verification.check.Verdict;
import com.rivanne.verification.event.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rivanne fault-test}. */
@Command(
    name = "fault-test",
    description = "Inject faults into a temporary cluster under load, and check every promise.")
public final class FaultTestCommand extends ClusterCommand {
  private static final int MAX_LOAD_RATE = 100_000_000;
  private static final Duration AUDIT_TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--faults",
      paramLabel = "N",
      description = "Faults to inject (default: ${DEFAULT-VALUE}).")
  int faultCount = 20;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description = "Start no round of faults after this time, to bound the data (default: 86400).")
  Duration maxDuration = Duration.ofDays(1);

  @Option(
      names = "--kinds",
      paramLabel = "KIND",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES} (default: all).")
  List<FaultKind> kinds = new ArrayList<>(List.of(FaultKind.values()));

  @Option(
      names = "--load-rate",
      paramLabel = "N",
      description = "Further requests per second from the load generator (default: 0).")
  int loadRate;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "New directory for the record and the nodes' logs (default: fault-test-SEED).")
  @Nullable Path outputOption;

  @Mixin RecordingOptions recordingOptions = new RecordingOptions();
  @Mixin PlanOptions planOptions = new PlanOptions();
  @Mixin FormatOption format = new FormatOption();

  private final List<String> failures = new ArrayList<>();
  private final FaultSchedule.Statistics statistics = new FaultSchedule.Statistics();
  private long loadRequestCount;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    Deployment deployment = planOptions.createPlan().createDeployment(Machine.detectResources());
    if (deployment.config().getNodes(Role.MATCHING).size() == ShardPlacement.REPLICA_COUNT) {
      kinds.removeIf(FaultKind.MOVE_REPLICAS::equals);
    }
    if (kinds.isEmpty()) {
      throw new InputException("--kinds move_replicas needs --matching-nodes 4 or more");
    }
    if (deployment.listZones().isEmpty()) {
      kinds.removeIf(FaultKind::needsZones);
    }
    if (kinds.isEmpty()) {
      throw new InputException("zone faults in --kinds need zones, and so --gateways 2 or more");
    }
    long seed = recordingOptions.seed;
    Path outputDirectory = outputOption != null ? outputOption : Path.of("fault-test-" + seed);
    if (!FileStatus.isMissingOrEmpty(outputDirectory)) {
      throw new InputException(outputDirectory + " is not empty");
    }
    Files.createDirectories(outputDirectory);
    Path recordFile = outputDirectory.resolve("record.jsonl.gz");
    printProgress("Starting a cluster in " + outputDirectory + " for --seed " + seed);
    AuditReport audit;
    try (var cluster =
        new TemporaryCluster(outputDirectory, deployment, TemporaryCluster.Links.PROXIED)) {
      try {
        cluster.startUntilReady();
        runTraffic(cluster, recordFile);
        audit = auditCluster(cluster);
      } finally {
        copyLogs(cluster, outputDirectory);
      }
    }
    printProgress("Checking " + recordFile);
    Verdict verdict = Checker.checkRecord(RecordFile.readEvents(recordFile));
    verdict.findViolatedPromises().forEach(promise -> failures.add(promise + " is violated"));
    printReport(
        new FaultTestReport(
            failures.isEmpty(), failures, seed, statistics, loadRequestCount, verdict, audit));
    return failures.isEmpty() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private void checkOptions() {
    recordingOptions.checkValues();
    InputException.checkMinimum("--faults", faultCount, 1);
    InputException.checkRange("--load-rate", loadRate, 0, MAX_LOAD_RATE);
  }

  private void runTraffic(TemporaryCluster cluster, Path recordFile)
      throws IOException, InterruptedException {
    ClientCredential credential = cluster.readClientCredential();
    long seed = recordingOptions.seed;
    try (var recording =
        new Recording(recordFile, credential, cluster.getOperatorSession(), recordingOptions)) {
      var days = new DayCommands(new ClusterHistory(cluster.getOperatorSession(), AUDIT_TIMEOUT));
      recording
          .getRecorder()
          .startClosingDays(
              day ->
                  days.closeDay(day, System.currentTimeMillis()).thenApply(EpochRange::lastEpoch));
      BackgroundLoad load =
          loadRate == 0
              ? null
              : new BackgroundLoad(credential, loadRate, seed, this::printProgress);
      // After the load has chosen its firms and instruments.
      var operator = new ClusterOperator(cluster.getOperatorSession());
      ClusterConfig initial = cluster.getConfig();
      recording
          .getRecorder()
          .startAdditions(
              Math.min(
                  ClusterConfig.MAX_FIRM_COUNT - initial.firmCount(),
                  ReferenceData.MAX_INSTRUMENT_COUNT - initial.instruments().size()),
              count -> operator.addFirmsAndInstruments(initial, count));
      try {
        new FaultSchedule(cluster, recording.getRecorder(), seed, statistics, this::printProgress)
            .runFaults(faultCount, kinds, maxDuration);
      } catch (CommandException exception) {
        // The record and the audit still show whether any answer was wrong.
        failures.add(String.valueOf(exception.getMessage()));
        printProgress("Stopping early: " + exception.getMessage());
      }
      if (load != null) {
        LoadReport report = load.stopLoad();
        loadRequestCount = report.burst().requestCount();
        report.violations().forEach(violation -> failures.add("load: " + violation));
      }
      printProgress("Resolving unknown results and reading all streams to their end");
    }
  }

  /** The audit can be the first to read a flipped bit, and so start the repair of that replica. */
  private AuditReport auditCluster(TemporaryCluster cluster)
      throws IOException, InterruptedException {
    int latentFlipCount = statistics.faultCounts().getOrDefault(FaultKind.BIT_FLIP.getLabel(), 0);
    printProgress("Auditing");
    AuditReport report = AuditRunner.runAudit(cluster.getOperatorSession(), AUDIT_TIMEOUT);
    while (!report.isPassed()
        && report.differenceCount() == 0
        && failures.isEmpty()
        && latentFlipCount-- > 0) {
      printProgress("Auditing again after a repair: " + report.findings().getFirst().description());
      cluster.startUntilReady();
      report = AuditRunner.runAudit(cluster.getOperatorSession(), AUDIT_TIMEOUT);
    }
    report.findings().forEach(finding -> failures.add("audit: " + finding.description()));
    cluster.findCrashedNodes().forEach(node -> failures.add(node.name() + " is not running"));
    return report;
  }

  private static void copyLogs(TemporaryCluster cluster, Path outputDirectory) throws IOException {
    for (NodeConfig node : cluster.getConfig().nodes()) {
      Path logFile = cluster.getDirectory().getLogFile(node.name());
      if (Files.exists(logFile)) {
        Files.copy(logFile, outputDirectory.resolve(node.name() + ".log"));
      }
    }
  }

  private void printReport(FaultTestReport report) {
    new VerdictPrinter(format.getFormat(), getOut(), getErr()).printVerdict(report.check(), report);
    report.failures().forEach(failure -> getErr().println("Failure: " + failure));
    getErr()
        .printf(
            "%s: %d faults, %,d recorded attempts, %,d load requests, %,d audited fills%n",
            report.passed() ? "Passed" : "FAILED",
            statistics.countFaults(),
            report.check().coverage().getOrDefault("attempt", 0L),
            report.loadRequestCount(),
            report.audit().settledFillCount());
  }

  /** The time of day relates a line to the nodes' logs. */
  private void printProgress(String message) {
    getErr().printf("%tT.%<tL %s%n", LocalTime.now(ZoneId.systemDefault()), message);
  }
}
