package com.rivanne.cli.history;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.console.InputException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.FillStream;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.statement.Statement;
import com.rivanne.operator.statement.StatementReader;
import com.rivanne.storage.local.FileStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.apache.commons.io.function.Uncheck;

/**
 * Writes a {@link StatementExport} for every firm that has a balance or a fill, from one scan of
 * the history. A control file with each firm's row comes last. Used once.
 */
final class VenueExport {
  private static final int MAX_BUFFERED_BYTES = 64 << 20;
  // The threads mostly wait for syncs, which the file system can then combine.
  private static final int WRITER_THREAD_COUNT = 32;
  private static final int MAX_PENDING_FIRM_COUNT = 256;

  private final HistorySource source;
  private final Executor outputThread;
  private final Path directory;
  private final OutputFormat format;
  private final Queue<PendingFirm> pendingFirms = new ArrayDeque<>();
  private final NavigableMap<Integer, List<Object>> controlRowsByFirm = new TreeMap<>();

  private record PendingFirm(int firm, CompletableFuture<List<Object>> controlRow) {}

  VenueExport(
      HistorySource source, Executor outputThread, Path directory, OutputFormat requestedFormat) {
    this.source = source;
    this.outputThread = outputThread;
    this.directory = directory.toAbsolutePath();
    format = StatementExport.selectFormat(requestedFormat);
  }

  /** Returns the number of exported firms. */
  int writeFiles(EpochRange range) throws IOException {
    if (!FileStatus.isMissingOrEmpty(DurableFiles.createDirectories(directory))) {
      throw new InputException("--output-directory " + directory + " is not empty");
    }
    try (var fills = new FillsByFirm(directory.resolve("fills.tmp"), MAX_BUFFERED_BYTES);
        ExecutorService writers = Executors.newFixedThreadPool(WRITER_THREAD_COUNT)) {
      var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, true);
      new FillStream(source, selection, outputThread, fills::addFill).readFills(range).join();
      fills.flushBuffers();
      var printer = new StatementPrinter(source, outputThread, fills);
      Consumer<Statement> exporter = statement -> submitExport(statement, printer, writers);
      new StatementReader(source)
          .readStatements(1, ClusterConfig.MAX_FIRM_COUNT, range, outputThread, exporter)
          .join();
      awaitExports(0);
      // The ledger has no row for a firm whose fills offset each other.
      for (int firm = 1; firm <= ClusterConfig.MAX_FIRM_COUNT; firm++) {
        if (fills.hasFills(firm) && !controlRowsByFirm.containsKey(firm)) {
          exporter.accept(new Statement(firm, range, List.of()));
        }
      }
      awaitExports(0);
    }
    StatementExport.writeControlFile(directory, controlRowsByFirm.values());
    return controlRowsByFirm.size();
  }

  private void submitExport(Statement statement, StatementPrinter printer, Executor writers) {
    awaitExports(MAX_PENDING_FIRM_COUNT);
    var export =
        new StatementExport(printer, directory.resolve("firm-" + statement.firm()), format);
    pendingFirms.add(
        new PendingFirm(
            statement.firm(),
            CompletableFuture.supplyAsync(
                () -> Uncheck.get(() -> export.writeFiles(statement)), writers)));
  }

  private void awaitExports(int maxPendingCount) {
    while (pendingFirms.size() > maxPendingCount) {
      PendingFirm oldest = pendingFirms.remove();
      controlRowsByFirm.put(oldest.firm(), oldest.controlRow().join());
    }
  }
}
