package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.IgnoreColumnOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.configuration.InstrumentTerms;
import com.rivanne.configuration.ListingFiles;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add",
    description = "Open instruments for trading. One that exists with the same terms is skipped.")
final class AddInstrumentCommand extends ControlCommand {
  @Parameters(paramLabel = "SYMBOL", description = "The new instruments.")
  List<String> symbols = new ArrayList<>();

  @Option(names = "--tick-size", paramLabel = "PRICE", description = "Their price increment.")
  @Nullable BigDecimal tickSize;

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A CSV file with symbol, tick_size and optionally shard, in place of symbols.")
  @Nullable Path file;

  @Mixin IgnoreColumnOption ignoreOption = new IgnoreColumnOption();
  @Mixin FormatOption format = new FormatOption();

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) throws IOException {
    List<InstrumentTerms> requested = readRequestedTerms(config.getShardCount());
    Listing listing =
        venue.extendListing(current -> addInstruments(current, config, requested)).join();
    ListingFiles.recordListing(getClusterDirectory(), listing);
    Set<String> requestedSymbols =
        requested.stream().map(InstrumentTerms::symbol).collect(Collectors.toSet());
    InstrumentFile.printInstruments(
        listing.extendInstruments(config.instruments()).stream()
            .filter(instrument -> requestedSymbols.contains(instrument.symbol()))
            .toList(),
        format.getFormat(),
        getOut());
  }

  private List<InstrumentTerms> readRequestedTerms(int shardCount) throws IOException {
    BigDecimal tick = tickSize;
    if (file != null && symbols.isEmpty() && tick == null) {
      return InstrumentFile.readTerms(file, shardCount, ignoreOption.getColumns());
    }
    if (file != null || symbols.isEmpty() || tick == null) {
      throw new InputException("pass either symbols and --tick-size, or --file");
    }
    return symbols.stream().map(symbol -> InstrumentTerms.parse(symbol, tick)).toList();
  }

  private static Listing addInstruments(
      Listing current, ClusterConfig config, List<InstrumentTerms> requested) {
    List<InstrumentConfig> known = current.extendInstruments(config.instruments());
    // Commands accept a symbol in any letter case, so a new one must differ in more than that.
    Map<String, InstrumentConfig> instrumentsBySymbol =
        new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    known.forEach(instrument -> instrumentsBySymbol.put(instrument.symbol(), instrument));
    List<InstrumentConfig> added = new ArrayList<>(current.instruments());
    int nextId = known.size();
    for (InstrumentTerms terms : requested) {
      InstrumentConfig existing = instrumentsBySymbol.get(terms.symbol());
      if (existing == null) {
        added.add(terms.toInstrument(nextId++, config.getShardCount()));
        instrumentsBySymbol.put(terms.symbol(), added.getLast());
      } else if (!terms.matchesInstrument(existing)) {
        throw new InputException(
            "'%s' exists with tick size %s on shard %s; nothing was added"
                .formatted(
                    existing.symbol(), Prices.formatUnits(existing.tickSize()), existing.shard()));
      }
    }
    if (nextId > ReferenceData.MAX_INSTRUMENT_COUNT
        || added.size() > Listing.MAX_INSTRUMENT_COUNT) {
      throw new InputException(
          "a cluster can have %s instruments, of which %s added ones; nothing was added"
              .formatted(ReferenceData.MAX_INSTRUMENT_COUNT, Listing.MAX_INSTRUMENT_COUNT));
    }
    return new Listing(current.firmCount(), added);
  }
}
