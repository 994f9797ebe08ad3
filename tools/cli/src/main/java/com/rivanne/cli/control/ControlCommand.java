package com.rivanne.cli.control;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The base of the commands that change or read the controls of a running cluster. */
abstract class ControlCommand extends ClusterCommand {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      converter = SecondsConverter.class,
      description =
          "How long to retry a shard that does not answer (default: 15; 2 to list instruments).")
  Duration timeout = Duration.ofSeconds(15);

  /** {@code config} includes the firms and instruments that have been added. */
  abstract void runCommand(VenueControls venue, ClusterConfig config) throws IOException;

  @Override
  public final Integer call() throws IOException {
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      VenueControls venue = new VenueControls(connection.getSession(), timeout);
      venue.refreshListing(Duration.ZERO).join();
      runCommand(venue, venue.getConfig());
    }
    return ExitCode.SUCCESS;
  }

  final void warnOfMissingAnswers(ShardAnswers<Outcome> answers) {
    if (!answers.failures().isEmpty()) {
      getErr()
          .println(
              "no answer from shards "
                  + answers.failures().keySet()
                  + ", whose states are unknown");
    }
  }

  /** Returns each shard's outcome, or throws if any shard has none. */
  static Collection<Outcome> awaitOutcomes(CompletableFuture<ShardAnswers<Outcome>> answers) {
    return answers
        .join()
        .requireAll("any other shard has applied it; " + VenueControls.REPEAT_ADVICE);
  }

  /** Returns the value of {@code --reference-price}, or {@link Prices#NONE} if it is absent. */
  static long parseReferencePrice(@Nullable String text) {
    return text == null
        ? Prices.NONE
        : parseLimit("--reference-price", text, Prices.DECIMAL_PLACES, Limits.MAX_PRICE);
  }

  /** Returns a percentage in units of 0.01%, or 0 for none. */
  static int parsePercent(String option, String text) {
    return (int)
        parseLimit(option, text.replaceFirst("(?<=\\d)%$", ""), 2, PriceBand.MAX_BASIS_POINTS);
  }

  /** Returns {@code text} in units of its last decimal place, or 0 for no limit. */
  static long parseLimit(String option, String text, int decimalPlaces, long maxUnits) {
    if (text.equalsIgnoreCase("none")) {
      return 0;
    }
    long units =
        text.matches("\\d+(\\.\\d+)?")
            ? Limits.toExactLong(new BigDecimal(text).movePointRight(decimalPlaces))
            : Limits.UNREPRESENTABLE;
    if (units < 1 || units > maxUnits) {
      throw new InputException(
          "%s '%s' is not 'none' or a positive multiple of %s up to %s, without digit grouping"
              .formatted(
                  option,
                  text,
                  BigDecimal.valueOf(1, decimalPlaces),
                  BigDecimal.valueOf(maxUnits, decimalPlaces).toBigInteger()));
    }
    return units;
  }
}
