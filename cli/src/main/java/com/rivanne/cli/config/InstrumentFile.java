package com.rivanne.cli.config;

import com.rivanne.cli.InputException;
import com.rivanne.cli.input.CsvReader;
import com.rivanne.cli.output.OutputFormat;
import com.rivanne.cli.output.RowWriter;
import com.rivanne.cluster.InstrumentConfig;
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
import java.util.regex.Pattern;

/**
 * A CSV file with {@code symbol}, {@code tick_size} and optionally {@code shard}. A row's index is
 * the instrument's ID, and by default its shard is that index modulo the number of shards.
 */
public final class InstrumentFile {
  private static final String SYMBOL = "symbol";
  private static final String TICK_SIZE = "tick_size";
  private static final String SHARD = "shard";
  private static final String CASH_ASSET = "CASH";
  private static final Pattern SYMBOL_SYNTAX = Pattern.compile("\\p{Print}{1,64}");
  private static final Pattern SHARD_SYNTAX = Pattern.compile("\\d{1,9}");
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

  public static List<InstrumentConfig> readInstruments(Path file, int shardCount)
      throws IOException {
    List<InstrumentConfig> instruments = new ArrayList<>();
    Set<String> symbols = new HashSet<>();
    try (CsvReader csv = CsvReader.open(file, List.of(SYMBOL, TICK_SIZE), List.of(SHARD))) {
      while (csv.readRow()) {
        int id = instruments.size();
        String symbol = readSymbol(csv);
        if (!symbols.add(symbol)) {
          throw csv.createError(SYMBOL, "is listed twice");
        }
        if (id == ReferenceData.MAX_INSTRUMENT_COUNT) {
          throw csv.createError(SYMBOL, "exceeds the limit of " + id + " instruments");
        }
        int shard = csv.hasValue(SHARD) ? readShard(csv, shardCount) : id % shardCount;
        instruments.add(new InstrumentConfig(id, symbol, readTickSize(csv), shard));
      }
    }
    if (instruments.isEmpty()) {
      throw new InputException(file + " lists no instrument");
    }
    return instruments;
  }

  static String formatInstruments(List<InstrumentConfig> instruments) {
    StringWriter text = new StringWriter();
    try (RowWriter rows =
        OutputFormat.CSV.openRowWriter(new PrintWriter(text), SYMBOL, TICK_SIZE, SHARD)) {
      for (InstrumentConfig instrument : instruments) {
        rows.writeRow(
            instrument.symbol(), Prices.formatUnits(instrument.tickSize()), instrument.shard());
      }
    }
    return text.toString();
  }

  private static String readSymbol(CsvReader csv) {
    String symbol = csv.getRequiredText(SYMBOL).strip();
    if (!SYMBOL_SYNTAX.matcher(symbol).matches()) {
      throw csv.createError(SYMBOL, "is not 1 to 64 printable ASCII characters");
    }
    if (symbol.equalsIgnoreCase(CASH_ASSET)) {
      throw csv.createError(SYMBOL, "is reserved for cash in nets and statements");
    }
    return symbol;
  }

  private static long readTickSize(CsvReader csv) {
    long tickSize = Prices.toUnits(csv.getDecimal(TICK_SIZE));
    if (!Limits.isValidPrice(tickSize)) {
      throw csv.createError(TICK_SIZE, "is not a multiple of 0.0001 from 0.0001 to 1000000");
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
