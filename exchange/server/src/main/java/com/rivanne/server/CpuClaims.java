package com.rivanne.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Divides a machine's CPUs among the event loops of its processes, without a plan. A process claims
 * a CPU by locking that byte of one file, until it ends. Thread-safe.
 */
final class CpuClaims {
  /** Lists the CPUs of a process that was started on only some of them, separated by commas. */
  static final String ALLOWED_CPUS_PROPERTY = "rivanne.allowedCpus";

  /** A smaller machine cannot spare a CPU for the logs alone. */
  static final int MIN_CPU_COUNT_FOR_LOG_CPU = 16;

  // The rest is for logs, workers, the compiler and the kernel.
  private static final double CLAIMABLE_SHARE = 0.82;

  private static final BitSet ALLOWED_CPUS = readAllowedCpus();

  // Closing any channel of the file would release all locks of the process.
  private static @Nullable CpuClaims instance;

  private final FileChannel file;
  private final BitSet ownCpus = new BitSet();

  private CpuClaims() throws IOException {
    // Each systemd unit has its own /tmp, but the units share this directory.
    String directory =
        System.getenv().getOrDefault("RUNTIME_DIRECTORY", System.getProperty("java.io.tmpdir"));
    file =
        FileChannel.open(
            Path.of(directory, "rivanne-cpus-" + System.getProperty("user.name") + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            LinkOption.NOFOLLOW_LINKS);
  }

  static synchronized CpuClaims getInstance() throws IOException {
    if (instance == null) {
      instance = new CpuClaims();
    }
    return instance;
  }

  /** Returns the CPUs that the process could use before any of its threads was confined. */
  static BitSet getAllowedCpus() {
    return (BitSet) ALLOWED_CPUS.clone();
  }

  /** Returns those of {@code allowedCpus} that event loops may claim. */
  static BitSet selectClaimableCpus(BitSet allowedCpus) {
    BitSet cpus = new BitSet();
    long count = (long) (allowedCpus.cardinality() * CLAIMABLE_SHARE);
    allowedCpus.stream().limit(count).forEach(cpus::set);
    return cpus;
  }

  /** Claims up to {@code cpuCount} CPUs, and returns all that this process holds. */
  synchronized BitSet claimCpus(int cpuCount) throws IOException {
    for (int cpu : selectClaimableCpus(ALLOWED_CPUS).stream().toArray()) {
      if (ownCpus.cardinality() < cpuCount) {
        tryClaimCpu(cpu);
      }
    }
    return (BitSet) ownCpus.clone();
  }

  /**
   * Returns the CPU that the log writers of all processes share, if the machine can spare one. It
   * is the last, on which disk interrupts tend to arrive. Call repeatedly, because the process that
   * holds its claim may end.
   */
  synchronized BitSet claimLogCpu() throws IOException {
    BitSet logCpus = new BitSet();
    if (ALLOWED_CPUS.cardinality() >= MIN_CPU_COUNT_FOR_LOG_CPU) {
      logCpus.set(ALLOWED_CPUS.length() - 1);
      tryClaimCpu(ALLOWED_CPUS.length() - 1);
    }
    return logCpus;
  }

  /** Returns the allowed CPUs that no process holds now. */
  synchronized BitSet findUnclaimedCpus() throws IOException {
    BitSet unclaimedCpus = new BitSet();
    for (int cpu : ALLOWED_CPUS.stream().filter(cpu -> !ownCpus.get(cpu)).toArray()) {
      try (FileLock probe = file.tryLock(cpu, 1, /* shared= */ true)) {
        unclaimedCpus.set(cpu, probe != null);
      }
    }
    return unclaimedCpus;
  }

  private static BitSet readAllowedCpus() {
    String list = System.getProperty(ALLOWED_CPUS_PROPERTY);
    if (list == null) {
      return CpuAffinity.getCpus(CpuAffinity.CURRENT_THREAD_ID);
    }
    BitSet cpus = new BitSet();
    Arrays.stream(list.split(",", -1)).mapToInt(Integer::parseInt).forEach(cpus::set);
    return cpus;
  }

  private void tryClaimCpu(int cpu) throws IOException {
    if (!ownCpus.get(cpu) && file.tryLock(cpu, 1, /* shared= */ false) != null) {
      ownCpus.set(cpu);
    }
  }
}
