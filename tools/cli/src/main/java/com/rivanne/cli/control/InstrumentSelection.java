package com.rivanne.cli.control;

import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The instruments that a command changes. */
final class InstrumentSelection {
  @Parameters(paramLabel = "SYMBOL", description = "The instruments.")
  List<String> symbols = new ArrayList<>();

  @Option(names = "--all", description = "Every instrument that exists now.")
  boolean all;

  /**
   * Applies the command for the instruments' IDs, and returns the outcome of each of their shards.
   */
  Collection<Outcome> submitCommand(
      VenueControls venue, ClusterConfig config, Function<List<Integer>, ShardCommand> command) {
    if (all != symbols.isEmpty()) {
      throw new InputException("pass either symbols or --all");
    }
    SymbolResolver resolver = new SymbolResolver(config.instruments());
    List<InstrumentConfig> instruments =
        symbols.stream().map(resolver::getInstrumentId).map(config.instruments()::get).toList();
    symbols = instruments.stream().map(InstrumentConfig::symbol).toList();
    return ControlCommand.awaitOutcomes(
        all ? venue.changeAllInstruments(command) : venue.changeInstruments(instruments, command));
  }

  boolean includesSymbol(String symbol) {
    return all || symbols.contains(symbol);
  }

  String describeInstruments() {
    return all ? "every instrument" : String.join(" ", symbols);
  }
}
