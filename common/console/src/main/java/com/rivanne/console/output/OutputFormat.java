package com.rivanne.console.output;

import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The values of {@code --format}. */
public enum OutputFormat {
  TABLE,
  /** CSV in which only text that could be a formula gets an apostrophe. */
  CSV,
  JSON,
  /** CSV in which text that a spreadsheet would convert or round gets one too. */
  SPREADSHEET;

  public RowWriter openRowWriter(PrintWriter out, String... columnNames) {
    List<String> columns = List.of(columnNames);
    return switch (this) {
      case TABLE -> new TableRowWriter(out, columns);
      case CSV -> new CsvRowWriter(out, columns, CsvEscaping::formatCell);
      case SPREADSHEET -> new CsvRowWriter(out, columns, CsvEscaping::formatSpreadsheetCell);
      case JSON -> new JsonRowWriter(out, columns);
    };
  }

  /** Prints {@code fields} as one JSON object, or else as one row under a header. */
  public void printRecord(PrintWriter out, Map<String, ? extends @Nullable Object> fields) {
    if (this == JSON) {
      Map<String, @Nullable Object> document = new LinkedHashMap<>();
      fields.forEach((name, value) -> document.put(name, JsonOutput.convertField(name, value)));
      JsonOutput.printDocument(out, document);
      return;
    }
    try (RowWriter rows = openRowWriter(out, fields.keySet().toArray(String[]::new))) {
      rows.writeRow(fields.values().toArray());
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
