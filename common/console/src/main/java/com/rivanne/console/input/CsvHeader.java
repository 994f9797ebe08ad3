package com.rivanne.console.input;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * The header row of a CSV file. Column names match regardless of letter case, spaces and
 * punctuation, so {@code Client Order ID} names {@code client_order_id}.
 */
record CsvHeader(char separator, int lineNumber, List<String> cells) {
  private static final String SEPARATORS = ",;\t|";
  private static final Pattern IGNORED_CHARACTERS = Pattern.compile("[^\\p{L}\\p{N}]");

  /**
   * Returns the first row of {@code text}, under any separator, with the most of {@code columns}.
   */
  static CsvHeader findHeader(String text, List<String> columns) throws IOException {
    CsvHeader best = new CsvHeader(',', 1, List.of());
    int minMissingCount = Integer.MAX_VALUE;
    for (int index = 0; index < SEPARATORS.length(); index++) {
      for (CsvHeader candidate : readCandidates(text, SEPARATORS.charAt(index))) {
        int missingCount = candidate.findMissingColumns(columns).size();
        if (missingCount == 0) {
          return candidate;
        }
        if (missingCount < minMissingCount) {
          best = candidate;
          minMissingCount = missingCount;
        }
      }
    }
    return best;
  }

  static String normalizeName(String name) {
    return IGNORED_CHARACTERS.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  List<String> getNormalizedNames() {
    return cells.stream().map(CsvHeader::normalizeName).toList();
  }

  /** Returns a value of {@code --ignore-column} for a column, which needs no shell quoting. */
  String formatColumnArgument(int index) {
    String name = cells.get(index);
    return normalizeName(name).isEmpty()
        ? Integer.toString(index + 1)
        : IGNORED_CHARACTERS.matcher(name).replaceAll("_");
  }

  List<String> findMissingColumns(List<String> columns) {
    List<String> names = getNormalizedNames();
    return columns.stream().filter(column -> !names.contains(normalizeName(column))).toList();
  }

  private static List<CsvHeader> readCandidates(String text, char separator) throws IOException {
    List<CsvHeader> rows = new ArrayList<>();
    CsvRecords records = new CsvRecords(new StringReader(text), separator);
    try {
      while (records.readRecord()) {
        rows.add(
            new CsvHeader(separator, records.getLineNumber(), List.copyOf(records.getCells())));
      }
      return rows;
    } catch (JsonProcessingException _) {
      // A wrong separator, or the end of the excerpt, breaks the quoting. Earlier rows still count.
      return rows;
    }
  }
}
