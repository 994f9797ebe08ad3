package com.rivanne.console.output;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Aligned columns with numbers on the right. Widths are measured in batches and only grow. */
final class TableRowWriter implements RowWriter {
  private static final int BATCH_ROW_COUNT = 2000;
  private static final String COLUMN_SEPARATOR = "  ";

  private final PrintWriter out;
  private final int[] widths;
  private final boolean[] rightAligned;
  private final List<String[]> pendingRows = new ArrayList<>();

  TableRowWriter(PrintWriter out, List<String> columns) {
    this.out = out;
    widths = new int[columns.size()];
    rightAligned = new boolean[columns.size()];
    writeRow(columns.toArray());
  }

  @Override
  public void writeRow(@Nullable Object... cells) {
    String[] row = new String[widths.length];
    for (int column = 0; column < row.length; column++) {
      row[column] = RowWriter.formatCell(cells[column]);
      widths[column] = Math.max(widths[column], row[column].length());
      rightAligned[column] |= cells[column] instanceof Number;
    }
    pendingRows.add(row);
    if (pendingRows.size() == BATCH_ROW_COUNT) {
      flush();
    }
  }

  @Override
  public void flush() {
    for (String[] row : pendingRows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.length; column++) {
        String padding = " ".repeat(widths[column] - row[column].length());
        line.append(rightAligned[column] ? padding + row[column] : row[column] + padding);
        line.append(COLUMN_SEPARATOR);
      }
      out.println(line.toString().stripTrailing());
    }
    pendingRows.clear();
    out.flush();
  }

  @Override
  public void close() {
    flush();
  }
}
