package com.rivanne.audit;

import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.BitMixer;
import com.rivanne.operator.read.HistorySource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.agrona.collections.Long2LongCounterMap;

/**
 * The audit of one archived day, which needs no cluster. Besides recomputing every epoch, it checks
 * that each firm's opening balances plus its nets equal its closing balances, and that the archive
 * lists every firm and instrument in them, and that the closing prices agree with the fills.
 */
public final class DayAudit {
  private final HistorySource source;
  private final Executor executor;
  private final AuditResults results = new AuditResults();
  // For each firm, a weighted sum over its assets of opening + changes - closing, modulo 2^64.
  // Exact sums by firm and asset would take gigabytes.
  private final Long2LongCounterMap residualByFirm = new Long2LongCounterMap(0);

  private int highestFirm;
  private int highestAsset = NetsReader.CASH;

  private DayAudit(HistorySource source, Executor executor) {
    this.source = source;
    this.executor = executor;
  }

  /**
   * Audits {@code day}. {@code executor} compares {@code parallelism} batches of epochs at once.
   */
  public static CompletableFuture<AuditReport> runChecks(
      HistorySource source,
      ClosedDay previousDay,
      ClosedDay day,
      Executor executor,
      int parallelism) {
    DayAudit audit = new DayAudit(source, executor);
    var range =
        new RangeAudit(source, previousDay, day.closeEpoch(), day.hash(), audit.results, executor);
    return source
        .readClosingPrices(day.day())
        .thenApply(closes -> new ClosingPriceAudit(source.getInstruments(), closes))
        .thenCompose(
            prices ->
                range
                    .recomputeEpochs(
                        range.openShards(prices::addFill),
                        parallelism,
                        epoch -> epoch.rowChunks().forEach(rows -> audit.addRows(rows, 1)))
                    .thenRun(() -> prices.reportDifferences(audit.results)))
        .thenCompose(_ -> audit.addBalances(previousDay.closeEpoch(), 1))
        .thenCompose(_ -> audit.addBalances(day.closeEpoch(), -1))
        .thenApply(_ -> audit.createReport());
  }

  private CompletableFuture<Void> addBalances(long epoch, int sign) {
    return source.getLedger().readAllBalances(epoch, executor, rows -> addRows(rows, sign));
  }

  private void addRows(byte[] rows, int sign) {
    NetsReader reader = new NetsReader().wrap(rows);
    while (reader.nextFirm()) {
      highestFirm = Math.max(highestFirm, reader.getFirm());
      long sum = 0;
      while (reader.nextRow()) {
        highestAsset = Math.max(highestAsset, reader.getAsset());
        sum += (BitMixer.mixBits(reader.getAsset() + 2L) | 1) * reader.getChangeLow();
      }
      residualByFirm.getAndAdd(reader.getFirm(), sign * sum);
    }
  }

  private AuditReport createReport() {
    if (highestFirm > source.getFirmCount() || highestAsset >= source.getInstruments().size()) {
      results.addDifference(
          "it lists %d firms and %d instruments, but has rows up to firm %d and instrument ID %d; run 'rivanne day repair'"
              .formatted(
                  source.getFirmCount(),
                  source.getInstruments().size(),
                  highestFirm,
                  highestAsset));
    }
    residualByFirm.forEach(
        (firm, _) ->
            results.addDifference(
                "firm "
                    + firm
                    + ": the opening balances plus the nets differ from the closing balances"));
    return results.createReport();
  }
}
