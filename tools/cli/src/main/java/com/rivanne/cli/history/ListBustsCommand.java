package com.rivanne.cli.history;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.console.output.RowWriter;
import java.util.Objects;
import picocli.CommandLine.Command;

/** {@code rivanne trade list}. */
@Command(name = "list", description = "List the busts, by the epochs of their reversals.")
final class ListBustsCommand extends FillStreamCommand {
  @Override
  FillSelection createSelection(int instrumentId, int firm) {
    return FillSelection.ofBusts(instrumentId, firm);
  }

  @Override
  RowWriter openRows() {
    return BustRows.openRows(format.getFormat(), getOut());
  }

  @Override
  void printFill(Fill fill, String fillSymbol, RowWriter rows) {
    BustRows.writeBust(rows, fillSymbol, Objects.requireNonNull(fill.getBust()));
  }
}
