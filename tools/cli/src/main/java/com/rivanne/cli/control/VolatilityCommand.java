package com.rivanne.cli.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "volatility",
    description = "Set the ranges beyond which a trade starts a volatility auction instead.")
final class VolatilityCommand extends ControlCommand {
  @Mixin InstrumentSelection selection = new InstrumentSelection();

  @Option(
      names = "--dynamic-percent",
      paramLabel = "N",
      required = true,
      description = "The range around the last trade, or 'none' to lift both ranges.")
  String dynamicPercent = "";

  @Option(
      names = "--static-percent",
      paramLabel = "N",
      description = "The range around the last auction price or close (default: none).")
  String staticPercent = "none";

  @Option(
      names = "--reference-price",
      paramLabel = "P",
      description = "The new center of both ranges.")
  @Nullable String referencePrice;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The least duration of an auction (default: 120).")
  @Nullable String duration;

  @Option(
      names = "--random-end",
      paramLabel = "SECONDS",
      description =
          "The most that a random choice adds to it (default: a quarter of the duration).")
  @Nullable String randomEnd;

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    VolatilityRanges ranges = parseRanges();
    long reference = parseReferencePrice(referencePrice);
    Collection<Outcome> outcomes =
        selection.submitCommand(venue, config, ids -> new SetRanges(ids, ranges, reference));
    getErr()
        .println(
            (ranges == null ? "ranges lifted: " : "ranges set: ")
                + selection.describeInstruments());
    ClusterConfig current = venue.getConfig();
    List<String> unreferenced =
        outcomes.stream()
            .flatMap(outcome -> outcome.auctions().instruments().stream())
            .filter(
                status ->
                    status.ranges() != null
                        && (status.referencePrice() == Prices.NONE
                            || (status.ranges().staticBasisPoints() > 0
                                && status.staticReferencePrice() == Prices.NONE)))
            .map(status -> current.instruments().get(status.instrumentId()).symbol())
            .filter(selection::includesSymbol)
            .sorted()
            .toList();
    if (!unreferenced.isEmpty()) {
      getErr()
          .println(
              "a range is inactive until it has a reference, such as --reference-price: "
                  + InstrumentSelection.abbreviateSymbols(unreferenced));
    }
  }

  private @Nullable VolatilityRanges parseRanges() {
    int dynamicBasisPoints = parsePercent("--dynamic-percent", dynamicPercent);
    int staticBasisPoints = parsePercent("--static-percent", staticPercent);
    if (dynamicBasisPoints == 0) {
      if (staticBasisPoints != 0 || duration != null || randomEnd != null) {
        throw new InputException(
            "--dynamic-percent none takes none of --static-percent, --duration and --random-end");
      }
      return null;
    }
    int durationEpochs =
        duration == null
            ? VolatilityRanges.DEFAULT_DURATION_EPOCHS
            : parseEpochs("--duration", duration, 1);
    int randomEpochs =
        randomEnd == null
            ? durationEpochs
                * VolatilityRanges.DEFAULT_RANDOM_EPOCHS
                / VolatilityRanges.DEFAULT_DURATION_EPOCHS
            : parseEpochs("--random-end", randomEnd, 0);
    return new VolatilityRanges(
        dynamicBasisPoints, staticBasisPoints, durationEpochs, randomEpochs);
  }

  private static int parseEpochs(String option, String seconds, int minEpochs) {
    long epochs =
        seconds.matches("\\d+(\\.\\d+)?")
            ? Limits.toExactLong(new BigDecimal(seconds).movePointRight(1))
            : Limits.UNREPRESENTABLE;
    if (epochs < minEpochs || epochs > VolatilityRanges.MAX_EPOCHS) {
      throw new InputException(
          "%s '%s' is not a multiple of 0.1 seconds from %s to %s"
              .formatted(
                  option,
                  seconds,
                  BigDecimal.valueOf(minEpochs, 1),
                  BigDecimal.valueOf(VolatilityRanges.MAX_EPOCHS, 1)));
    }
    return (int) epochs;
  }
}
