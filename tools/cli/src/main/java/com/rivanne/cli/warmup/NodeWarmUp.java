package com.rivanne.cli.warmup;

import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.Role;
import com.rivanne.load.ClusterAccess;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadReport;
import com.rivanne.load.LoadRun;
import com.rivanne.load.workload.Phase;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.server.WarmUp;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.NettyEventLoops;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.apache.commons.io.IOUtils;

/**
 * Sends every kind of traffic through a {@link PrivateCluster}, while shards move and event loops
 * stall. See journal/deoptimization.md.
 */
public final class NodeWarmUp implements WarmUp {
  // Each round has a new cluster. The code that the second compiles has thus seen a start and a
  // shutdown, and survives the end of the warm-up.
  private static final List<Duration> ROUND_DURATIONS =
      List.of(Duration.ofSeconds(4), Duration.ofSeconds(10));
  private static final int WORKLOAD_REPEAT_COUNT = 10;
  private static final int CONNECTION_COUNT = 32;
  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final Duration SHORT_STALL = Duration.ofMillis(20);
  // Outlasts an election timeout, and several epochs.
  private static final Duration LONG_STALL = Duration.ofMillis(450);
  private static final int STEPS_PER_LONG_STALL = 10;

  private final RandomGenerator random = new SplittableRandom();
  private final boolean sharedLinks;
  private int stepCount;

  /**
   * {@code sharedLinks} must be that of the real cluster, whose transport code is to be compiled.
   */
  public NodeWarmUp(boolean sharedLinks) {
    this.sharedLinks = sharedLinks;
  }

  @Override
  public void runWarmUp(Role role, Path directory)
      throws IOException, InterruptedException, ExecutionException {
    Workload workload = repeatPhases(readWorkload());
    try {
      for (Duration duration : ROUND_DURATIONS) {
        runRound(role, Files.createTempDirectory(directory, "round-"), workload, duration);
      }
    } finally {
      // Frees the clusters' memory, and closes their files.
      System.gc();
    }
  }

  /** Returns nothing if {@code workload} is still running after {@code duration}. */
  Optional<LoadReport> runRound(Role role, Path directory, Workload workload, Duration duration)
      throws IOException, InterruptedException, ExecutionException {
    CompletableFuture<LoadReport> failure = new CompletableFuture<>();
    try (var cluster =
        new PrivateCluster(directory, role, sharedLinks, failure::completeExceptionally)) {
      ClientCredential credential = cluster.startNodes();
      try (var loadLoops =
          NettyEventLoops.createForClient(
              "load", 1, credential.authority(), failure::completeExceptionally)) {
        var run =
            new LoadRun(
                new ClusterAccess(credential.gateways(), credential.token()),
                workload,
                LoadOptions.DEFAULT.withConnectionCount(CONNECTION_COUNT));
        CompletableFuture<LoadReport> report =
            run.start(loadLoops.getEventLoops(), _ -> {})
                .applyToEither(failure, Function.identity());
        List<EventLoop> loops = new ArrayList<>(cluster.listEventLoops());
        loops.addAll(loadLoops.getEventLoops());
        long startNs = System.nanoTime();
        while (!report.isDone() && System.nanoTime() - startNs < duration.toNanos()) {
          Thread.sleep(STEP_INTERVAL);
          cluster.moveShards(random);
          stallNextLoop(loops);
        }
        return report.isDone() ? Optional.of(report.get()) : Optional.empty();
      }
    }
  }

  static Workload readWorkload() throws IOException {
    String name = "warm-up.toml";
    return WorkloadLoader.parseWorkload(
        name, IOUtils.toString(NodeWarmUp.class.getResource(name), StandardCharsets.UTF_8));
  }

  /** Causes backlogs, full buffers and timeouts. The loops get the long stalls in turn. */
  private void stallNextLoop(List<EventLoop> loops) {
    boolean isLong = ++stepCount % STEPS_PER_LONG_STALL == 0;
    int loopIndex =
        isLong ? stepCount / STEPS_PER_LONG_STALL % loops.size() : random.nextInt(loops.size());
    long stallNs = (isLong ? LONG_STALL : SHORT_STALL).toNanos();
    loops.get(loopIndex).execute(() -> LockSupport.parkNanos(stallNs));
  }

  private static Workload repeatPhases(Workload workload) {
    List<Phase> phases =
        Collections.nCopies(WORKLOAD_REPEAT_COUNT, workload.phases()).stream()
            .flatMap(List::stream)
            .toList();
    return new Workload(
        workload.version(),
        workload.rate(),
        workload.restingOrders(),
        workload.firmOptions(),
        phases);
  }
}
