package com.rivanne.systemtests;

import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;

/** One data row of CSV text that starts with a header. */
record CsvRow(List<String> header, List<String> cells) {
  static List<CsvRow> parseRows(String text) throws IOException {
    List<List<String>> lines =
        new CsvMapper()
            .readerForListOf(String.class)
            .with(CsvParser.Feature.WRAP_AS_ARRAY)
            .<List<String>>readValues(text)
            .readAll();
    return lines.stream().skip(1).map(cells -> new CsvRow(lines.getFirst(), cells)).toList();
  }

  String getText(String column) {
    return cells.get(header.indexOf(column));
  }

  long getLong(String column) {
    return Long.parseLong(getText(column));
  }

  /** Returns the value without trailing zeros, so that equal numbers are equal objects. */
  BigDecimal getDecimal(String column) {
    return new BigDecimal(getText(column)).stripTrailingZeros();
  }
}
