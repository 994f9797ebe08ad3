package com.rivanne.cli.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Prices;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "band",
    description =
        "Set a price band, outside which only an auction trades. A resting order outside it is cancelled once an order reaches it.")
final class BandCommand extends ControlCommand {
  @Mixin InstrumentSelection selection = new InstrumentSelection();

  @Option(
      names = "--percent",
      paramLabel = "N",
      required = true,
      description = "The distance of each limit from the reference, or 'none' to lift the band.")
  String percent = "";

  @Option(names = "--reference-price", paramLabel = "P", description = "The center of the band.")
  @Nullable String referencePrice;

  @Option(
      names = "--follow-last-trade",
      description = "Move the reference with each trade. It starts at the last one by default.")
  boolean followsTrades;

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    PriceBand band = parseBand();
    Collection<Outcome> outcomes =
        selection.submitCommand(venue, config, ids -> new SetBand(ids, band));
    getErr()
        .println((band == null ? "band lifted: " : "band set: ") + selection.describeInstruments());
    ClusterConfig current = venue.getConfig();
    List<String> untraded =
        outcomes.stream()
            .flatMap(outcome -> outcome.bands().stream())
            .filter(set -> set.band().referencePrice() == Prices.NONE)
            .map(set -> current.instruments().get(set.instrumentId()).symbol())
            .filter(selection::includesSymbol)
            .sorted()
            .toList();
    if (!untraded.isEmpty()) {
      getErr()
          .printf(
              "no last trade for %d of them, such as %s: the band starts after the first one, unless you pass --reference-price%n",
              untraded.size(), untraded.getFirst());
    }
  }

  private @Nullable PriceBand parseBand() {
    int basisPoints = parsePercent("--percent", percent);
    long reference = parseReferencePrice(referencePrice);
    boolean hasReference = reference != Prices.NONE || followsTrades;
    if (basisPoints == 0 && hasReference) {
      throw new InputException(
          "--percent none takes neither --reference-price nor --follow-last-trade");
    }
    if (basisPoints != 0 && !hasReference) {
      throw new InputException("pass --reference-price, --follow-last-trade or both");
    }
    return basisPoints == 0 ? null : new PriceBand(reference, basisPoints, followsTrades);
  }
}
