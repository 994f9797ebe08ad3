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
 * Sends bursts through a {@link PrivateCluster}, and every kind of traffic while shards move,
 * sessions reconnect, credit limits change and event loops stall. A ledger node runs {@link
 * LedgerWarmUp} instead. See journal/decisions/performance/deoptimization.md.
 */
public final class NodeWarmUp implements WarmUp {
  // Each round has a new cluster. The code that the last compiles has thus seen a start, a shutdown
  // and faults, and survives the end of the warm-up. The first makes the second fast enough to
  // reach all its phases.
  static final List<Round> ROUNDS =
      List.of(
          new Round("warm-up-bursts.toml", Duration.ofSeconds(12), /* hasFaults= */ false),
          new Round("warm-up.toml", Duration.ofSeconds(10), /* hasFaults= */ true),
          new Round("warm-up-bursts.toml", Duration.ofSeconds(8), /* hasFaults= */ false));

  private static final Duration OPERATOR_TIMEOUT = Duration.ofSeconds(15);
  private static final int WORKLOAD_REPEAT_COUNT = 10;

  private final boolean sharedLinks;

  /**
   * The load of one private cluster.
   *
   * @param hasFaults whether it has forced moves, closed sessions, credit limits and long stalls,
   *     whose retries keep the rate too low for a burst
   */
  record Round(String workloadName, Duration duration, boolean hasFaults) {
    Workload readWorkload() throws IOException {
      return WorkloadLoader.parseWorkload(
          workloadName,
          IOUtils.toString(NodeWarmUp.class.getResource(workloadName), StandardCharsets.UTF_8));
    }
  }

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
    for (Round round : ROUNDS) {
      Workload workload = repeatPhases(round.readWorkload());
      runRound(role, Files.createTempDirectory(directory, "round-"), workload, round);
    }
  }

  /** Returns nothing if {@code workload} is still running after the duration of {@code round}. */
  Optional<LoadReport> runRound(Role role, Path directory, Workload workload, Round round)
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
            if (round.hasFaults()) {
              cluster.runStep();
              credit.runStep();
            }
          };
      return new StallingLoad(credential, cluster.listEventLoops(), step, auctions, failure)
          .runWorkload(workload, round.duration(), /* hasLongStalls= */ round.hasFaults());
    }
  }

  private static Workload repeatPhases(Workload workload) {
    List<Phase> phases =
        Collections.nCopies(WORKLOAD_REPEAT_COUNT, workload.phases()).stream()
            .flatMap(List::stream)
            .toList();
    return workload.withPhases(phases);
  }
}
