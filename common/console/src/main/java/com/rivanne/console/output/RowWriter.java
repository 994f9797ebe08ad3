package com.rivanne.console.output;

import java.math.BigDecimal;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Streams rows in bounded memory. Not thread-safe. */
public interface RowWriter extends AutoCloseable {
  /** Writes one cell for each column: a string, number, boolean, list of these, or null. */
  void writeRow(@Nullable Object... cells);

  /** Makes the rows written so far visible to the reader. */
  void flush();

  /** Completes the document and flushes it, leaving the underlying writer open. */
  @Override
  void close();

  /** Returns the text of {@code cell} in a table or CSV file. */
  static String formatCell(@Nullable Object cell) {
    return switch (cell) {
      case null -> "";
      case BigDecimal decimal -> decimal.toPlainString();
      case List<?> list ->
          list.stream().map(RowWriter::formatCell).collect(Collectors.joining(" "));
      default -> cell.toString();
    };
  }
}
