package com.rivanne.configuration;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.console.InputException;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.NetChange;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * An instrument as a user describes it, before it has an ID.
 *
 * @param tickSize in units of 0.0001
 * @param shard null for the ID modulo the number of shards
 */
public record InstrumentTerms(String symbol, long tickSize, @Nullable Integer shard) {
  static final String TICK_SIZE_PROBLEM = "is not a multiple of 0.0001 from 0.0001 to 1000000";

  /** Validates command-line arguments. */
  public static InstrumentTerms parse(String symbol, BigDecimal tickSize) {
    String problem = findSymbolProblem(symbol.strip());
    if (problem != null) {
      throw new InputException("symbol '" + symbol + "' " + problem);
    }
    return new InstrumentTerms(symbol.strip(), parseTickSize(tickSize), null);
  }

  /** Returns a command-line argument in units of 0.0001. */
  public static long parseTickSize(BigDecimal tickSize) {
    if (!Limits.isValidPrice(Prices.toUnits(tickSize))) {
      throw new InputException("tick size " + tickSize + " " + TICK_SIZE_PROBLEM);
    }
    return Prices.toUnits(tickSize);
  }

  public InstrumentConfig toInstrument(int id, int shardCount) {
    return new InstrumentConfig(id, symbol, tickSize, shard == null ? id % shardCount : shard);
  }

  public boolean matchesInstrument(InstrumentConfig instrument) {
    return symbol.equals(instrument.symbol())
        && tickSize == instrument.tickSize()
        && (shard == null || shard == instrument.shard());
  }

  static @Nullable String findSymbolProblem(String symbol) {
    if (!Instrument.isValidSymbol(symbol)) {
      return "is not 1 to 64 printable ASCII characters";
    }
    return symbol.equalsIgnoreCase(NetChange.CASH_SYMBOL)
        ? "is reserved for cash in nets and statements"
        : null;
  }
}
