package com.rivanne.cli.control;

import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.TradingPhase;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The instruments that a command changes. */
final class InstrumentSelection {
  private static final int MAX_LISTED_SYMBOLS = 10;

  @Parameters(paramLabel = "SYMBOL", description = "The instruments.")
  List<String> symbols = new ArrayList<>();

  @Option(names = "--all", description = "Every instrument that exists now.")
  boolean all;

  /**
   * Applies the command for the instruments' IDs, and returns the outcome of each of their shards.
   * Fails afterwards if a named instrument is delisted, so that a mistake in a list cannot delay a
   * halt.
   */
  Collection<Outcome> submitCommand(
      VenueControls venue, ClusterConfig config, Function<List<Integer>, ShardCommand> command) {
    List<InstrumentConfig> instruments = resolveInstruments(config);
    Collection<Outcome> outcomes =
        ControlCommand.awaitOutcomes(
            instruments == null
                ? venue.changeAllInstruments(command)
                : venue.changeInstruments(instruments, command));
    if (instruments != null) {
      requireListed(instruments, outcomes);
    }
    return outcomes;
  }

  private static void requireListed(
      List<InstrumentConfig> instruments, Collection<Outcome> outcomes) {
    Set<Integer> delistedIds =
        outcomes.stream()
            .flatMap(outcome -> outcome.auctions().instruments().stream())
            .filter(status -> status.phase() == TradingPhase.DELISTED)
            .map(InstrumentStatus::instrumentId)
            .collect(Collectors.toSet());
    List<String> delisted =
        instruments.stream()
            .filter(instrument -> delistedIds.contains(instrument.id()))
            .map(InstrumentConfig::symbol)
            .toList();
    if (!delisted.isEmpty()) {
      throw new CommandException(
          "the command has no effect on a delisted instrument: "
              + abbreviateSymbols(delisted)
              + (delisted.size() < instruments.size() ? "; it has changed the others" : ""));
    }
  }

  /** Returns the named instruments, or null for all. */
  @Nullable List<InstrumentConfig> resolveInstruments(ClusterConfig config) {
    if (all != symbols.isEmpty()) {
      throw new InputException("pass either symbols or --all");
    }
    SymbolResolver resolver = new SymbolResolver(config.instruments());
    List<InstrumentConfig> instruments =
        symbols.stream().map(resolver::getInstrumentId).map(config.instruments()::get).toList();
    symbols = instruments.stream().map(InstrumentConfig::symbol).toList();
    return all ? null : instruments;
  }

  /** Returns a line for each phase that the selected instruments have in {@code outcomes}. */
  List<String> describePhases(Collection<Outcome> outcomes, ClusterConfig config) {
    Map<String, List<String>> symbolsByPhase = new TreeMap<>();
    outcomes.stream()
        .flatMap(outcome -> outcome.auctions().instruments().stream())
        .sorted(Comparator.comparingInt(InstrumentStatus::instrumentId))
        .forEach(
            status -> {
              String symbol = config.instruments().get(status.instrumentId()).symbol();
              if (includesSymbol(symbol)) {
                symbolsByPhase
                    .computeIfAbsent(describePhase(status), _ -> new ArrayList<>())
                    .add(symbol);
              }
            });
    return symbolsByPhase.entrySet().stream()
        .map(
            phase ->
                phase.getKey()
                    + ": "
                    + (symbolsByPhase.size() == 1
                        ? describeInstruments()
                        : abbreviateSymbols(phase.getValue())))
        .toList();
  }

  static String abbreviateSymbols(List<String> listed) {
    String first = String.join(" ", listed.subList(0, Math.min(listed.size(), MAX_LISTED_SYMBOLS)));
    return listed.size() > MAX_LISTED_SYMBOLS
        ? first + " and " + (listed.size() - MAX_LISTED_SYMBOLS) + " more"
        : first;
  }

  private static String describePhase(InstrumentStatus status) {
    InstrumentStatus.Auction auction = status.auction();
    String phase = status.phase().getLabel();
    return auction != null && status.phase() == TradingPhase.AUCTION
        ? auction.type().getLabel() + " " + phase
        : phase;
  }

  boolean includesSymbol(String symbol) {
    return all || symbols.contains(symbol);
  }

  String describeInstruments() {
    return all ? "every instrument" : String.join(" ", symbols);
  }
}
