package com.rivanne.cli.control;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cli.common.SecondsConverter;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.protocol.Limits;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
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

  /** Returns each shard's outcome, or throws if any shard has none. */
  static Collection<Outcome> awaitOutcomes(CompletableFuture<ShardAnswers<Outcome>> answers) {
    return answers
        .join()
        .requireAll("any other shard has applied it; " + VenueControls.REPEAT_ADVICE);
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
