package com.rivanne.operator.statement;

import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.read.LedgerReader;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads statements from the ledger's balances. A read fails with {@link ArchivedException} if its
 * range starts in an archived day, and with {@link OperatorException} if the ledger does not
 * answer. Thread-safe.
 */
public final class StatementReader {
  private final HistorySource source;

  public StatementReader(HistorySource source) {
    this.source = source;
  }

  /** Reads the statement of {@code firm} for {@code range}, which must be settled. */
  public CompletableFuture<Statement> readStatement(int firm, EpochRange range) {
    List<Statement> statements = new ArrayList<>();
    return readPage(firm, firm, range, Runnable::run, statements::add)
        .thenApply(
            _ ->
                statements.isEmpty()
                    ? new Statement(firm, range, List.of())
                    : statements.getFirst());
  }

  /**
   * Passes each statement of a range of firms that has a line to {@code consumer}, on {@code
   * executor}.
   */
  public CompletableFuture<Void> readStatements(
      int firstFirm,
      int lastFirm,
      EpochRange range,
      Executor executor,
      Consumer<Statement> consumer) {
    AtomicInteger nextFirm = new AtomicInteger(firstFirm);
    return AsyncLoop.repeatStep(
        executor,
        () ->
            readPage(nextFirm.get(), lastFirm, range, executor, consumer)
                .thenApply(
                    endFirm -> {
                      nextFirm.set(endFirm);
                      return endFirm <= lastFirm;
                    }));
  }

  /** Returns the first firm that the page does not cover. */
  private CompletableFuture<Integer> readPage(
      int firstFirm,
      int lastFirm,
      EpochRange range,
      Executor executor,
      Consumer<Statement> consumer) {
    LedgerReader ledger = source.getLedger();
    return ledger
        .readBalances(range.firstEpoch() - 1, firstFirm, lastFirm)
        .thenCombineAsync(
            ledger.readBalances(range.lastEpoch(), firstFirm, lastFirm),
            (opening, closing) -> {
              int endFirm = Math.min(opening.nextFirm(), closing.nextFirm());
              joinBalances(
                  new FirmCursor(opening), new FirmCursor(closing), endFirm, range, consumer);
              return endFirm;
            },
            executor);
  }

  private void joinBalances(
      FirmCursor opening,
      FirmCursor closing,
      int endFirm,
      EpochRange range,
      Consumer<Statement> consumer) {
    while (Math.min(opening.firm, closing.firm) < endFirm) {
      int firm = Math.min(opening.firm, closing.firm);
      Map<Integer, BigInteger> openings = opening.takeBalances(firm);
      Map<Integer, BigInteger> closings = closing.takeBalances(firm);
      List<Statement.Line> lines =
          Stream.concat(openings.keySet().stream(), closings.keySet().stream())
              .sorted()
              .distinct()
              .map(
                  asset ->
                      new Statement.Line(
                          source.getAssetName(asset),
                          getAmount(openings, asset),
                          getAmount(closings, asset)))
              .toList();
      consumer.accept(new Statement(firm, range, lines));
    }
  }

  private static BigDecimal getAmount(Map<Integer, BigInteger> balances, int asset) {
    BigInteger units = balances.getOrDefault(asset, BigInteger.ZERO);
    return asset == NetsReader.CASH ? Prices.toDecimal(units) : new BigDecimal(units);
  }

  /** Iterates over the firms of one page. */
  private static final class FirmCursor {
    private final NetsReader reader = new NetsReader();
    private int firm;

    FirmCursor(BalancesPage page) {
      reader.wrap(page.rows());
      moveToNextFirm();
    }

    Map<Integer, BigInteger> takeBalances(int requestedFirm) {
      Map<Integer, BigInteger> balances = new HashMap<>();
      if (firm == requestedFirm) {
        while (reader.nextRow()) {
          balances.put(reader.getAsset(), reader.getChange());
        }
        moveToNextFirm();
      }
      return balances;
    }

    private void moveToNextFirm() {
      firm = reader.nextFirm() ? reader.getFirm() : Integer.MAX_VALUE;
    }
  }
}
