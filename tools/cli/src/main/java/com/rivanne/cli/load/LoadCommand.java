package com.rivanne.cli.load;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.rivanne.cli.common.AuctionOperator;
import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.output.JsonOutput;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.InvalidWorkloadException;
import com.rivanne.load.workload.Settings;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code load} command. */
@Command(
    name = "load",
    description = "Run a workload against the cluster, and measure and verify the answers.")
public final class LoadCommand extends ClusterCommand {
  private static final Duration AUCTION_TIMEOUT = Duration.ofSeconds(15);

  @Parameters(
      paramLabel = "WORKLOAD",
      description = "open, quoting, news, normal, opening-auction or a TOML file.")
  String workloadName = "";

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Requests per second in the burst (default: the workload's).")
  @Nullable Double rate;

  @Option(
      names = "--seed",
      paramLabel = "S",
      description = "Seed of the traffic (default: a new one).")
  long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--duration",
      converter = SecondsConverter.class,
      paramLabel = "SECONDS",
      description =
          "Length of the burst; the other phases scale with it (default: the workload's).")
  @Nullable Duration burstDuration;

  @Option(
      names = "--resting-orders",
      paramLabel = "N",
      description = "Orders that fill the books before the first phase (default: the workload's).")
  @Nullable Integer restingOrders;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "Connections to gateways (default: ${DEFAULT-VALUE}).")
  int connectionCount = LoadOptions.DEFAULT.connectionCount();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description =
          "Event loops (default: one per 20,000 requests/s, at most an eighth of the cores).")
  @Nullable Integer threadCount;

  @Option(
      names = "--send-interval",
      paramLabel = "MICROSECONDS",
      description =
          "How often due requests are sent; the wait counts as latency (default: ${DEFAULT-VALUE}).")
  int sendIntervalUs = (int) TimeUnit.MICROSECONDS.convert(LoadOptions.DEFAULT.sendInterval());

  @Option(
      names = "--timeout",
      converter = SecondsConverter.class,
      paramLabel = "SECONDS",
      description = "How long to wait for the cluster before and after the phases (default: 60).")
  Duration timeout = LoadOptions.DEFAULT.timeout();

  @Option(
      names = "--reserve",
      paramLabel = "N",
      description = "Leave the last N firms and instruments to others; 'record' needs 64.")
  int reservedCount;

  @Option(
      names = "--processes",
      paramLabel = "N",
      description = "Share the run with N - 1 'join-load' processes, and merge their results.")
  int processCount = 1;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where those processes join (default: ${DEFAULT-VALUE}).")
  String listenAddress = "0.0.0.0:7100";

  @Mixin FormatOption format = new FormatOption(OutputFormat.JSON);

  @Override
  public Integer call() throws IOException {
    Workload workload;
    LoadOptions options;
    try {
      workload = loadWorkload();
      Duration sendInterval = Duration.of(sendIntervalUs, ChronoUnit.MICROS);
      options = new LoadOptions(seed, connectionCount, sendInterval, timeout, reservedCount);
      Settings.checkRange("--processes", processCount, 1, 500);
    } catch (InvalidWorkloadException | IllegalArgumentException exception) {
      throw new InputException(String.valueOf(exception.getMessage()), exception);
    }
    int loopCount = threadCount == null ? chooseThreadCount(workload) : threadCount;
    LoadRunner runner = LoadRunner.createForOperator(getClusterDirectory(), loopCount);
    getErr()
        .println("Running " + workloadName + " with --seed " + seed + " --threads " + loopCount);
    LoadWarmUp.warmUp(
        workload,
        new CertificateFiles(getClusterDirectory()).readCredential(NodeCredential.OPERATOR_NAME));
    LoadReport report =
        workload.hasOpeningAuction()
            ? runWithAuctions(runner, workload, options)
            : runWorkload(runner, workload, options);

    printReport(report);
    report.violations().forEach(violation -> getErr().println("verification failed: " + violation));
    if (!report.scheduleCompleted()) {
      getErr().println("the rate was too high: requests were still unsent at the timeout");
    }
    return report.verified() && report.scheduleCompleted() ? ExitCode.SUCCESS : ExitCode.FAILURE;
  }

  private int chooseThreadCount(Workload workload) {
    return processCount == 1
        ? LoadRunner.chooseThreadCount(workload)
        : LoadRunner.chooseThreadCountForOwnHost();
  }

  private LoadReport runWithAuctions(LoadRunner runner, Workload workload, LoadOptions options)
      throws IOException {
    try (OperatorConnection connection =
        OperatorConnection.openWithListing(getClusterDirectory(), AUCTION_TIMEOUT)) {
      var auctions =
          new AuctionOperator(connection.getSession(), AUCTION_TIMEOUT, getErr()::println);
      return runWorkload(runner.withAuctions(auctions), workload, options);
    }
  }

  private LoadReport runWorkload(LoadRunner runner, Workload workload, LoadOptions options)
      throws IOException {
    Consumer<LoadProgress> printer = progress -> getErr().println(progress.formatLine());
    if (processCount == 1) {
      return runner.runWorkload(workload, options, printer);
    }
    CoordinatorAddress address = CoordinatorAddress.parse(listenAddress, getClusterDirectory());
    getErr().println("Waiting on " + listenAddress + " for " + (processCount - 1) + " to join");
    return runner.coordinateRun(workload, options, printer, address, processCount - 1);
  }

  private Workload loadWorkload() {
    Workload workload = WorkloadLoader.loadWorkload(workloadName);
    if (rate != null) {
      workload = workload.withRate(rate);
    }
    if (restingOrders != null) {
      workload = workload.withRestingOrders(restingOrders);
    }
    if (burstDuration != null) {
      workload = workload.withBurstDuration(burstDuration.toNanos() / 1e9);
    }
    return workload;
  }

  private void printReport(LoadReport report) {
    if (format.getFormat() == OutputFormat.JSON) {
      JsonOutput.printDocument(getOut(), report);
      return;
    }
    List<Map<String, Object>> rows =
        JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build()
            .convertValue(report.phases(), new TypeReference<List<Map<String, Object>>>() {});
    rows.forEach(row -> row.put("verified", report.verified()));
    String[] columnNames = rows.getFirst().keySet().toArray(String[]::new);
    try (RowWriter writer = format.getFormat().openRowWriter(getOut(), columnNames)) {
      rows.forEach(row -> writer.writeRow(row.values().toArray()));
    }
  }
}
