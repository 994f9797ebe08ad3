package com.rivanne.benchmarks;

import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The settings of a benchmark whose operation is one request. A request can be decided only once,
 * so each iteration is a single pass over new requests, which its setup records.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(FlowBenchmark.REQUESTS_PER_ITERATION)
@Warmup(iterations = 4)
@Measurement(iterations = 4)
@Fork(
    value = 3,
    jvmArgs = {
      "-Xms4g",
      "-Xmx4g",
      "-XX:+UseG1GC",
      "-XX:G1HeapRegionSize=1m",
      "-XX:MaxTenuringThreshold=1",
      "-XX:+UseCompactObjectHeaders",
      "-XX:+UseTransparentHugePages",
      "-XX:ParallelGCThreads=2",
      "--enable-native-access=ALL-UNNAMED"
    })
public abstract class FlowBenchmark {
  static final int REQUESTS_PER_ITERATION = 500_000;
  static final int MEAN_REQUESTS_PER_ENTRY = 32;

  static void verifyTotal(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException(name + " is " + actual + ", expected " + expected);
    }
  }
}
