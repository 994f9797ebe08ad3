package com.rivanne.server;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node that starts beside pinned event loops from delaying them. Touching its heap, loading
 * classes, compiling and catching up would take a dozen CPUs for several seconds. So all its
 * threads run on the CPUs that its own loops will get, until {@link LoopPinning} takes over. See
 * journal/decisions/consensus/restart-at-peak.md.
 */
public final class StartupConfinement {
  /** Changes no affinity. */
  static final StartupConfinement NONE = new StartupConfinement(new BitSet());

  private static final int MIN_OWN_CPU_COUNT = 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  // A node that cannot catch up on its own CPUs then gets the shared ones too.
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(45);

  // The claimed and the shared CPUs. Empty if the process is not confined.
  private final BitSet releasedCpus;

  private StartupConfinement(BitSet releasedCpus) {
    this.releasedCpus = releasedCpus;
  }

  /**
   * Returns the start of a command that runs a node's JVM, which touches its heap before any code
   * of the node runs, on the CPUs that stopped nodes have vacated. If those are fewer than two or
   * than the shared ones, it uses both kinds.
   */
  public static List<String> createJavaCommand(String javaPath) {
    try {
      CpuClaims claims = CpuClaims.getInstance();
      return createJavaCommand(javaPath, CpuClaims.getAllowedCpus(), claims.findUnclaimedCpus());
    } catch (IOException _) {
      // The node has the same failure, and logs it.
      return List.of(javaPath);
    }
  }

  static List<String> createJavaCommand(String javaPath, BitSet allowedCpus, BitSet unclaimedCpus) {
    if (unclaimedCpus.equals(allowedCpus) || unclaimedCpus.isEmpty()) {
      return List.of(javaPath);
    }
    String option = "-D" + CpuClaims.ALLOWED_CPUS_PROPERTY + "=" + formatCpus(allowedCpus);
    BitSet vacantCpus = CpuClaims.selectClaimableCpus(allowedCpus);
    vacantCpus.and(unclaimedCpus);
    int minVacantCount = Math.max(MIN_OWN_CPU_COUNT, Math.ceilDiv(unclaimedCpus.cardinality(), 2));
    BitSet cpus = vacantCpus.cardinality() >= minVacantCount ? vacantCpus : unclaimedCpus;
    return List.of("taskset", "--cpu-list", formatCpus(cpus), javaPath, option);
  }

  /**
   * Confines this process if another has claimed CPUs. With fewer than two CPUs of its own, it
   * stays on those that {@link #createJavaCommand} chose, or else uses the shared ones too.
   */
  static StartupConfinement confineProcess(int loopCount) {
    try {
      CpuClaims claims = CpuClaims.getInstance();
      BitSet releasedCpus = claims.findUnclaimedCpus();
      if (releasedCpus.equals(CpuClaims.getAllowedCpus())) {
        return NONE;
      }
      BitSet ownCpus = claims.claimCpus(LoopPinning.canPinLoops(loopCount) ? loopCount : 0);
      releasedCpus.or(ownCpus);
      if (ownCpus.cardinality() >= MIN_OWN_CPU_COUNT) {
        setProcessCpus(ownCpus);
      } else if (System.getProperty(CpuClaims.ALLOWED_CPUS_PROPERTY) == null) {
        setProcessCpus(releasedCpus);
      }
      return new StartupConfinement(releasedCpus);
    } catch (IOException e) {
      LoggerFactory.getLogger(StartupConfinement.class).warn("Cannot assign CPUs to threads", e);
      return NONE;
    }
  }

  /** Returns at once unless the process is confined. */
  void waitForCatchUp(BooleanSupplier isCaughtUp) throws InterruptedException {
    long startNs = System.nanoTime();
    while (!releasedCpus.isEmpty()
        && !isCaughtUp.getAsBoolean()
        && System.nanoTime() - startNs < CATCH_UP_TIMEOUT.toNanos()) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** A warm-up runs only while the venue is idle, and so may use the shared CPUs too. */
  WarmUp releaseBefore(WarmUp warmUp) {
    return (role, directory) -> {
      if (!releasedCpus.isEmpty()) {
        setProcessCpus(releasedCpus);
      }
      warmUp.runWarmUp(role, directory);
    };
  }

  private static void setProcessCpus(BitSet cpus) {
    ProcessThreads.listThreadIds().forEach(threadId -> CpuAffinity.setCpus(threadId, cpus));
  }

  private static String formatCpus(BitSet cpus) {
    return cpus.stream().mapToObj(Integer::toString).collect(Collectors.joining(","));
  }
}
