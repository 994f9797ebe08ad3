package com.rivanne.operator.read;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.protocol.FirmSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Reads pages of settled epochs. A failure is an {@link OperatorException}. Thread-safe. */
public interface LedgerReader {
  /** Returns a page that advances toward {@code throughEpoch}, which is settled. */
  CompletableFuture<NetsPage> readPage(
      NetsPosition from, long throughEpoch, FirmSet firms, boolean includeSummaries);

  /** Returns the balances after a settled {@code epoch} of at least the first firm of a range. */
  CompletableFuture<BalancesPage> readBalances(long epoch, int firstFirm, int lastFirm);

  /**
   * Passes the rows of all firms' balances to {@code consumer}, page by page on {@code executor}.
   */
  default CompletableFuture<Void> readAllBalances(
      long epoch, Executor executor, Consumer<byte[]> consumer) {
    AtomicInteger nextFirm = new AtomicInteger(1);
    return AsyncLoop.repeatStep(
        executor,
        () ->
            readBalances(epoch, nextFirm.get(), ClusterConfig.MAX_FIRM_COUNT)
                .thenApplyAsync(
                    page -> {
                      consumer.accept(page.rows());
                      nextFirm.set(page.nextFirm());
                      return page.nextFirm() <= ClusterConfig.MAX_FIRM_COUNT;
                    },
                    executor));
  }
}
