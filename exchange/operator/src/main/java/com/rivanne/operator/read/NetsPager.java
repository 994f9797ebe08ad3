package com.rivanne.operator.read;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.protocol.FirmSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the pages of a range of settled epochs, reading one page ahead. Used by one thread
 * at a time.
 */
public final class NetsPager {
  private final LedgerReader ledger;
  private final long throughEpoch;
  private final FirmSet firms;
  private final boolean includeSummaries;
  private @Nullable CompletableFuture<NetsPage> nextPage;

  /** Starts to read. {@code throughEpoch} must be settled. */
  public NetsPager(
      LedgerReader ledger,
      long fromEpoch,
      long throughEpoch,
      FirmSet firms,
      boolean includeSummaries) {
    this.ledger = ledger;
    this.throughEpoch = throughEpoch;
    this.firms = firms;
    this.includeSummaries = includeSummaries;
    requestPage(NetsPosition.atStartOf(fromEpoch));
  }

  /**
   * Passes each page's slices to {@code handler} on {@code executor}. The next page follows when
   * the handler's result has completed.
   */
  public CompletableFuture<Void> readPages(
      Executor executor, Function<List<EpochSlice>, CompletableFuture<Void>> handler) {
    return AsyncLoop.repeatStep(
        executor,
        () ->
            nextPage == null
                ? CompletableFuture.completedFuture(false)
                : nextPage.thenComposeAsync(page -> handlePage(page, handler), executor));
  }

  private CompletableFuture<Boolean> handlePage(
      NetsPage page, Function<List<EpochSlice>, CompletableFuture<Void>> handler) {
    requestPage(page.next());
    return handler.apply(page.slices()).thenApply(_ -> true);
  }

  private void requestPage(NetsPosition from) {
    nextPage =
        from.epoch() > throughEpoch
            ? null
            : ledger.readPage(from, throughEpoch, firms, includeSummaries);
  }
}
