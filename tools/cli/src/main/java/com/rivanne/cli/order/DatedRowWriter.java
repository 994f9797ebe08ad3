package com.rivanne.cli.order;

import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import java.io.PrintWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes rows whose last cell is a trading day. CSV omits it, for readers that go by position. */
final class DatedRowWriter implements RowWriter {
  private final RowWriter writer;
  private final int columnCount;

  DatedRowWriter(OutputFormat format, PrintWriter out, String... columns) {
    this(format, out, columns.length - 1, columns);
  }

  /** CSV has only the first {@code csvColumnCount} columns. */
  DatedRowWriter(OutputFormat format, PrintWriter out, int csvColumnCount, String... columns) {
    columnCount = format == OutputFormat.CSV ? csvColumnCount : columns.length;
    writer = format.openRowWriter(out, Arrays.copyOf(columns, columnCount));
  }

  @Override
  public void writeRow(@Nullable Object... cells) {
    writer.writeRow(Arrays.copyOf(cells, columnCount));
  }

  @Override
  public void flush() {
    writer.flush();
  }

  @Override
  public void close() {
    writer.close();
  }
}
