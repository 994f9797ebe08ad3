package com.rivanne.cli.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.feed.BatchEncoder;
import com.rivanne.operator.feed.RowFormatter;
import com.rivanne.operator.feed.RowLayout;
import com.rivanne.operator.read.HistorySource;
import com.rivanne.protocol.Prices;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.jspecify.annotations.Nullable;

/** Prints nets as the rows {@code epoch,firm,asset,change}. Not thread-safe. */
final class NetsPrinter {
  private final PrintWriter out;
  private final HistorySource source;
  private final RowWriter rows;
  // Bypasses the row writer, which is too slow for the peak rate.
  private final @Nullable RowFormatter csvRows;
  private final ByteWriter text = new ByteWriter();
  private final NetsReader reader = new NetsReader();

  NetsPrinter(OutputFormat format, PrintWriter out, HistorySource source) {
    this.out = out;
    this.source = source;
    rows = format.openRowWriter(out, "epoch", "firm", "asset", "change");
    if (format == OutputFormat.CSV) {
      rows.flush();
      csvRows =
          new RowFormatter(
              RowLayout.ofDelimited(",", NetsPrinter::formatCsvCell), source::getAssetName);
    } else {
      csvRows = null;
    }
  }

  /** Prints and clears {@code asciiText}. */
  static void printText(ByteWriter asciiText, PrintWriter out) {
    out.write(new String(asciiText.getArray(), 0, asciiText.getLength(), ISO_8859_1));
    asciiText.clear();
  }

  /** {@code chunk} has the encoding of {@link NetsReader}. */
  void printRows(long epoch, byte[] chunk) {
    reader.wrap(chunk);
    if (csvRows != null) {
      printCsvRows(csvRows, epoch);
      return;
    }
    while (reader.nextFirm()) {
      while (reader.nextRow()) {
        int asset = reader.getAsset();
        Number change =
            asset == NetsReader.CASH ? Prices.toDecimal(reader.getChange()) : reader.getChange();
        rows.writeRow(epoch, reader.getFirm(), source.getAssetName(asset), change);
      }
    }
  }

  void flushRows() {
    rows.flush();
  }

  /** Do not call after a failure, so that partial JSON does not parse as a complete list. */
  void finishRows() {
    rows.close();
  }

  private void printCsvRows(RowFormatter formatter, long epoch) {
    formatter.startEpoch(epoch);
    while (reader.nextFirm()) {
      formatter.writeFirm(reader, text);
      if (text.getLength() >= BatchEncoder.PIECE_BYTES) {
        printText(text, out);
      }
    }
    printText(text, out);
  }

  private static String formatCsvCell(String cell) {
    StringWriter line = new StringWriter();
    OutputFormat.CSV.openRowWriter(new PrintWriter(line), cell).close();
    return line.toString().substring(0, line.getBuffer().length() - 1);
  }
}
