package com.rivanne.operator.feed;

import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Reads complete epochs, empty ones included. It keeps no position, so a reader resumes anywhere
 * from a history ID and an epoch. Thread-safe. See journal/decisions/settlement/epoch-feed.md.
 *
 * <p>A read fails with {@link HistoryChangedException} or {@link ArchivedException}, which are
 * final, or with another {@link OperatorException}, after which it may be repeated.
 */
public final class EpochFeed {
  /** Bounds a batch of epochs that have few rows. Otherwise one page of the ledger does. */
  static final int MAX_BATCH_EPOCHS = 2_000;

  private final ClusterHistory history;
  private final Supplier<CompletableFuture<ClientAccess>> accessReader;
  private final SettlementWatcher watcher;
  // Up to this ID, the session's symbols come from a read that followed the instrument's addition.
  private final AtomicInteger highestConfirmedAsset = new AtomicInteger(NetsReader.CASH);

  /**
   * What a reader asks for.
   *
   * @param historyId must have been the cluster's before the read begins
   * @param lastEpoch inclusive, or {@link Long#MAX_VALUE}
   */
  public record Query(long historyId, long firstEpoch, long lastEpoch, FirmSet firms) {
    /** Returns the query that continues after {@code batch}. */
    public Query advancePast(FeedBatch batch) {
      return new Query(historyId, batch.nextEpoch(), lastEpoch, firms);
    }
  }

  public EpochFeed(ClusterHistory history, Supplier<CompletableFuture<ClientAccess>> accessReader) {
    this.history = history;
    this.accessReader = accessReader;
    watcher = new SettlementWatcher(history.getLedger(), history.getSession().getEventLoop());
  }

  /**
   * Returns the current history ID. Fails while the venue is closed, because a restored cluster
   * settles other epochs under its old ID until it reopens.
   */
  public CompletableFuture<Long> readHistoryId() {
    return accessReader
        .get()
        .thenApply(
            access -> {
              if (access.closed()) {
                throw new OperatorException(ClientAccess.CLOSED_MESSAGE);
              }
              return access.historyId();
            });
  }

  /** Waits up to {@code maxWait} for the query's first epoch, and returns the ledger's position. */
  public CompletableFuture<CalendarResponse> awaitEpoch(Query query, Duration maxWait) {
    return awaitEpoch(query, maxWait, new CompletableFuture<>());
  }

  /** Also ends the wait, with a failure, when {@code cancellation} completes. */
  public CompletableFuture<CalendarResponse> awaitEpoch(
      Query query, Duration maxWait, CompletableFuture<?> cancellation) {
    return checkHistory(query)
        .thenCompose(_ -> watcher.awaitEpoch(query.firstEpoch(), maxWait, cancellation));
  }

  /**
   * Reads the query's first epochs, or none if they are not settled. The history then has the
   * symbols of all their rows.
   *
   * @param position a result of {@link #awaitEpoch} for {@code query}
   * @param executor scans the rows
   */
  public CompletableFuture<FeedBatch> readBatch(
      Query query, CalendarResponse position, Executor executor) {
    long settledEpoch = position.head().settledEpoch();
    long lastEpoch =
        Math.min(
            Math.min(query.lastEpoch(), settledEpoch), query.firstEpoch() + MAX_BATCH_EPOCHS - 1);
    Map<Long, List<byte[]>> chunksByEpoch = new HashMap<>();
    CompletableFuture<Long> pages =
        lastEpoch < query.firstEpoch()
            ? CompletableFuture.completedFuture(query.firstEpoch())
            : readPages(
                NetsPosition.atStartOf(query.firstEpoch()),
                lastEpoch,
                query.firms(),
                chunksByEpoch);
    return pages.thenComposeAsync(
        nextEpoch -> {
          List<FeedEpoch> epochs =
              listEpochs(query.firstEpoch(), nextEpoch, position.calendar(), chunksByEpoch);
          return confirmSymbols(epochs)
              .thenCompose(_ -> checkHistory(query))
              .thenApply(_ -> new FeedBatch(query.historyId(), epochs, nextEpoch, settledEpoch));
        },
        executor);
  }

  private CompletableFuture<Void> checkHistory(Query query) {
    return readHistoryId()
        .thenAccept(
            currentId -> {
              if (currentId != query.historyId()) {
                throw new HistoryChangedException(query.historyId(), currentId);
              }
            });
  }

  /** Reads one page and the rest of the epoch in which it ends. Returns the epoch after that. */
  private CompletableFuture<Long> readPages(
      NetsPosition from, long lastEpoch, FirmSet firms, Map<Long, List<byte[]>> chunksByEpoch) {
    return history
        .getLedger()
        .readPage(from, lastEpoch, firms, /* includeSummaries= */ false)
        .thenCompose(
            page -> {
              addSlices(page, chunksByEpoch);
              NetsPosition next = page.next();
              return next.equals(NetsPosition.atStartOf(next.epoch()))
                  ? CompletableFuture.completedFuture(next.epoch())
                  : readPages(next, next.epoch(), firms, chunksByEpoch);
            });
  }

  private static void addSlices(NetsPage page, Map<Long, List<byte[]>> chunksByEpoch) {
    for (EpochSlice slice : page.slices()) {
      chunksByEpoch.computeIfAbsent(slice.epoch(), _ -> new ArrayList<>()).add(slice.rows());
    }
  }

  private static List<FeedEpoch> listEpochs(
      long firstEpoch,
      long nextEpoch,
      TradingCalendar calendar,
      Map<Long, List<byte[]>> chunksByEpoch) {
    List<FeedEpoch> epochs = new ArrayList<>();
    List<ClosedDay> closedDays = calendar.closedDays();
    int day = 1 + (int) closedDays.stream().filter(past -> past.closeEpoch() < firstEpoch).count();
    for (long epoch = firstEpoch; epoch < nextEpoch; epoch++) {
      boolean endOfDay =
          day < calendar.getOpenDay() && calendar.getClosedDay(day).closeEpoch() == epoch;
      epochs.add(new FeedEpoch(epoch, day, endOfDay, chunksByEpoch.getOrDefault(epoch, List.of())));
      day += endOfDay ? 1 : 0;
    }
    return epochs;
  }

  private CompletableFuture<Void> confirmSymbols(List<FeedEpoch> epochs) {
    int highestAsset =
        epochs.stream()
            .flatMap(epoch -> epoch.rowChunks().stream())
            .mapToInt(EpochFeed::findHighestAsset)
            .max()
            .orElse(NetsReader.CASH);
    if (highestAsset <= highestConfirmedAsset.get()) {
      return CompletableFuture.completedFuture(null);
    }
    return history
        .refreshListing()
        .thenRun(
            () -> {
              if (highestAsset >= history.getInstruments().size()) {
                throw new OperatorException("no shard has listed instrument ID " + highestAsset);
              }
              highestConfirmedAsset.accumulateAndGet(highestAsset, Math::max);
            });
  }

  private static int findHighestAsset(byte[] rows) {
    int highestAsset = NetsReader.CASH;
    NetsReader reader = new NetsReader().wrap(rows);
    while (reader.nextFirm()) {
      while (reader.nextRow()) {
        highestAsset = Math.max(highestAsset, reader.getAsset());
      }
    }
    return highestAsset;
  }
}
