package com.rivanne.benchmarks;

import java.lang.management.ManagementFactory;

/** Sums the CPU time that the calling thread spends in some tasks. */
final class Stopwatch {
  private long totalNs;

  void measureTask(Runnable task) {
    long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    task.run();
    totalNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
  }

  double getTotalNs() {
    return (double) totalNs;
  }
}
