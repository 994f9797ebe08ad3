package com.rivanne.server;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.netty.RunQueueTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Gives each event loop a CPU of its own, and keeps the other threads of the process off the CPUs
 * of all loops on the machine. On a busy machine Linux stops looking for an idle CPU, and so makes
 * a woken thread share one with a loop; see journal/decisions/performance/polling.md. A loop for
 * which no CPU is left counts as one of the other threads.
 *
 * <p>All processes of a host together pin at most 82% of its CPUs, and keep their other threads on
 * the rest. Lookup threads may also use their node's pinned CPUs while they starve there, and so
 * may compiler threads on a small machine.
 */
public final class LoopPinning {
  // A smaller machine has too few CPUs left for the log, the workers and the compiler.
  private static final int MIN_CPU_COUNT = 6;
  // Threads start, and other processes claim CPUs, at any time.
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);
  // Unlike the affinity, this reflects a container's CPU quota. Read before any confinement.
  private static final int PROCESSOR_COUNT = Runtime.getRuntime().availableProcessors();

  private static boolean started;

  private final CpuClaims claims;
  private final int cpuCount = CpuClaims.getAllowedCpus().cardinality();
  private final BitSet loopCpus;
  private final Set<Integer> loopThreadIds = new HashSet<>();
  private Map<Integer, String> namesByThreadId = Map.of();
  private BitSet unclaimedCpus = new BitSet();
  // Empty if the writer of the log counts as one of the other threads.
  private BitSet logCpus = new BitSet();
  private BitSet urgentCpus = new BitSet();
  private long urgentRunQueueNs;

  private LoopPinning(CpuClaims claims, List<EventLoop> loops) throws IOException {
    this.claims = claims;
    loopCpus = claims.claimCpus(loops.size());
    Iterator<EventLoop> unpinnedLoops = loops.iterator();
    for (int cpu : loopCpus.stream().toArray()) {
      EventLoop loop = unpinnedLoops.next();
      loopThreadIds.add(CompletableFuture.supplyAsync(() -> pinLoop(loop, cpu), loop).join());
    }
  }

  /** Has an effect only the first time in a process. {@code loops} may be empty. */
  public static synchronized void pinLoops(List<EventLoop> loops) {
    if (!started && canPinLoops(loops.size())) {
      started = true;
      Thread.ofPlatform().daemon().name("cpu-affinity").start(() -> runUpdates(loops));
    }
  }

  static boolean canPinLoops(int loopCount) {
    // Without a quota, 5 polling loops on 8 CPUs also raised the latency; see
    // journal/decisions/performance/shared-links.md.
    return CpuClaims.getAllowedCpus().cardinality() >= MIN_CPU_COUNT
        && PROCESSOR_COUNT >= 2 * loopCount;
  }

  private static void runUpdates(List<EventLoop> loops) {
    try {
      LoopPinning pinning = new LoopPinning(CpuClaims.getInstance(), loops);
      while (true) {
        pinning.confineOtherThreads();
        LockSupport.parkNanos(UPDATE_INTERVAL.toNanos());
      }
    } catch (IOException e) {
      LoggerFactory.getLogger(LoopPinning.class).warn("Cannot assign CPUs to threads", e);
    }
  }

  /** Runs on {@code loop}, and returns the ID of its thread. */
  private static int pinLoop(EventLoop loop, int cpu) {
    BitSet cpus = new BitSet();
    cpus.set(cpu);
    CpuAffinity.setCpus(CpuAffinity.CURRENT_THREAD_ID, cpus);
    loop.reserveCpu();
    try {
      return Integer.parseInt(Path.of("/proc/thread-self").toRealPath().toFile().getName());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void confineOtherThreads() throws IOException {
    List<BitSet> previousCpus = List.of(logCpus, unclaimedCpus, urgentCpus);
    // No order waits for the log of a process without pinned loops.
    if (!loopCpus.isEmpty()
        && namesByThreadId.values().stream().anyMatch(LoopPinning::isLogWriter)) {
      logCpus = claims.claimLogCpu();
    }
    unclaimedCpus = claims.findUnclaimedCpus();
    updateUrgentCpus();
    boolean changed = !List.of(logCpus, unclaimedCpus, urgentCpus).equals(previousCpus);
    Map<Integer, String> names = new HashMap<>();
    for (int threadId : ProcessThreads.listThreadIds()) {
      String knownName = namesByThreadId.get(threadId);
      String name = knownName != null ? knownName : ProcessThreads.readName(threadId);
      names.put(threadId, name);
      if ((changed || knownName == null) && !loopThreadIds.contains(threadId)) {
        CpuAffinity.setCpus(threadId, selectCpus(name));
      }
    }
    namesByThreadId = names;
  }

  /** Lets urgent threads preempt loops while, on average, more than one of them waits for a CPU. */
  private void updateUrgentCpus() {
    long previousRunQueueNs = urgentRunQueueNs;
    urgentRunQueueNs =
        namesByThreadId.entrySet().stream()
            .filter(thread -> isUrgent(thread.getValue(), cpuCount))
            .mapToLong(thread -> RunQueueTime.readThreadNs(thread.getKey()))
            .sum();
    urgentCpus = (BitSet) unclaimedCpus.clone();
    if (urgentRunQueueNs - previousRunQueueNs > UPDATE_INTERVAL.toNanos()) {
      urgentCpus.or(loopCpus);
    }
  }

  private BitSet selectCpus(String threadName) {
    if (isUrgent(threadName, cpuCount)) {
      return urgentCpus;
    }
    if (isLogWriter(threadName) && !logCpus.isEmpty()) {
      return logCpus;
    }
    BitSet cpus = (BitSet) unclaimedCpus.clone();
    if (threadName.startsWith("GC Thread") || threadName.startsWith("VM Thread")) {
      // These run only while the loops are stopped.
      cpus.or(loopCpus);
    }
    return cpus;
  }

  private static boolean isLogWriter(String threadName) {
    return threadName.startsWith("wal-");
  }

  /**
   * When the lookups have a backlog, the loops are slow until it is gone. The compiler has one at
   * every step to a burst, and would then take half of a busy loop's CPU for seconds. It needs that
   * CPU only where the logs' writers compete for the shared ones; see
   * journal/decisions/consensus/spare-capacity.md.
   */
  static boolean isUrgent(String threadName, int cpuCount) {
    return threadName.startsWith("foreground")
        || (threadName.contains("CompilerThre") && cpuCount < CpuClaims.MIN_CPU_COUNT_FOR_LOG_CPU);
  }
}
