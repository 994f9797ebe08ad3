package com.rivanne.operator.statement;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.read.FillStream;
import com.rivanne.operator.read.HistorySource;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Lists the fills behind a statement from the shards, and reconciles them with the ledger's sums.
 */
public final class StatementFills implements FillStream.Listener {

  private final HistorySource source;
  private final Statement statement;
  private final Consumer<FillLeg> consumer;
  private final Map<String, BigDecimal> unexplainedChanges = new HashMap<>();
  private ControlTotals totals = ControlTotals.ZERO;

  private StatementFills(HistorySource source, Statement statement, Consumer<FillLeg> consumer) {
    this.source = source;
    this.statement = statement;
    this.consumer = consumer;
    statement.lines().forEach(line -> unexplainedChanges.put(line.asset(), line.getChange()));
  }

  /**
   * Passes the legs of {@code statement} to {@code consumer}, in epoch order. Fails with {@link
   * OperatorException} unless they add up to the change of every asset.
   *
   * @param executor runs the consumer, and must run one task at a time
   */
  public static CompletableFuture<ControlTotals> readLegs(
      HistorySource source, Statement statement, Executor executor, Consumer<FillLeg> consumer) {
    var listener = new StatementFills(source, statement, consumer);
    var selection = new FillSelection(FillSelection.ANY, statement.firm(), true);
    return new FillStream(source, selection, executor, listener)
        .readFills(statement.range())
        .thenApply(_ -> listener.verifyTotals());
  }

  /** As {@link #readLegs}, with {@code fillReader} passing on fills that were read beforehand. */
  public static ControlTotals reconcileLegs(
      HistorySource source,
      Statement statement,
      Consumer<Consumer<Fill>> fillReader,
      Consumer<FillLeg> consumer) {
    var listener = new StatementFills(source, statement, consumer);
    fillReader.accept(listener::onFill);
    return listener.verifyTotals();
  }

  @Override
  public void onFill(Fill fill) {
    FillLeg.extractLegs(fill, statement.firm(), source, this::addLeg);
  }

  private void addLeg(FillLeg leg) {
    totals = totals.addLeg(leg);
    unexplainedChanges.merge(
        leg.instrument(), BigDecimal.valueOf(-leg.getPositionChange()), BigDecimal::add);
    unexplainedChanges.merge(
        source.getAssetName(NetsReader.CASH), leg.getCashChange().negate(), BigDecimal::add);
    consumer.accept(leg);
  }

  private ControlTotals verifyTotals() {
    unexplainedChanges.values().removeIf(change -> change.signum() == 0);
    if (!unexplainedChanges.isEmpty()) {
      throw new OperatorException(
          "the ledger's changes for firm %d exceed the sums of its fills by %s; run 'rivanne audit'"
              .formatted(statement.firm(), new TreeMap<>(unexplainedChanges)));
    }
    return totals;
  }
}
