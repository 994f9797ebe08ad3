package com.rivanne.cli.history;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.operator.statement.ControlTotals;
import com.rivanne.operator.statement.FillLeg;
import com.rivanne.operator.statement.Statement;
import com.rivanne.operator.statement.StatementFills;
import com.rivanne.operator.statement.StatementReader;
import com.rivanne.protocol.Timestamps;
import java.io.PrintWriter;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Prints statements and their fills. No document is closed after a failure, so that partial JSON
 * does not parse as a complete list.
 *
 * @param fills the fills of the statements, or null to read them from {@code source}
 */
record StatementPrinter(HistorySource source, Executor outputThread, @Nullable FillsByFirm fills) {
  void printLines(Statement statement, OutputFormat format, PrintWriter out) {
    RowWriter rows = format.openRowWriter(out, "asset", "opening", "change", "closing");
    for (Statement.Line line : statement.lines()) {
      rows.writeRow(line.asset(), line.opening(), line.getChange(), line.closing());
    }
    rows.close();
  }

  void printAllStatements(EpochRange range, OutputFormat format, PrintWriter out) {
    RowWriter rows = format.openRowWriter(out, "firm", "asset", "opening", "change", "closing");
    Consumer<Statement> consumer =
        statement -> {
          for (Statement.Line line : statement.lines()) {
            rows.writeRow(
                statement.firm(), line.asset(), line.opening(), line.getChange(), line.closing());
          }
        };
    new StatementReader(source)
        .readStatements(1, ClusterConfig.MAX_FIRM_COUNT, range, outputThread, consumer)
        .join();
    rows.close();
  }

  ControlTotals printFills(Statement statement, OutputFormat format, PrintWriter out) {
    RowWriter rows =
        format.openRowWriter(
            out,
            "epoch",
            "instrument",
            "sequence",
            "client_order_id",
            "side",
            "price",
            "quantity",
            "cash_change",
            "time");
    Consumer<FillLeg> consumer =
        leg ->
            rows.writeRow(
                leg.epoch(),
                leg.instrument(),
                leg.sequence(),
                leg.clientOrderId(),
                leg.side().getLabel(),
                leg.price(),
                leg.quantity(),
                leg.getCashChange(),
                Timestamps.formatTime(leg.time()));
    ControlTotals totals =
        fills == null
            ? StatementFills.readLegs(source, statement, outputThread, consumer).join()
            : StatementFills.reconcileLegs(
                source,
                statement,
                listener -> fills.readFills(statement.firm(), listener),
                consumer);
    rows.close();
    return totals;
  }
}
