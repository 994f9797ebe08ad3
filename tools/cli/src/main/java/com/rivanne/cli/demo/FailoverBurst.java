package com.rivanne.cli.demo;

import com.rivanne.cli.load.LoadRunner;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.CommandException;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.Workload;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a workload, and kills and restarts a matching node during its burst. Used once. */
final class FailoverBurst {
  private static final int KILL_TIME_S = 5;
  private static final int RESTART_TIME_S = 9;
  private static final int CONNECTIONS_PER_THREAD = 8;
  private static final int POLL_INTERVAL_MS = 50;
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  private final TemporaryCluster cluster;
  private final DemoDisplay display;
  private int elapsedS;
  private int burstElapsedS;
  private @Nullable KilledLeader killedLeader;

  FailoverBurst(TemporaryCluster cluster, DemoDisplay display) {
    this.cluster = cluster;
    this.display = display;
  }

  LoadReport runWorkload(Workload workload) throws IOException, InterruptedException {
    int threadCount = LoadRunner.chooseThreadCount(workload);
    LoadRunner runner = new LoadRunner(cluster.readClientCredential(), threadCount);
    LoadOptions options =
        LoadOptions.DEFAULT.withConnectionCount(threadCount * CONNECTIONS_PER_THREAD);
    // Progress arrives on an event loop, which must not wait for a process or for the terminal.
    BlockingQueue<LoadProgress> updates = new LinkedBlockingQueue<>();
    CompletableFuture<LoadReport> report =
        CompletableFuture.supplyAsync(
            () -> runner.runWorkload(workload, options, updates::add), Thread::startVirtualThread);
    while (!report.isDone() || !updates.isEmpty()) {
      LoadProgress progress = updates.poll(POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      if (progress != null && hasPhase(workload, progress.activity())) {
        handleProgress(progress);
      }
    }
    return report.join();
  }

  KilledLeader getKilledLeader() {
    if (killedLeader == null) {
      throw new CommandException("the burst ended before a leader could be killed");
    }
    return killedLeader;
  }

  private static boolean hasPhase(Workload workload, String name) {
    return workload.phases().stream().anyMatch(phase -> phase.name().equals(name));
  }

  private void handleProgress(LoadProgress progress) throws IOException {
    // The first interval includes the end of the filling of the books.
    if (elapsedS > 0) {
      display.printProgress(elapsedS, progress);
    }
    elapsedS++;
    if (!progress.activity().equals(DemoWorkload.BURST_PHASE)) {
      return;
    }
    burstElapsedS++;
    if (burstElapsedS == KILL_TIME_S) {
      killedLeader = killBusiestLeader();
      display.printKill(killedLeader);
    } else if (burstElapsedS == RESTART_TIME_S) {
      cluster.launchNode(getKilledLeader().node());
      display.printRestart(getKilledLeader());
    }
  }

  private KilledLeader killBusiestLeader() {
    Map.Entry<NodeConfig, Long> busiest =
        cluster.collectStatus(STATUS_TIMEOUT).getShards().stream()
            .flatMap(shard -> shard.findLeader().stream())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
            .entrySet()
            .stream()
            .max(Map.Entry.comparingByValue())
            .orElseThrow(() -> new CommandException("no shard has a leader"));
    cluster.killNodes(List.of(busiest.getKey()));
    return new KilledLeader(busiest.getKey(), busiest.getValue());
  }
}
