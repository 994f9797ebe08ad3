package com.rivanne.cli.control;

import com.rivanne.cli.common.ClusterOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.AuctionEnder;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.TradingPhase;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Groups the operator's commands for auctions. */
@Command(
    name = "auction",
    description = "Start or end auctions, or list indicative, opening and closing prices.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      AuctionCommands.StartCommand.class,
      AuctionCommands.EndCommand.class,
      ListAuctionsCommand.class
    })
public final class AuctionCommands {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Command(
      name = "start",
      description = "Collect orders without matching, until 'auction end'. Lifts a halt.")
  static final class StartCommand extends PhaseCommand {
    @Option(
        names = "--type",
        paramLabel = "TYPE",
        required = true,
        description = "One of opening, reopening, closing.")
    String typeName = "";

    @Option(
        names = "--reference-price",
        paramLabel = "P",
        description = "Decides between equally good prices (default: the last trade or close).")
    @Nullable String referencePrice;

    @Override
    ShardCommand createCommand(List<Integer> instrumentIds) {
      AuctionType type =
          Stream.of(AuctionType.OPENING, AuctionType.REOPENING, AuctionType.CLOSING)
              .filter(candidate -> candidate.getLabel().equalsIgnoreCase(typeName))
              .findFirst()
              .orElseThrow(
                  () ->
                      new InputException(
                          "--type '" + typeName + "' is not opening, reopening or closing"));
      return new StartAuctions(instrumentIds, type, parseReferencePrice(referencePrice));
    }
  }

  @Command(name = "end", description = "Uncross at once. Returns when the fills are acknowledged.")
  static final class EndCommand extends ControlCommand {
    @Mixin InstrumentSelection selection = new InstrumentSelection();

    @Override
    void runCommand(VenueControls venue, ClusterConfig config) {
      Collection<AuctionEnder.Result> results =
          venue
              .endAuctions(selection.resolveInstruments(config), timeout)
              .join()
              .requireAll("any other shard has applied it; " + VenueControls.REPEAT_ADVICE);
      List<InstrumentStatus> ended =
          results.stream().flatMap(result -> result.ended().stream()).toList();
      List<InstrumentStatus> pending =
          results.stream().flatMap(result -> result.pending().stream()).toList();
      if (!ended.isEmpty()) {
        getErr().println("auction ended: " + describeSymbols(ended, venue));
      } else if (pending.isEmpty()) {
        getErr().println("not in an auction: " + selection.describeInstruments());
      }
      if (!pending.isEmpty()) {
        boolean isHalted =
            pending.stream().allMatch(status -> status.phase() == TradingPhase.HALTED);
        throw new CommandException(
            "not uncrossed yet: %s; that follows by itself 5 s after %s"
                .formatted(
                    describeSymbols(pending, venue),
                    isHalted
                        ? "'instrument resume'"
                        : "the shard accepts orders again, and any halt has ended"));
      }
    }

    private static String describeSymbols(List<InstrumentStatus> statuses, VenueControls venue) {
      ClusterConfig config = venue.getConfig();
      return InstrumentSelection.abbreviateSymbols(
          statuses.stream()
              .map(InstrumentStatus::instrumentId)
              .sorted()
              .map(id -> config.instruments().get(id).symbol())
              .toList());
    }
  }
}
