package com.rivanne.benchmarks;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.openjdk.jmh.infra.BenchmarkParams;
import org.openjdk.jmh.infra.IterationParams;
import org.openjdk.jmh.profile.InternalProfiler;
import org.openjdk.jmh.results.AggregationPolicy;
import org.openjdk.jmh.results.IterationResult;
import org.openjdk.jmh.results.ScalarResult;

/**
 * Reports the CPU time of an iteration's one invocation, for its thread and for the whole process.
 * Unlike elapsed time, it excludes waiting for a core or a worker.
 */
public final class CpuTimeProfiler implements InternalProfiler {
  // Static, because JMH gives a benchmark no reference to its profilers.
  private static volatile long threadNs;
  private static volatile long processNs;

  /** Runs {@code invocation}. JMH's own callbacks would also cover the iteration's setup. */
  static void measureInvocation(Runnable invocation) {
    long startProcessNs = getProcessCpuNs();
    long startThreadNs = getThreadCpuNs();
    invocation.run();
    threadNs = getThreadCpuNs() - startThreadNs;
    processNs = getProcessCpuNs() - startProcessNs;
  }

  @Override
  public String getDescription() {
    return "CPU time per operation";
  }

  @Override
  public void beforeIteration(BenchmarkParams benchmark, IterationParams iteration) {}

  @Override
  public List<ScalarResult> afterIteration(
      BenchmarkParams benchmark, IterationParams iteration, IterationResult result) {
    double operationCount = benchmark.getOpsPerInvocation();
    return List.of(
        new ScalarResult("cpu.thread", threadNs / operationCount, "ns/op", AggregationPolicy.AVG),
        new ScalarResult(
            "cpu.process", processNs / operationCount, "ns/op", AggregationPolicy.AVG));
  }

  private static long getThreadCpuNs() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long getProcessCpuNs() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
