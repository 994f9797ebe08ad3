package com.rivanne.server;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;

/**
 * Divides a machine's CPUs among the event loops of its processes, without a plan. A process claims
 * a CPU by locking that byte of one file, until it ends. Not thread-safe.
 */
final class CpuClaims {
  // The rest is for logs, workers, the compiler and the kernel.
  private static final double CLAIMABLE_SHARE = 0.82;
  // A smaller machine cannot spare a CPU for the logs alone.
  private static final int MIN_CPU_COUNT_FOR_LOG_CPU = 16;

  private final FileChannel file;
  private final BitSet allowedCpus;
  private final BitSet ownCpus = new BitSet();

  CpuClaims(BitSet allowedCpus) throws IOException {
    this.allowedCpus = allowedCpus;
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

  /** Claims up to {@code cpuCount} CPUs, and returns all that this process holds. */
  BitSet claimCpus(int cpuCount) throws IOException {
    long claimableCount = (long) (allowedCpus.cardinality() * CLAIMABLE_SHARE);
    for (int cpu : allowedCpus.stream().limit(claimableCount).toArray()) {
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
  BitSet claimLogCpu() throws IOException {
    BitSet logCpus = new BitSet();
    if (allowedCpus.cardinality() >= MIN_CPU_COUNT_FOR_LOG_CPU) {
      logCpus.set(allowedCpus.length() - 1);
      tryClaimCpu(allowedCpus.length() - 1);
    }
    return logCpus;
  }

  /** Returns the allowed CPUs that no process holds now. */
  BitSet findUnclaimedCpus() throws IOException {
    BitSet unclaimedCpus = new BitSet();
    for (int cpu : allowedCpus.stream().filter(cpu -> !ownCpus.get(cpu)).toArray()) {
      try (FileLock probe = file.tryLock(cpu, 1, /* shared= */ true)) {
        unclaimedCpus.set(cpu, probe != null);
      }
    }
    return unclaimedCpus;
  }

  private void tryClaimCpu(int cpu) throws IOException {
    if (!ownCpus.get(cpu) && file.tryLock(cpu, 1, /* shared= */ false) != null) {
      ownCpus.set(cpu);
    }
  }
}
