package com.rivanne.orchestration.faults;

import com.rivanne.console.CommandException;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import com.rivanne.verification.recorder.Recorder;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Runs rounds of up to three overlapping faults, each followed by healing. Used once. */
public final class FaultSchedule {
  private static final int MAX_OVERLAPPING_FAULTS = 3;
  private static final int MAX_SHORT_FAULT_MS = 4000;
  // Outlasts the settlement window and the client's request timeout.
  private static final int LONG_FAULT_MS = 13_000;
  private static final int MAX_HEALTHY_MS = 2000;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_PROGRESS_LINE = 50;

  private final TemporaryCluster cluster;
  private final Recorder recorder;
  private final Consumer<String> progress;
  private final Random random;
  private final FaultInjector injector;
  private final Statistics statistics;

  /**
   * What the schedule has done so far.
   *
   * @param faultCounts confirmed faults by kind
   * @param tradingResumedMs for each healing, the time until every instrument decided a new order
   * @param recoveredMs for each healing, the time until the status also showed no problem
   */
  public record Statistics(
      Map<String, Integer> faultCounts, List<Long> tradingResumedMs, List<Long> recoveredMs) {
    public Statistics() {
      this(new TreeMap<>(), new ArrayList<>(), new ArrayList<>());
    }

    public int countFaults() {
      return faultCounts.values().stream().mapToInt(Integer::intValue).sum();
    }
  }

  public FaultSchedule(
      TemporaryCluster cluster,
      Recorder recorder,
      long seed,
      Statistics statistics,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.recorder = recorder;
    this.statistics = statistics;
    this.progress = progress;
    random = Random.from(new SplittableRandom(seed));
    injector = new FaultInjector(cluster, splitRandom());
  }

  /** Throws {@link CommandException} if a node exits by itself, or the cluster does not recover. */
  public void runFaults(int faultCount, List<FaultKind> kinds, Duration maxDuration)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    boolean recovered = true;
    while (statistics.countFaults() < faultCount
        && measureElapsedMs(startNs) < maxDuration.toMillis()) {
      Thread.sleep(random.nextInt(MAX_HEALTHY_MS));
      int overlapCount = 1 + random.nextInt(MAX_OVERLAPPING_FAULTS);
      for (int index = 0; index < overlapCount && statistics.countFaults() < faultCount; index++) {
        injectFault(kinds.get(random.nextInt(kinds.size())));
        Thread.sleep(random.nextInt(12) == 0 ? LONG_FAULT_MS : random.nextInt(MAX_SHORT_FAULT_MS));
      }
      injector.healFaults(splitRandom());
      progress.accept("Healed");
      // Otherwise the next round hits nodes that are still recovering.
      recovered = random.nextInt(4) > 0;
      if (recovered) {
        waitForRecovery();
      }
    }
    if (!recovered) {
      waitForRecovery();
    }
  }

  private void injectFault(FaultKind kind) throws IOException, InterruptedException {
    String target = injector.injectFault(kind, splitRandom()).orElse(null);
    if (target == null) {
      progress.accept("Not counted: " + kind.getLabel() + " had no observed effect");
      return;
    }
    statistics.faultCounts().merge(kind.getLabel(), 1, Integer::sum);
    recorder.recordFault(kind.getLabel() + " " + target);
    progress.accept("Fault " + statistics.countFaults() + ": " + kind.getLabel() + " " + target);
  }

  private void waitForRecovery() throws InterruptedException {
    long startNs = System.nanoTime();
    CompletableFuture<Long> tradingResumedMs =
        recorder.recordHealing().thenApply(_ -> measureElapsedMs(startNs));
    for (int pollCount = 1; ; pollCount++) {
      injector.checkNoCrash();
      List<String> problems =
          new ArrayList<>(cluster.collectStatus(STATUS_TIMEOUT).describeProblems());
      if (!tradingResumedMs.isDone()) {
        problems.add("new orders get no final result");
      }
      if (problems.isEmpty()) {
        break;
      }
      if (measureElapsedMs(startNs) > RECOVERY_TIMEOUT.toMillis()) {
        throw new CommandException(
            "not recovered after "
                + RECOVERY_TIMEOUT.toSeconds()
                + " s: "
                + String.join("; ", problems));
      }
      if (pollCount % POLLS_PER_PROGRESS_LINE == 0) {
        progress.accept("Waiting: " + String.join("; ", problems));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    long recoveredMs = measureElapsedMs(startNs);
    statistics.tradingResumedMs().add(tradingResumedMs.join());
    statistics.recoveredMs().add(recoveredMs);
    progress.accept(
        "Trading after "
            + tradingResumedMs.join()
            + " ms, all nodes up after "
            + recoveredMs
            + " ms");
  }

  /** Keeps draws that depend on the cluster's state from shifting the rest of the schedule. */
  private Random splitRandom() {
    return new Random(random.nextLong());
  }

  private static long measureElapsedMs(long startNs) {
    return Duration.ofNanos(System.nanoTime() - startNs).toMillis();
  }
}
