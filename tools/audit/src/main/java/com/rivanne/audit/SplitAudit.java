package com.rivanne.audit;

import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.read.LedgerReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;

/**
 * Recomputes the transfers of each split from the ledger's balances before its epoch. The transfers
 * of different shards may arrive on different threads.
 */
final class SplitAudit {
  private final LedgerReader ledger;
  private final IntFunction<String> assetNames;
  private final AuditResults results;
  private final NavigableMap<Long, Map<Integer, Booking>> bookingsByEpoch = new TreeMap<>();

  private record Booking(SplitTransfer.Terms split, Map<Integer, BigInteger> changesByFirm) {}

  SplitAudit(LedgerReader ledger, IntFunction<String> assetNames, AuditResults results) {
    this.ledger = ledger;
    this.assetNames = assetNames;
    this.results = results;
  }

  synchronized void addTransfer(SplitTransfer event) {
    bookingsByEpoch
        .computeIfAbsent(event.epoch(), _ -> new HashMap<>())
        .computeIfAbsent(
            event.terms().instrumentId(), _ -> new Booking(event.terms(), new TreeMap<>()))
        .changesByFirm()
        .merge(event.firm(), BigInteger.valueOf(event.change()), BigInteger::add);
  }

  /** Checks the splits through the settled {@code lastEpoch}. Call after the last transfer. */
  CompletableFuture<Void> checkSplits(long lastEpoch, Executor executor) {
    var remaining = bookingsByEpoch.headMap(lastEpoch, true).entrySet().iterator();
    return AsyncLoop.repeatStep(
        executor,
        () -> {
          if (!remaining.hasNext()) {
            return CompletableFuture.completedFuture(false);
          }
          var next = remaining.next();
          return checkEpoch(next.getKey(), next.getValue(), executor).thenApply(_ -> true);
        });
  }

  private CompletableFuture<Void> checkEpoch(
      long epoch, Map<Integer, Booking> bookingsByInstrument, Executor executor) {
    return ledger
        .readAllBalances(epoch - 1, executor, rows -> checkPage(epoch, bookingsByInstrument, rows))
        .thenRun(
            () ->
                bookingsByInstrument.forEach(
                    (instrumentId, booking) ->
                        booking
                            .changesByFirm()
                            .forEach(
                                (firm, change) ->
                                    compareChange(
                                        epoch, instrumentId, firm, change, BigInteger.ZERO))));
  }

  private void checkPage(long epoch, Map<Integer, Booking> bookingsByInstrument, byte[] page) {
    NetsReader rows = new NetsReader().wrap(page);
    while (rows.nextFirm()) {
      while (rows.nextRow()) {
        Booking booking = bookingsByInstrument.get(rows.getAsset());
        if (booking != null && rows.getFirm() != booking.split().venueAccount()) {
          BigInteger booked =
              Objects.requireNonNullElse(
                  booking.changesByFirm().remove(rows.getFirm()), BigInteger.ZERO);
          BigInteger expected = scalePosition(rows.getChange(), booking.split());
          compareChange(
              epoch, rows.getAsset(), rows.getFirm(), booked, expected.subtract(rows.getChange()));
        }
      }
    }
  }

  private static BigInteger scalePosition(BigInteger position, SplitTransfer.Terms split) {
    return new BigDecimal(position)
        .multiply(BigDecimal.valueOf(split.newShares()))
        .divide(BigDecimal.valueOf(split.oldShares()), 0, RoundingMode.DOWN)
        .toBigInteger();
  }

  private void compareChange(
      long epoch, int instrumentId, int firm, BigInteger booked, BigInteger expected) {
    if (!booked.equals(expected)) {
      results.addDifference(
          "epoch %d, firm %d, %s: the split moves %s shares, but the position gives %s"
              .formatted(epoch, firm, assetNames.apply(instrumentId), booked, expected));
    }
  }
}
