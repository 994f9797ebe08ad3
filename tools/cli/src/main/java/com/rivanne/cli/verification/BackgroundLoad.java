package com.rivanne.cli.verification;

import com.rivanne.cli.load.LoadRunner;
import com.rivanne.client.ClientCredential;
import com.rivanne.load.LoadOptions;
import com.rivanne.load.LoadProgress;
import com.rivanne.load.LoadReport;
import com.rivanne.load.workload.Phase;
import com.rivanne.load.workload.Workload;
import com.rivanne.load.workload.WorkloadLoader;
import com.rivanne.verification.recorder.Recorder;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The burst of the {@code open} workload on all firms and instruments that are not recorded. */
final class BackgroundLoad {
  private static final String PHASE_NAME = "burst";
  private static final Duration MAX_DURATION = Duration.ofDays(1);
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int PROGRESS_INTERVAL_S = 5;

  private final Consumer<String> progress;
  private final CompletableFuture<LoadProgress> burstStart = new CompletableFuture<>();
  private final CompletableFuture<LoadReport> report;
  private volatile boolean stopRequested;

  /** Returns once the books are filled and the burst runs. */
  BackgroundLoad(ClientCredential credential, int rate, long seed, Consumer<String> progress) {
    this.progress = progress;
    Workload workload = createWorkload(rate);
    LoadOptions defaults = LoadOptions.DEFAULT;
    var options =
        new LoadOptions(
            seed,
            defaults.connectionCount(),
            defaults.sendInterval(),
            TIMEOUT,
            Recorder.RESERVED_COUNT);
    var runner = new LoadRunner(credential, LoadRunner.chooseThreadCount(workload));
    report =
        CompletableFuture.supplyAsync(
            () -> runner.runWorkload(workload, options, this::onProgress, () -> stopRequested),
            Thread::startVirtualThread);
    CompletableFuture.anyOf(burstStart, report).join();
  }

  /** Blocks until every request is final and settled. */
  LoadReport stopLoad() {
    stopRequested = true;
    return report.join();
  }

  private void onProgress(LoadProgress second) {
    if (second.activity().equals(PHASE_NAME)) {
      burstStart.complete(second);
    }
    if (second.elapsedS() % PROGRESS_INTERVAL_S == 0) {
      progress.accept("Load: " + second.formatLine());
    }
  }

  private static Workload createWorkload(int rate) {
    Workload open = WorkloadLoader.loadWorkload("open");
    var burst =
        new Phase(
            PHASE_NAME,
            (double) MAX_DURATION.toSeconds(),
            1,
            open.phases().get(open.findBurstIndex()).flow());
    return new Workload(
        open.version(),
        rate,
        Math.min(rate, open.restingOrders()),
        /* auctionOverlapTicks= */ 0,
        open.firmOptions(),
        List.of(burst));
  }
}
