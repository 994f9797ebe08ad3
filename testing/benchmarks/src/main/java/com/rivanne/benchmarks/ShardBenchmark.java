package com.rivanne.benchmarks;

import java.io.IOException;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/** The state machines of one event loop's 16 shards, with their histories and epochs. */
@SuppressWarnings("NullAway.Init")
public class ShardBenchmark extends FlowBenchmark {
  @Param public Traffic traffic;

  @Param("" + MEAN_REQUESTS_PER_ENTRY)
  public int meanRequestsPerEntry;

  /** With three replicas, a node leads a third of its shards. */
  @Param("5")
  public int leaderCount;

  private FlowRecorder recorder;
  private LogReplayer replayer;
  private List<Round> rounds;

  @Setup(Level.Trial)
  public void fillBooks() throws IOException {
    recorder = new FlowRecorder(Venue.EVENT_LOOP, traffic, meanRequestsPerEntry);
    replayer = new LogReplayer(Venue.EVENT_LOOP, leaderCount);
    replayer.replayRounds(recorder.recordFilling());
  }

  @Setup(Level.Iteration)
  public void recordRequests() {
    rounds = recorder.recordBurst(REQUESTS_PER_ITERATION);
  }

  @Benchmark
  public void applyRequests() {
    CpuTimeProfiler.measureInvocation(() -> replayer.replayRounds(rounds));
  }

  @TearDown(Level.Trial)
  public void verifyAndClose() throws IOException {
    recorder.close();
    replayer.close();
    verifyTotal("sequence count", replayer.countSequences(), recorder.countSequences());
  }
}
