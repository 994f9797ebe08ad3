package com.rivanne.cli.control;

import com.rivanne.cli.common.ClusterOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.configuration.FirmRanges;
import com.rivanne.configuration.ListingFiles;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Groups the operator's commands for firms. */
@Command(
    name = "firm",
    description = "Add, block, unblock or limit firms, or print their credit usage.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      FirmCommand.AddCommand.class,
      FirmCommand.BlockCommand.class,
      FirmCommand.UnblockCommand.class,
      LimitFirmCommand.class,
      FirmUsageCommand.class
    })
public final class FirmCommand {
  static final String FIRMS_DESCRIPTION = "Firms, such as 7 or 1-10,42, or all.";

  @Mixin ClusterOption cluster = new ClusterOption();

  @Command(name = "add", description = "Admit firms. One that exists is skipped.")
  static final class AddCommand extends ControlCommand {
    @Parameters(
        paramLabel = "FIRMS",
        description = "The next numbers, such as 40001 or 40001-40010.")
    String firms = "";

    @Override
    void runCommand(VenueControls venue, ClusterConfig config) throws IOException {
      FirmSet allFirms =
          FirmRanges.parseRanges(firms, ClusterConfig.MAX_FIRM_COUNT)
              .union(FirmSet.ofRange(1, config.firmCount()));
      if (allFirms.getRangeCount() > 1) {
        throw new InputException(
            "firms are numbered without gaps, and '%s' leaves out firm %s"
                .formatted(firms, allFirms.getLastFirm(0) + 1));
      }
      int firmCount = allFirms.getFirmCount();
      Listing listing =
          venue
              .extendListing(
                  current ->
                      new Listing(Math.max(firmCount, current.firmCount()), current.instruments()))
              .join();
      ListingFiles.recordListing(getClusterDirectory(), listing);
      getErr().println("the firms are 1-" + listing.firmCount());
    }
  }

  @Command(
      name = "block",
      description = "The kill switch: cancel the firms' orders, and reject their new ones.")
  static final class BlockCommand extends ControlCommand {
    @Parameters(paramLabel = "FIRMS", description = FIRMS_DESCRIPTION)
    String firms = "";

    @Override
    void runCommand(VenueControls venue, ClusterConfig config) {
      FirmSet blocked = FirmRanges.parseFirms(firms, config.firmCount());
      long cancelledCount =
          awaitOutcomes(venue.submitCommand(new SetFirmControl(blocked, FirmControl.BLOCKED, 1)))
              .stream()
              .mapToLong(Outcome::cancelledOrderCount)
              .sum();
      getErr().println("blocked: " + firms + "; orders cancelled: " + cancelledCount);
    }
  }

  @Command(name = "unblock", description = "Let blocked firms trade again.")
  static final class UnblockCommand extends ControlCommand {
    @Parameters(paramLabel = "FIRMS", description = FIRMS_DESCRIPTION)
    String firms = "";

    @Override
    void runCommand(VenueControls venue, ClusterConfig config) {
      FirmSet unblocked = FirmRanges.parseFirms(firms, config.firmCount());
      awaitOutcomes(venue.submitCommand(new SetFirmControl(unblocked, FirmControl.BLOCKED, 0)));
      getErr().println("unblocked: " + firms);
    }
  }
}
