package com.rivanne.cli.history;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import picocli.CommandLine.Command;

/** {@code rivanne fills}. */
@Command(name = "fills", description = "List every fill acknowledged before the call.")
public final class FillsCommand extends FillStreamCommand {
  @Override
  FillSelection createSelection(int instrumentId, int firm) {
    return new FillSelection(instrumentId, firm, true);
  }

  @Override
  RowWriter openRows() {
    return format
        .getFormat()
        .openRowWriter(
            getOut(),
            "instrument",
            "sequence",
            "epoch",
            "price",
            "quantity",
            "aggressor_side",
            "buy_firm",
            "buy_client_order_id",
            "sell_firm",
            "sell_client_order_id",
            "time");
  }

  /** A bust or a split's transfer gets no row, which a reader could take for a new fill. */
  @Override
  void printFill(Fill fill, String fillSymbol, RowWriter rows) {
    if (fill.getTransfer() != null) {
      return;
    }
    if (fill.getBust() != null) {
      getErr()
          .printf(
              "Fill %d of %s was busted in epoch %d; see 'rivanne trade list'.%n",
              fill.getFillSequence(), fillSymbol, fill.getEpoch());
      return;
    }
    rows.writeRow(
        fillSymbol,
        fill.getFillSequence(),
        fill.getEpoch(),
        Prices.toDecimal(fill.getPrice()),
        fill.getQuantity(),
        Side.getLabelOrNull(fill.getAggressorSide()),
        fill.getFirm(Side.BUY),
        fill.getClientOrderId(Side.BUY).toString(),
        fill.getFirm(Side.SELL),
        fill.getClientOrderId(Side.SELL).toString(),
        Timestamps.formatTime(Timestamps.toInstant(fill.getTimeUs())));
  }
}
