package com.rivanne.benchmarks;

import com.rivanne.cluster.history.BlocksPage;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.ShardHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Compares a history that stores fills with one that keeps only requests and matches them again for
 * each reader; see journal/decisions/history/fill-storage.md. Arguments: a {@link Traffic} and a
 * request count.
 */
public final class FillStorageComparison {
  private FillStorageComparison() {}

  public static void main(String[] arguments) throws IOException {
    BookCommands commands = new BookCommands();
    try (var recorder =
        new FlowRecorder(
            Venue.EVENT_LOOP,
            Traffic.valueOf(arguments[0]),
            FlowBenchmark.MEAN_REQUESTS_PER_ENTRY)) {
      List<Round> rounds = new ArrayList<>(recorder.recordFilling());
      rounds.addAll(recorder.recordBurst(Integer.parseInt(arguments[1])));
      commands.translateRounds(rounds);
    }
    // The first pair warms up.
    for (int run = 0; run < 8; run++) {
      measureVariant(commands, run % 2 == 0);
    }
  }

  private static void measureVariant(BookCommands commands, boolean storesFills)
      throws IOException {
    try (HistoryHost host = new HistoryHost()) {
      ShardHistory history = host.createHistory(0);
      RecordingBooks books = new RecordingBooks(history, storesFills);
      Stopwatch writeTime = new Stopwatch();
      writeTime.measureTask(() -> books.applyCommands(commands, host::runCompletions));
      long startNs = System.nanoTime();
      long notional = storesFills ? readFills(host, history) : recomputeFills(host, history);
      double readNs = (double) (System.nanoTime() - startNs);
      FlowBenchmark.verifyTotal("the notional", notional, books.getNotional());
      double count = commands.getCount();
      System.out.printf(
          "%s, per request: %.2f fills, match and record %.0f ns, %.1f B, read all fills %.0f ns%n",
          storesFills ? "stored" : "recomputed",
          books.getFillCount() / count,
          writeTime.getTotalNs() / count,
          countBytes(host, history) / count,
          readNs / count);
    }
  }

  private static long readFills(HistoryHost host, ShardHistory history) {
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, false);
    Fill fill = new Fill();
    long notional = 0;
    long sequence = 0;
    while (sequence < history.getLastSequence()) {
      var request =
          new FillsRequest(
              0, sequence, history.getLastSequence(), selection, FillsRequest.MAX_ROW_BYTES);
      FillsPage page =
          awaitResult(host, callback -> history.getReader().readFills(request, callback));
      FillCodec codec = new FillCodec(false);
      for (ByteReader rows = new ByteReader(page.rows()); rows.hasRemaining(); ) {
        codec.readFill(rows, fill);
        notional += fill.getPrice() * fill.getQuantity();
      }
      sequence = page.throughSequence();
    }
    return notional;
  }

  private static long recomputeFills(HistoryHost host, ShardHistory history) {
    RecordingBooks books = new RecordingBooks(null, false);
    long sequence = 0;
    while (sequence < history.getLastSequence()) {
      long afterSequence = sequence;
      sequence =
          FillStorageComparison.<Long>awaitResult(
              host,
              callback -> history.getReader().readReports(afterSequence, books, callback::accept));
    }
    return books.getNotional();
  }

  private static long countBytes(HistoryHost host, ShardHistory history) {
    long byteCount = 0;
    long sequence = 0;
    while (sequence < history.getLastSequence()) {
      var request = new BlocksRequest(0, sequence, history.getLastSequence());
      HistoryResponse response =
          awaitResult(host, callback -> history.getReader().readBlocks(request, callback));
      BlocksPage page = (BlocksPage) response;
      byteCount += page.blocks().stream().mapToLong(block -> block.length).sum();
      sequence = page.throughSequence();
    }
    return byteCount;
  }

  private static <T> T awaitResult(HistoryHost host, Consumer<Consumer<T>> read) {
    List<T> results = new ArrayList<>();
    read.accept(results::add);
    while (results.isEmpty()) {
      host.awaitCompletion();
    }
    return results.getFirst();
  }
}
