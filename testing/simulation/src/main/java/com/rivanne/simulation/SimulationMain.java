package com.rivanne.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs a range of seeds in parallel. */
@Command(
    name = "simulate",
    showDefaultValues = true,
    description = "Runs a whole cluster under seeded faults, and checks every promise.")
public final class SimulationMain implements Callable<Integer> {
  // A run with a schedule takes several times as long as one without.
  private static final int SCHEDULED_SEED_INTERVAL = 10;

  @Option(
      names = "--scheduled",
      description =
          "Run each seed only with a trading schedule. By default, every tenth does both.")
  private boolean onlyScheduled;

  @Option(names = "--seed", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds.")
  private long seedCount = 1;

  @Option(names = "--threads", description = "The number of seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print faults, node logs and stack traces.")
  private boolean tracing;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean helpRequested;

  private final AtomicLong startedCount = new AtomicLong();
  private final Coverage coverage = new Coverage();
  private long passedCount;
  private long fingerprintSum;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationMain()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      System.err.printf("--count %d and --threads %d must be positive%n", seedCount, threadCount);
      return ExitCode.USAGE;
    }
    if (tracing) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "debug");
    }
    long startTimeNs = System.nanoTime();
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        threads.execute(this::runSeeds);
      }
    }
    coverage.getCounts().forEach((event, count) -> System.out.printf("%,15d  %s%n", count, event));
    System.out.printf(
        "%d of %d seeds passed in %.1f s, fingerprint %016x%n",
        passedCount, seedCount, (System.nanoTime() - startTimeNs) / 1e9, fingerprintSum);
    return passedCount == seedCount ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void runSeeds() {
    for (long offset = startedCount.getAndIncrement();
        offset < seedCount;
        offset = startedCount.getAndIncrement()) {
      long seed = firstSeed + offset;
      try {
        recordOutcomes(runSeed(seed));
      } catch (AssertionError | RuntimeException failure) {
        System.err.println("seed " + seed + " failed: " + failure);
        if (tracing) {
          failure.printStackTrace();
        }
      }
    }
  }

  private List<Simulation.Outcome> runSeed(long seed) {
    Consumer<String> trace = tracing ? System.err::println : _ -> {};
    List<Simulation.Outcome> outcomes = new ArrayList<>();
    if (!onlyScheduled) {
      outcomes.add(Simulation.runSeed(seed, trace));
    }
    if (onlyScheduled || seed % SCHEDULED_SEED_INTERVAL == 0) {
      outcomes.add(ScheduledSimulation.runSeed(seed, trace));
    }
    return outcomes;
  }

  private synchronized void recordOutcomes(List<Simulation.Outcome> outcomes) {
    passedCount++;
    for (Simulation.Outcome outcome : outcomes) {
      fingerprintSum += outcome.fingerprint();
      coverage.addCounts(outcome.coverage());
    }
  }
}
