package com.rivanne.benchmarks;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ReferenceData;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** One mass cancel on a shard that has had none, so that it must also build the index by firm. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 3)
@Measurement(iterations = 3)
@Fork(
    value = 1,
    jvmArgs = {"-Xms4g", "-Xmx4g", "-XX:+UseTransparentHugePages"})
@SuppressWarnings("NullAway.Init")
public class MassCancelBenchmark {
  private static final Venue VENUE = new Venue(1, 38);
  private static final int FIRM = 1;
  private static final int ENTRY_BYTES = 64 << 10;

  @Param({"30000", "1000000"})
  public int restingCount;

  /** The firm owns one in this many of the resting orders. */
  @Param({"1", "1000"})
  public int shareDivisor;

  private final RequestRecord record = new RequestRecord();
  private final ByteWriter records = new ByteWriter();
  private HistoryHost host;
  private ShardState shard;
  private long sequence;
  private long lastResultValue;

  /** CPU times of the steps, in each of which the shard keeps its event loop. */
  @State(Scope.Thread)
  @AuxCounters(AuxCounters.Type.EVENTS)
  public static class Steps {
    public long longestStepMicros;
    public long totalMicros;
  }

  @Setup(Level.Iteration)
  public void fillBooks() throws IOException {
    host = new HistoryHost();
    shard = new ShardState(host.createHistory(0), null, 1, new RecordWindow());
    applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
    applyEntry(ShardEntries.encodeConfigure(VENUE.createShardConfig(0)));
    var random = new SplittableRandom();
    for (int index = 0; index < restingCount; index++) {
      record
          .getRequest()
          .setAction(Action.NEW)
          .setFirm(index % shareDivisor == 0 ? FIRM : random.nextInt(FIRM + 1, Venue.FIRM_COUNT))
          .setInstrumentId(random.nextInt(VENUE.instrumentCount()))
          .setPrice(100 * random.nextLong(1000, 1100))
          .setQuantity(100);
      addRecord();
      if (records.getLength() > ENTRY_BYTES) {
        applyRecords();
      }
    }
    applyRecords();
  }

  @Benchmark
  public void cancelOrders(Steps steps) {
    record
        .getRequest()
        .setAction(Action.MASS_CANCEL)
        .setFirm(FIRM)
        .setInstrumentId(ReferenceData.getWildcardId(0));
    addRecord();
    LongSummaryStatistics timesNs = applyRecords();
    steps.longestStepMicros = TimeUnit.NANOSECONDS.toMicros(timesNs.getMax());
    steps.totalMicros = TimeUnit.NANOSECONDS.toMicros(timesNs.getSum());
  }

  @TearDown(Level.Iteration)
  public void verifyAndClose() throws IOException {
    host.close();
    FlowBenchmark.verifyTotal("cancelled count", lastResultValue, restingCount / shareDivisor);
  }

  private void addRecord() {
    record.getRequest().getClientOrderId().setNumber(++sequence);
    record.setStreamPosition(1, sequence, false).writeTo(records);
  }

  private LongSummaryStatistics applyRecords() {
    byte[] payload = ShardEntries.encodeRequests(records, 0, false);
    records.clear();
    return applyEntry(payload);
  }

  /** Returns the CPU times of the steps, in nanoseconds. */
  private LongSummaryStatistics applyEntry(byte[] payload) {
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    var timesNs = new LongSummaryStatistics();
    while (true) {
      host.runCompletions();
      long startNs = threads.getCurrentThreadCpuTime();
      boolean applied = shard.applyEntry(payload, (_, value, _) -> lastResultValue = value);
      timesNs.accept(threads.getCurrentThreadCpuTime() - startNs);
      if (applied) {
        return timesNs;
      }
      host.awaitCompletion();
    }
  }
}
