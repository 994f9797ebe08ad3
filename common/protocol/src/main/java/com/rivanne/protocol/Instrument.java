package com.rivanne.protocol;

import java.util.regex.Pattern;

/**
 * A tradable instrument, as clients see it.
 *
 * @param id 0-based index in the venue's list
 * @param tickSize price increment, in units of 0.0001
 */
public record Instrument(int id, String symbol, long tickSize, int shard) {
  private static final Pattern SYMBOL_SYNTAX = Pattern.compile("\\p{Print}{1,64}");

  public static boolean isValidSymbol(String symbol) {
    return SYMBOL_SYNTAX.matcher(symbol).matches();
  }
}
