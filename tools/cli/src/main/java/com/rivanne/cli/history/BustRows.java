package com.rivanne.cli.history;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Timestamps;
import java.io.PrintWriter;

/** The columns in which the {@code trade} commands print a bust. */
final class BustRows {
  private BustRows() {}

  static RowWriter openRows(OutputFormat format, PrintWriter out) {
    return format.openRowWriter(
        out,
        "instrument",
        "sequence",
        "fill_epoch",
        "bust_epoch",
        "price",
        "quantity",
        "buy_firm",
        "buy_client_order_id",
        "sell_firm",
        "sell_client_order_id",
        "reason",
        "time");
  }

  static void writeBust(RowWriter rows, String symbol, Bust bust) {
    BustedFill fill = bust.fill();
    rows.writeRow(
        symbol,
        fill.sequence(),
        fill.epoch(),
        bust.epoch(),
        Prices.toDecimal(fill.price()),
        fill.quantity(),
        fill.buyer().firm(),
        fill.buyer().clientOrderId(),
        fill.seller().firm(),
        fill.seller().clientOrderId(),
        bust.reason(),
        Timestamps.formatTime(Timestamps.toInstant(bust.timeUs())));
  }
}
