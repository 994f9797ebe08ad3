package com.rivanne.benchmarks;

import java.io.IOException;
import java.util.List;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.TearDown;

/**
 * The order books alone, against those of exchange-core. The implementation that is not measured
 * applies the same commands during setup, and both must produce the same fills.
 */
@SuppressWarnings("NullAway.Init")
public class OrderBookBenchmark extends FlowBenchmark {
  /** The compared order books. */
  public enum Implementation {
    RIVANNE,
    EXCHANGE_CORE
  }

  @Param({"QUOTING", "OPEN"})
  public Traffic traffic;

  @Param({"1", "2400"})
  public int instrumentCount;

  @Param public Implementation variant;

  private final BookCommands commands = new BookCommands();
  private FlowRecorder recorder;
  private BookSet measured;
  private BookSet reference;

  @Setup(Level.Trial)
  public void fillBooks() throws IOException {
    BookSet rivanne = new RivanneBooks(instrumentCount);
    BookSet exchangeCore = new ExchangeCoreBooks(instrumentCount);
    measured = variant == Implementation.RIVANNE ? rivanne : exchangeCore;
    reference = variant == Implementation.RIVANNE ? exchangeCore : rivanne;
    recorder = new FlowRecorder(new Venue(1, instrumentCount), traffic, MEAN_REQUESTS_PER_ENTRY);
    prepareCommands(recorder.recordFilling());
    measured.applyCommands(commands);
  }

  @Setup(Level.Iteration)
  public void recordRequests() {
    prepareCommands(recorder.recordBurst(REQUESTS_PER_ITERATION));
  }

  @Benchmark
  public void applyRequests() {
    CpuTimeProfiler.measureInvocation(() -> measured.applyCommands(commands));
  }

  @TearDown(Level.Trial)
  public void verifyAndClose() throws IOException {
    recorder.close();
    verifyTotal("fill checksum", measured.getFillChecksum(), reference.getFillChecksum());
  }

  private void prepareCommands(List<Round> rounds) {
    commands.translateRounds(rounds);
    reference.applyCommands(commands);
  }
}
