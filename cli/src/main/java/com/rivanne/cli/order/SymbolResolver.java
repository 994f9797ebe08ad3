package com.rivanne.cli.order;

import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Maps a symbol typed in any letter case to the venue's spelling. */
public final class SymbolResolver {
  private final Map<String, List<String>> symbolsByUpperCase;

  SymbolResolver(ReferenceData referenceData) {
    this(referenceData.getInstruments().stream().map(Instrument::symbol).toList());
  }

  public SymbolResolver(List<String> symbols) {
    symbolsByUpperCase =
        symbols.stream().collect(Collectors.groupingBy(symbol -> symbol.toUpperCase(Locale.ROOT)));
  }

  /** Returns the only symbol that equals {@code text} but for case, or else {@code text}. */
  public String resolveSymbol(String text) {
    List<String> matches =
        symbolsByUpperCase.getOrDefault(text.toUpperCase(Locale.ROOT), List.of());
    return matches.size() == 1 ? matches.getFirst() : text;
  }
}
