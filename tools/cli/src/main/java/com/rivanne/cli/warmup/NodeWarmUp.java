package com.rivanne.cli.warmup;

import com.rivanne.cli.common.AuctionOperator;
import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.Role;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.Phase;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.operator.OperatorSession;
import com.rivanne.server.WarmUp;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.IOUtils;

/**
 * Sends every kind of traffic through a {@link PrivateCluster}, while shards move, sessions
 * reconnect, credit limits change and event loops stall. A ledger node runs {@link LedgerWarmUp}
 * instead. See journal/decisions/performance/deoptimization.md.
 */
public final class NodeWarmUp implements WarmUp {
  // Each round has a new cluster. The code that the second compiles has thus seen a start and a
  // shutdown, and survives the end of the warm-up.
  private static final List<Duration> ROUND_DURATIONS =
      List.of(Duration.ofSeconds(4), Duration.ofSeconds(10));
  private static final Duration OPERATOR_TIMEOUT = Duration.ofSeconds(15);
  private static final int WORKLOAD_REPEAT_COUNT = 10;

  private final boolean sharedLinks;

  /**
   * {@code sharedLinks} must be that of the real cluster, whose transport code is to be compiled.
   */
  public NodeWarmUp(boolean sharedLinks) {
    this.sharedLinks = sharedLinks;
  }

  @Override
  public void runWarmUp(Role role, Path directory) throws IOException, InterruptedException {
    if (role == Role.LEDGER) {
      LedgerWarmUp.runRounds(directory);
      return;
    }
    Workload workload = repeatPhases(readWorkload());
    for (Duration duration : ROUND_DURATIONS) {
      runRound(role, Files.createTempDirectory(directory, "round-"), workload, duration);
    }
  }

  /** Returns nothing if {@code workload} is still running after {@code duration}. */
  Optional<LoadReport> runRound(Role role, Path directory, Workload workload, Duration duration)
      throws IOException, InterruptedException {
    CompletableFuture<LoadReport> failure = new CompletableFuture<>();
    try (var cluster =
        new PrivateCluster(directory, role, sharedLinks, failure::completeExceptionally)) {
      ClientCredential credential = cluster.startNodes();
      OperatorSession operator = cluster.connectOperator();
      var auctions = new AuctionOperator(operator, OPERATOR_TIMEOUT, _ -> {});
      var credit = new CreditToggler(operator, OPERATOR_TIMEOUT);
      Runnable step =
          () -> {
            cluster.runStep();
            credit.runStep();
          };
      return new StallingLoad(credential, cluster.listEventLoops(), step, auctions, failure)
          .runWorkload(workload, duration);
    }
  }

  static Workload readWorkload() throws IOException {
    String name = "warm-up.toml";
    return WorkloadLoader.parseWorkload(
        name, IOUtils.toString(NodeWarmUp.class.getResource(name), StandardCharsets.UTF_8));
  }

  private static Workload repeatPhases(Workload workload) {
    List<Phase> phases =
        Collections.nCopies(WORKLOAD_REPEAT_COUNT, workload.phases()).stream()
            .flatMap(List::stream)
            .toList();
    return workload.withPhases(phases);
  }
}
