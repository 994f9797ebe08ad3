package com.rivanne.configuration;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.console.InputException;
import com.rivanne.console.input.CsvReader;
import com.rivanne.console.input.IgnoredColumns;
import com.rivanne.console.output.CsvEscaping;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A CSV file with {@code symbol}, {@code tick_size} and optionally {@code shard}. A row's index is
 * the instrument's ID, and by default its shard is that index modulo the number of shards.
 */
public final class InstrumentFile {
  /**
   * The columns that {@code instrument list} adds. A file may have them, and they have no effect.
   */
  public static final List<String> STATE_COLUMNS =
      List.of(
          "state",
          "band_lower",
          "band_upper",
          "band_reference",
          "band_percent",
          "band_follows_trades");

  private static final String SYMBOL = "symbol";
  private static final String TICK_SIZE = "tick_size";
  private static final String SHARD = "shard";
  // Marks a row whose symbol has the apostrophes of CsvEscaping. Any other symbol is exact.
  private static final String ESCAPED = "escaped";
  private static final Pattern SHARD_SYNTAX = Pattern.compile("\\d{1,9}");
  private static final Pattern LAST_CELL = Pattern.compile(",(\\w+)$");
  private static final Pattern TOTAL_LABEL = Pattern.compile("(?i)((grand )?totals?|sum):?");
  private static final int DEFAULT_INSTRUMENT_COUNT = 2400;
  private static final long DEFAULT_TICK_SIZE = Prices.UNITS_PER_WHOLE / 100;

  private InstrumentFile() {}

  public static List<InstrumentConfig> createDefaultInstruments(int shardCount) {
    List<InstrumentConfig> instruments = new ArrayList<>();
    for (int id = 0; id < DEFAULT_INSTRUMENT_COUNT; id++) {
      String symbol = String.format(Locale.ROOT, "RV%04d", id + 1);
      instruments.add(new InstrumentConfig(id, symbol, DEFAULT_TICK_SIZE, id % shardCount));
    }
    return instruments;
  }

  public static List<InstrumentConfig> readInstruments(
      Path file, int shardCount, IgnoredColumns ignoredColumns) throws IOException {
    return toInstruments(readTerms(file, shardCount, ignoredColumns), shardCount);
  }

  /** Reads the file of a cluster directory, in which a row with a shard is never a total. */
  static List<InstrumentConfig> readStoredInstruments(Path file, int shardCount)
      throws IOException {
    return toInstruments(
        readTerms(file, shardCount, IgnoredColumns.ALL, /* isStored= */ true), shardCount);
  }

  private static List<InstrumentConfig> toInstruments(List<InstrumentTerms> rows, int shardCount) {
    return IntStream.range(0, rows.size())
        .mapToObj(id -> rows.get(id).toInstrument(id, shardCount))
        .toList();
  }

  public static List<InstrumentTerms> readTerms(
      Path file, int shardCount, IgnoredColumns ignoredColumns) throws IOException {
    return readTerms(file, shardCount, ignoredColumns, /* isStored= */ false);
  }

  private static List<InstrumentTerms> readTerms(
      Path file, int shardCount, IgnoredColumns ignoredColumns, boolean isStored)
      throws IOException {
    List<InstrumentTerms> instruments = new ArrayList<>();
    Set<String> symbols = new HashSet<>();
    try (CsvReader csv =
        CsvReader.open(
            file,
            List.of(SYMBOL, TICK_SIZE),
            Stream.concat(Stream.of(SHARD, ESCAPED), STATE_COLUMNS.stream()).toList(),
            ignoredColumns)) {
      while (csv.readRow()) {
        int id = instruments.size();
        String symbol = readSymbol(csv);
        for (String column : List.of(SHARD, ESCAPED)) {
          if (isStored && !csv.hasValue(column)) {
            csv.checkCellIsComplete(column);
          }
        }
        if (!(isStored && csv.hasValue(SHARD)) && isTotalRow(symbol, csv, instruments)) {
          continue;
        }
        if (!symbols.add(symbol)) {
          throw csv.createError(SYMBOL, "is listed twice");
        }
        if (id == ReferenceData.MAX_INSTRUMENT_COUNT) {
          throw csv.createError(SYMBOL, "exceeds the limit of " + id + " instruments");
        }
        Integer shard = csv.hasValue(SHARD) ? readShard(csv, shardCount) : null;
        instruments.add(new InstrumentTerms(symbol, readTickSize(csv), shard));
      }
    }
    if (instruments.isEmpty()) {
      throw new InputException(file + " lists no instrument");
    }
    return instruments;
  }

  /** Quotes the last cell, so that a copy that was cut inside it has an unterminated quote. */
  static String formatInstruments(List<InstrumentConfig> instruments) {
    StringWriter text = new StringWriter();
    printInstruments(instruments, OutputFormat.CSV, new PrintWriter(text));
    return LAST_CELL.matcher(text.toString()).replaceFirst(",\"$1\"");
  }

  public static void printInstruments(
      List<InstrumentConfig> instruments, OutputFormat format, PrintWriter out) {
    printInstruments(instruments, List.of(), _ -> List.of(), format, out);
  }

  /** Appends {@code extraColumns}, whose values {@code extraCells} returns. */
  public static void printInstruments(
      List<InstrumentConfig> instruments,
      List<String> extraColumns,
      Function<InstrumentConfig, List<@Nullable Object>> extraCells,
      OutputFormat format,
      PrintWriter out) {
    boolean hasEscapedSymbol =
        format == OutputFormat.CSV
            && instruments.stream()
                .map(InstrumentConfig::symbol)
                .anyMatch(symbol -> !CsvEscaping.escapeFormulas(symbol).equals(symbol));
    List<String> columns = new ArrayList<>(List.of(SYMBOL, TICK_SIZE, SHARD));
    if (hasEscapedSymbol) {
      columns.add(ESCAPED);
    }
    columns.addAll(extraColumns);
    try (RowWriter rows = format.openRowWriter(out, columns.toArray(String[]::new))) {
      for (InstrumentConfig instrument : instruments) {
        List<@Nullable Object> cells =
            new ArrayList<>(
                List.of(
                    instrument.symbol(),
                    Prices.formatUnits(instrument.tickSize()),
                    instrument.shard()));
        if (hasEscapedSymbol) {
          cells.add(true);
        }
        cells.addAll(extraCells.apply(instrument));
        rows.writeRow(cells.toArray());
      }
    }
  }

  /** Recognizes a spreadsheet's sum of two or more rows. TOTAL alone could be a symbol. */
  private static boolean isTotalRow(
      String symbol, CsvReader csv, List<InstrumentTerms> earlierRows) {
    return TOTAL_LABEL.matcher(symbol).matches()
        && earlierRows.size() > 1
        && Prices.toUnits(csv.getDecimal(TICK_SIZE))
            == earlierRows.stream().mapToLong(InstrumentTerms::tickSize).sum();
  }

  private static String readSymbol(CsvReader csv) {
    String text = csv.getRequiredText(SYMBOL).strip();
    String symbol = csv.getBoolean(ESCAPED) ? CsvEscaping.unescapeFormulas(text) : text;
    String problem = InstrumentTerms.findSymbolProblem(symbol);
    if (problem != null) {
      throw csv.createError(SYMBOL, problem);
    }
    return symbol;
  }

  private static long readTickSize(CsvReader csv) {
    long tickSize = Prices.toUnits(csv.getDecimal(TICK_SIZE));
    if (!Limits.isValidPrice(tickSize)) {
      throw csv.createError(TICK_SIZE, InstrumentTerms.TICK_SIZE_PROBLEM);
    }
    return tickSize;
  }

  private static int readShard(CsvReader csv, int shardCount) {
    String text = csv.getText(SHARD).strip();
    int shard = SHARD_SYNTAX.matcher(text).matches() ? Integer.parseInt(text) : shardCount;
    if (shard >= shardCount) {
      throw csv.createError(SHARD, "is not a shard number from 0 to " + (shardCount - 1));
    }
    return shard;
  }
}
