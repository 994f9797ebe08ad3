package com.rivanne.benchmarks;

import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.protocol.FirmSet;
import com.rivanne.settlement.EpochAccumulator;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.settlement.LedgerStore;
import com.rivanne.storage.local.LocalDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** A ledger replica with real files whose tasks all run on the calling thread, which they time. */
final class LedgerLayout implements LedgerStore.Workers, AutoCloseable {
  final Stopwatch leaderTime = new Stopwatch();
  final Stopwatch applyTime = new Stopwatch();
  final Stopwatch writeTime = new Stopwatch();
  final Stopwatch rollupTime = new Stopwatch();

  private final Path directory = Files.createTempDirectory("rivanne-benchmark");
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final LedgerConfig config;
  private final LedgerStore store;
  private final Ledger ledger;

  /** One shard's part of an epoch. */
  record Delta(FillRange range, byte[] rows) {}

  LedgerLayout(LedgerConfig config) throws IOException {
    this.config = config;
    store = new LedgerStore(LocalDirectory.open(directory), config, this);
    ledger = new Ledger(store::appendEpoch);
  }

  /** Nets {@code deltas} by firm, and checks and stores the result as one unit. */
  void commitDeltas(List<Delta> deltas) {
    List<byte[]> chunks = new ArrayList<>();
    leaderTime.measureTask(
        () -> {
          EpochAccumulator accumulator = new EpochAccumulator();
          deltas.forEach(delta -> accumulator.addDelta(delta.range().shard(), delta.rows()));
          chunks.addAll(
              accumulator.buildChunks(config.chunkBytes(), LedgerLayoutComparison.SHARD_COUNT));
        });
    long number = ledger.getSettledEpoch() + 1;
    applyTime.measureTask(
        () -> {
          chunks.forEach(rows -> ledger.applyEntry(1, new LedgerEntry.Chunk(number, rows)));
          List<FillRange> ranges = deltas.stream().map(Delta::range).toList();
          ledger.applyEntry(1, new LedgerEntry.Close(number - 1, number, chunks.size(), ranges));
        });
    FlowBenchmark.verifyTotal("the settled epoch", ledger.getSettledEpoch(), number);
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  /** Reads all of a firm's balances, and returns the low half of its cash. */
  long readBalances(int firm) {
    var request = new BalancesRequest(0, ledger.getSettledEpoch(), firm, firm);
    return sumCash(
        ((BalancesPage) store.prepareRead(request, ledger.getSettledEpoch()).get()).rows());
  }

  /** Reads all of a firm's nets, and returns the low half of the sum of its cash. */
  long readNets(int firm) {
    long cash = 0;
    NetsPosition position = NetsPosition.atStartOf(1);
    while (position.epoch() <= ledger.getSettledEpoch()) {
      var request =
          new NetsRequest(0, position, Long.MAX_VALUE, FirmSet.of(firm), 2 << 20, 0, false);
      var page = (NetsPage) store.prepareRead(request, ledger.getSettledEpoch()).get();
      cash += page.slices().stream().mapToLong(slice -> sumCash(slice.rows())).sum();
      position = page.next();
    }
    return cash;
  }

  long countFileBytes(String namePrefix) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> file.getFileName().toString().startsWith(namePrefix))
          .mapToLong(file -> file.toFile().length())
          .sum();
    }
  }

  @Override
  public void submitWrite(Runnable write, Runnable onWritten) {
    Collections.addAll(tasks, () -> writeTime.measureTask(write), onWritten);
  }

  @Override
  public void submitMergeStep(Runnable step, boolean backlogged, Runnable onDone) {
    Collections.addAll(tasks, () -> rollupTime.measureTask(step), onDone);
  }

  @Override
  public void awaitQueuedReads(Runnable onDone) {
    tasks.add(onDone);
  }

  @Override
  public void close() throws IOException {
    store.closeFiles();
    PathUtils.deleteDirectory(directory);
  }

  private static long sumCash(byte[] rows) {
    NetsReader reader = new NetsReader().wrap(rows);
    return reader.nextFirm() ? reader.getChangeLow() : 0;
  }
}
