package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.control.InstrumentStates;
import com.rivanne.operator.control.MarketSummary;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "list",
    description =
        "Print phases, indicative, reference, opening and closing prices, and volatility ranges.")
final class ListAuctionsCommand extends ControlCommand {
  private static final String[] COLUMNS = {
    "symbol",
    "state",
    "auction_type",
    "indicative_price",
    "indicative_volume",
    "surplus",
    "surplus_side",
    "reference_price",
    "opening_price",
    "closing_price",
    "closing_price_source",
    "dynamic_percent",
    "static_percent"
  };

  @Parameters(paramLabel = "SYMBOL", description = "The instruments (default: all).")
  List<String> symbols = new ArrayList<>();

  @Mixin FormatOption format = new FormatOption();

  ListAuctionsCommand() {
    timeout = Duration.ofSeconds(2);
  }

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    SymbolResolver resolver = new SymbolResolver(config.instruments());
    List<InstrumentConfig> instruments =
        symbols.isEmpty()
            ? config.instruments()
            : symbols.stream()
                .map(resolver::getInstrumentId)
                .map(config.instruments()::get)
                .toList();
    ShardAnswers<Outcome> answers = venue.readStates().join();
    InstrumentStates states = new InstrumentStates(answers);
    try (RowWriter rows = format.getFormat().openRowWriter(getOut(), COLUMNS)) {
      for (InstrumentConfig instrument : instruments) {
        MarketSummary market = states.summarizeMarket(instrument.id());
        rows.writeRow(
            instrument.symbol(),
            states.describeState(instrument.id(), instrument.shard()),
            market.auctionType(),
            market.indicativePrice(),
            market.indicativeVolume(),
            market.surplus(),
            market.surplusSide(),
            market.referencePrice(),
            market.openingPrice(),
            market.closingPrice(),
            market.closingPriceSource(),
            market.dynamicPercent(),
            market.staticPercent());
      }
    }
    warnOfMissingAnswers(answers);
  }
}
