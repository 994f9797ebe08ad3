package com.rivanne.cli.common;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.console.InputException;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Maps a symbol typed in any letter case to the venue's spelling. */
public final class SymbolResolver {
  private final List<String> symbols;
  private final Map<String, List<String>> symbolsByUpperCase;

  public SymbolResolver(ReferenceData referenceData) {
    this(referenceData.getInstruments().stream().map(Instrument::symbol));
  }

  public SymbolResolver(List<InstrumentConfig> instruments) {
    this(instruments.stream().map(InstrumentConfig::symbol));
  }

  private SymbolResolver(Stream<String> symbolsById) {
    symbols = symbolsById.toList();
    symbolsByUpperCase =
        symbols.stream().collect(Collectors.groupingBy(symbol -> symbol.toUpperCase(Locale.ROOT)));
  }

  /** Returns the only symbol that equals {@code text} but for case, or else {@code text}. */
  public String resolveSymbol(String text) {
    List<String> matches =
        symbolsByUpperCase.getOrDefault(text.toUpperCase(Locale.ROOT), List.of());
    return matches.size() == 1 ? matches.getFirst() : text;
  }

  public boolean isListed(String text) {
    return symbolsByUpperCase.containsKey(text.toUpperCase(Locale.ROOT));
  }

  /** Throws {@link InputException} unless {@code text} resolves to a listed symbol. */
  public int getInstrumentId(String text) {
    int id = symbols.indexOf(resolveSymbol(text));
    if (id < 0) {
      throw new InputException("unknown instrument '" + text + "'");
    }
    return id;
  }
}
