package com.rivanne.cli.history;

import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.operator.read.EpochRange;
import com.rivanne.operator.read.HistorySource;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --from-epoch}, {@code --to-epoch} and {@code --day} mixin. */
final class EpochRangeOptions {
  @Option(
      names = "--from-epoch",
      paramLabel = "EPOCH",
      description = "The first epoch (default: the first that is not archived).")
  @Nullable Long fromEpoch;

  @Option(
      names = "--to-epoch",
      paramLabel = "EPOCH",
      description = "The last epoch, which is waited for (default: the latest).")
  @Nullable Long toEpoch;

  @Option(
      names = "--day",
      paramLabel = "DAY",
      description = "The epochs of this trading day, or those so far if it is open.")
  @Nullable Integer day;

  /** Throws {@link InputException} if the options contradict each other. */
  void validateOptions() {
    if (day != null && (fromEpoch != null || toEpoch != null)) {
      throw new InputException("--day cannot be combined with --from-epoch or --to-epoch");
    }
    if (fromEpoch != null && fromEpoch < 0) {
      throw new InputException("--from-epoch " + fromEpoch + " is negative");
    }
    long lowestEpoch = Objects.requireNonNullElse(fromEpoch, 1L);
    if (toEpoch != null && toEpoch < lowestEpoch) {
      throw new InputException("--to-epoch " + toEpoch + " is below --from-epoch " + lowestEpoch);
    }
  }

  boolean hasLastEpoch() {
    return toEpoch != null || day != null;
  }

  /**
   * Returns the selected epochs once all are settled. They end at the last settled one by default.
   */
  EpochRange awaitRange(HistorySource source, Executor executor, PrintWriter err) {
    EpochRange held = source.readSettledRange().join();
    EpochRange range =
        day == null ? selectEpochs(held) : requireDay(source.readDayRange(day).join());
    if (source instanceof ClusterHistory cluster) {
      if (range.firstEpoch() < held.firstEpoch()) {
        throw new CommandException(
            "the epochs through "
                + (held.firstEpoch() - 1)
                + " are archived; read them with --archive DIRECTORY");
      }
      if (range.lastEpoch() > held.lastEpoch() && range.lastEpoch() >= range.firstEpoch()) {
        LongConsumer onWait =
            settledEpoch ->
                err.println(
                    "Waiting for epoch "
                        + range.lastEpoch()
                        + "; the last settled epoch is "
                        + settledEpoch
                        + ".");
        cluster.getLedger().waitUntilSettled(range.lastEpoch(), executor, onWait).join();
      }
      // The range may have instruments that were added since the command started.
      cluster.refreshListing().join();
    } else if (range.firstEpoch() < held.firstEpoch() || range.lastEpoch() > held.lastEpoch()) {
      throw new InputException(
          "the archive holds only epochs " + held.firstEpoch() + " to " + held.lastEpoch());
    }
    return range;
  }

  /** Returns the range that was read for {@code --day}, or throws {@link InputException}. */
  EpochRange requireDay(Optional<EpochRange> range) {
    return range.orElseThrow(
        () ->
            new InputException(
                "--day " + day + " is not a trading day of this cluster or archive"));
  }

  private EpochRange selectEpochs(EpochRange held) {
    long defaultFirstEpoch =
        toEpoch == null ? held.firstEpoch() : Math.min(toEpoch, held.firstEpoch());
    long firstEpoch = Math.max(1, Objects.requireNonNullElse(fromEpoch, defaultFirstEpoch));
    return new EpochRange(
        firstEpoch, toEpoch == null ? Math.max(firstEpoch - 1, held.lastEpoch()) : toEpoch);
  }
}
