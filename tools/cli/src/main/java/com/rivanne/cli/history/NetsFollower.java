package com.rivanne.cli.history;

import com.rivanne.cluster.ledger.CredentialsCopy;
import com.rivanne.codec.ByteWriter;
import com.rivanne.console.CommandException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.feed.BatchEncoder;
import com.rivanne.operator.feed.EpochFeed;
import com.rivanne.operator.feed.EpochFeed.Query;
import com.rivanne.operator.feed.FeedBatch;
import com.rivanne.operator.feed.FeedEpoch;
import com.rivanne.operator.feed.HistoryChangedException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.FirmSet;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Prints complete epochs as they settle, and reads the next batch while it prints one. It waits for
 * an unreadable ledger or a closed venue without a limit.
 */
final class NetsFollower {
  // How long a changed history can go unnoticed while nothing settles.
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final ClusterHistory history;
  private final EpochFeed feed;
  private final Executor readThread;
  private final PrintWriter out;
  private final PrintWriter err;

  NetsFollower(ClusterHistory history, Executor readThread, PrintWriter out, PrintWriter err) {
    this.history = history;
    this.readThread = readThread;
    this.out = out;
    this.err = err;
    CredentialsCopy credentials = new CredentialsCopy();
    feed = new EpochFeed(history, () -> history.getLedger().readAccess(credentials));
  }

  /** The defaults are the current history, its first epoch that is not archived, and no end. */
  Query createQuery(@Nullable Long historyId, EpochRangeOptions range, FirmSet firms) {
    long selectedId = historyId != null ? historyId : retryRead(feed::readHistoryId);
    Integer day = range.day;
    if (day != null) {
      long dayStart = range.requireDay(retryRead(() -> history.readDayRange(day))).firstEpoch();
      return new Query(selectedId, dayStart, Long.MAX_VALUE, firms);
    }
    long lastEpoch = range.toEpoch == null ? Long.MAX_VALUE : range.toEpoch;
    long firstEpoch =
        range.fromEpoch != null
            ? Math.max(1, range.fromEpoch)
            : Math.min(lastEpoch, retryRead(history::readSettledRange).firstEpoch());
    return new Query(selectedId, firstEpoch, lastEpoch, firms);
  }

  /** Returns after the query's last epoch, or with {@code endsAtClose} after that of a day. */
  void printEpochs(Query first, boolean endsAtClose, NetsFormat format) {
    Consumer<FeedBatch> printer = createPrinter(format);
    Query query = first;
    CompletableFuture<FeedBatch> read = startRead(query);
    while (query.firstEpoch() <= query.lastEpoch()) {
      FeedBatch batch = awaitBatch(read, query);
      int closeIndex = batch.epochs().stream().map(FeedEpoch::endOfDay).toList().indexOf(true);
      if (endsAtClose && closeIndex >= 0) {
        List<FeedEpoch> epochs = batch.epochs().subList(0, closeIndex + 1);
        printer.accept(
            new FeedBatch(
                batch.historyId(), epochs, epochs.getLast().epoch() + 1, batch.settledEpoch()));
        return;
      }
      query = query.advancePast(batch);
      if (query.firstEpoch() <= query.lastEpoch()) {
        read = startRead(query);
      }
      printer.accept(batch);
    }
  }

  private CompletableFuture<FeedBatch> startRead(Query query) {
    return feed.awaitEpoch(query, MAX_WAIT)
        .thenCompose(position -> feed.readBatch(query, position, readThread));
  }

  private FeedBatch awaitBatch(CompletableFuture<FeedBatch> firstAttempt, Query query) {
    return retryRead(firstAttempt, () -> startRead(query));
  }

  private <T> T retryRead(Supplier<CompletableFuture<T>> read) {
    return retryRead(read.get(), read);
  }

  private <T> T retryRead(CompletableFuture<T> firstAttempt, Supplier<CompletableFuture<T>> read) {
    String lastMessage = "";
    for (CompletableFuture<T> attempt = firstAttempt; ; attempt = read.get()) {
      try {
        return attempt.join();
      } catch (CompletionException exception) {
        String message = describeRetry(exception);
        if (!message.equals(lastMessage)) {
          err.println("Retrying: " + message);
        }
        lastMessage = message;
        AsyncLoop.waitFor(history.getSession().getEventLoop(), RETRY_DELAY).join();
      }
    }
  }

  /** Throws unless the failed read may be repeated. */
  private static String describeRetry(CompletionException failure) {
    return switch (failure.getCause()) {
      case HistoryChangedException changed -> throw changed;
      case ArchivedException archived ->
          throw new CommandException(
              archived.getMessage() + "; read them with 'nets --archive DIRECTORY'");
      case OperatorException unreadable -> String.valueOf(unreadable.getMessage());
      case null, default -> throw failure;
    };
  }

  private Consumer<FeedBatch> createPrinter(NetsFormat format) {
    return switch (format) {
      case TSV -> createEpochPrinter(BatchEncoder.Format.TSV);
      case JSON -> createEpochPrinter(BatchEncoder.Format.JSON_LINES);
      case TABLE, CSV, SPREADSHEET -> createRowPrinter(OutputFormat.valueOf(format.name()));
    };
  }

  private Consumer<FeedBatch> createEpochPrinter(BatchEncoder.Format format) {
    BatchEncoder encoder = new BatchEncoder(format, history::getAssetName);
    ByteWriter text = new ByteWriter();
    return batch -> {
      encoder.startBatch(batch);
      for (boolean hasMore = true; hasMore; ) {
        hasMore = encoder.writePiece(text);
        NetsPrinter.printText(text, out);
      }
      out.flush();
    };
  }

  private Consumer<FeedBatch> createRowPrinter(OutputFormat format) {
    NetsPrinter printer = new NetsPrinter(format, out, history);
    return batch -> {
      for (FeedEpoch epoch : batch.epochs()) {
        epoch.rowChunks().forEach(chunk -> printer.printRows(epoch.epoch(), chunk));
      }
      printer.flushRows();
    };
  }
}
