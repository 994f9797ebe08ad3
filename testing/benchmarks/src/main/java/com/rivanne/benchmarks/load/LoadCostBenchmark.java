package com.rivanne.benchmarks.load;

import com.rivanne.load.ClusterAccess;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.LoadRun;
import com.rivanne.load.PhaseReport;
import com.rivanne.load.RunObserver;
import com.rivanne.load.warmup.PrivateVenue;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.transport.Endpoint;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Prints the CPU time of the load generator and the client library for each request, without
 * sockets and TLS. One loop sends a sixth of a workload to a {@link PrivateVenue}, and each timed
 * round repeats that run against the recorded answers. Arguments: a workload, a round count and,
 * optionally, the number of connections.
 */
public final class LoadCostBenchmark {
  private static final int LOOP_COUNT = 6;
  private static final double BURST_DURATION_S = 3;

  private LoadCostBenchmark() {}

  public static void main(String[] arguments) {
    Workload full = WorkloadLoader.loadWorkload(arguments[0]);
    Workload workload =
        full.withRate(full.rate() / LOOP_COUNT)
            .withRestingOrders(full.restingOrders() / LOOP_COUNT)
            .withBurstDuration(BURST_DURATION_S);
    LoadOptions options =
        LoadOptions.DEFAULT.withConnectionCount(
            arguments.length > 2 ? Integer.parseInt(arguments[2]) : 256 / LOOP_COUNT);
    Queue<byte[]> answers = recordAnswers(workload, options);
    for (int round = 0; round < Integer.parseInt(arguments[1]); round++) {
      System.gc();
      long costNs = runWorkload(workload, options, new LoopbackLoop(new ArrayDeque<>(answers)));
      System.out.println(costNs + " ns/request");
    }
  }

  private static Queue<byte[]> recordAnswers(Workload workload, LoadOptions options) {
    Queue<byte[]> answers = new ArrayDeque<>();
    LoopbackLoop loop = new LoopbackLoop(answers);
    PrivateVenue venue = new PrivateVenue(64, 2400, 40_000 / LOOP_COUNT);
    loop.setServer(venue.startServing(loop, Duration.ofMillis(100), Duration.ofNanos(100_000)));
    runWorkload(workload, options, loop);
    return answers;
  }

  /** Returns the CPU time from the end of the filling on, for each request. */
  private static long runWorkload(Workload workload, LoadOptions options, LoopbackLoop loop) {
    var cluster = new ClusterAccess(List.of(new Endpoint.ClientPort("loopback", 1)), "token");
    long[] startNs = new long[1];
    CompletableFuture<LoadReport> run =
        new LoadRun(cluster, workload, options)
            .start(
                List.of(loop),
                new RunObserver() {
                  @Override
                  public void onProgress(LoadProgress progress) {}

                  @Override
                  public void onBooksFilled() {
                    startNs[0] = readCpuTimeNs();
                  }
                });
    while (!run.isDone()) {
      loop.runIteration();
    }
    LoadReport report = run.join();
    if (!report.verified()) {
      throw new IllegalStateException("verification failed: " + report.violations());
    }
    long requestCount = report.phases().stream().mapToLong(PhaseReport::requestCount).sum();
    return (readCpuTimeNs() - startNs[0]) / requestCount;
  }

  private static long readCpuTimeNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
