package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.matching.RecordWindow;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;
import org.rocksdb.RocksDBException;

/** Checks that a request is new and stores it, for the 16 shards of one event loop. */
@SuppressWarnings("NullAway.Init")
public class DuplicateIndexBenchmark extends FlowBenchmark {
  /** The compared stores. */
  public enum Implementation {
    RIVANNE,
    ROCKSDB
  }

  @Param({"OPEN", "RANDOM_IDS"})
  public Traffic traffic;

  @Param public Implementation variant;

  private final RequestRecord[] window = new RequestRecord[RecordWindow.CAPACITY];
  private final ByteReader records = new ByteReader();
  private FlowRecorder recorder;
  private DuplicateIndex index;
  private Round firstRound;
  private List<Round> rounds;
  private long requestCount;
  private long duplicateCount;

  @Setup(Level.Trial)
  public void openIndex() throws IOException, RocksDBException {
    Arrays.setAll(window, _ -> new RequestRecord());
    int shardCount = Venue.EVENT_LOOP.shardCount();
    index =
        variant == Implementation.RIVANNE
            ? new HistoryIndex(shardCount)
            : new RocksDbIndex(shardCount);
    recorder = new FlowRecorder(Venue.EVENT_LOOP, traffic, MEAN_REQUESTS_PER_ENTRY);
    rounds = recorder.recordFilling();
    firstRound = rounds.getFirst();
    rounds.forEach(this::addRound);
  }

  @Setup(Level.Iteration)
  public void recordRequests() {
    rounds = recorder.recordBurst(REQUESTS_PER_ITERATION);
  }

  @Benchmark
  public void addRequests() {
    CpuTimeProfiler.measureInvocation(() -> rounds.forEach(this::addRound));
  }

  /** Checks that no request was a duplicate, and that the oldest and the newest now are. */
  @TearDown(Level.Trial)
  public void verifyAndClose() throws IOException {
    verifyTotal("duplicate count", duplicateCount, 0);
    requestCount = 0;
    addRound(firstRound);
    addRound(rounds.getLast());
    recorder.close();
    index.close();
    verifyTotal("duplicate count of repeated rounds", duplicateCount, requestCount);
  }

  private void addRound(Round round) {
    for (Round.Entry entry : round.entries()) {
      entry.wrapRecords(records);
      while (records.hasRemaining()) {
        int recordCount = 0;
        while (recordCount < window.length && records.hasRemaining()) {
          window[recordCount++].readFrom(records);
        }
        requestCount += recordCount;
        duplicateCount += index.addRequests(entry.shard(), window, recordCount);
      }
    }
  }
}
