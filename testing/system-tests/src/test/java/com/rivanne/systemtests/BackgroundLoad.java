package com.rivanne.systemtests;

import static com.rivanne.systemtests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cli.load.LoadRunner;
import com.rivanne.client.ClientCredential;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.PhaseReport;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The verifying load generator, with duplicate requests, until it is told to stop. */
final class BackgroundLoad {
  private static final Workload WORKLOAD =
      WorkloadLoader.parseWorkload(
          "system test",
          """
          rate = 2_000
          resting_orders = 5_000
          flow.retries = { in_flight_share = 0.02, any_age_share = 0.02 }
          phases = [{ name = "burst", duration_s = 600 }]
          """);

  private final CompletableFuture<LoadReport> report;
  private volatile boolean sending;
  private volatile boolean stopRequested;

  BackgroundLoad(ClientCredential credential) {
    this(credential, /* reservedCount= */ 0);
  }

  /** Leaves the last {@code reservedCount} firms and instruments to the test. */
  BackgroundLoad(ClientCredential credential, int reservedCount) {
    var options =
        new LoadOptions(
            /* seed= */ 1,
            /* connectionCount= */ 8,
            Duration.ofMillis(10),
            Polling.TIMEOUT,
            reservedCount);
    LoadRunner runner = new LoadRunner(credential, 1);
    report =
        CompletableFuture.supplyAsync(
            () -> runner.runWorkload(WORKLOAD, options, this::recordProgress, () -> stopRequested),
            Thread::startVirtualThread);
  }

  void waitUntilSending() throws InterruptedException {
    waitUntil("the load runs", () -> sending || report.isDone());
    assertThat(report).isNotDone();
  }

  void requestStop() {
    stopRequested = true;
  }

  /** Waits until every request has a final result and every fill has settled. Idempotent. */
  PhaseReport stopAndVerify() {
    requestStop();
    assertThat(report.join().violations()).isEmpty();
    assertThat(report.join().burst().fillsPerRequest()).isPositive();
    return report.join().burst();
  }

  private void recordProgress(LoadProgress progress) {
    sending = progress.activity().equals("burst");
  }
}
