package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.client.CreditUsage;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ledger.CreditResponse;
import com.rivanne.configuration.FirmRanges;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.control.CreditClient;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "usage",
    description = "Print the exposures of the firms that have a credit limit, over all shards.")
final class FirmUsageCommand extends ControlCommand {
  private static final int MAX_PERCENT = 1_000_000;
  private static final String[] COLUMNS = {
    "firm",
    "gross_exposure",
    "max_gross_exposure",
    "net_exposure",
    "max_net_exposure",
    "long_exposure",
    "short_exposure",
    "used_percent"
  };

  @Parameters(
      paramLabel = "FIRMS",
      arity = "0..1",
      description = "Firms, such as 7 or 1-10,42 (default: all).")
  String firms = FirmRanges.ALL;

  @Option(
      names = "--above-percent",
      paramLabel = "N",
      description = "Only the firms that use more than this share of a limit.")
  int minPercent;

  @Mixin FormatOption format = new FormatOption();

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    FirmSet selected = FirmRanges.parseFirms(firms, config.firmCount());
    InputException.checkRange("--above-percent", minPercent, 0, MAX_PERCENT);
    CreditClient.Usage usage = venue.createCreditClient().readUsage(selected, minPercent).join();
    try (RowWriter rows = format.getFormat().openRowWriter(getOut(), COLUMNS)) {
      for (CreditResponse.Row row : usage.rows()) {
        CreditUsage firm = CreditUsage.of(row.firm(), row.exposure());
        rows.writeRow(
            firm.firm(),
            firm.grossExposure(),
            firm.maxGrossExposure(),
            firm.getNetExposure(),
            firm.maxNetExposure(),
            firm.longExposure(),
            firm.shortExposure(),
            firm.getUsedPercent());
      }
    }
    if (!usage.staleShards().isEmpty()) {
      throw new CommandException(
          "no answer from shards " + usage.staleShards() + ", whose parts may be outdated");
    }
    if (usage.rows().isEmpty() && minPercent == 0) {
      getErr().println("no credit limit is set for firms " + firms + "; see 'firm limit'");
    }
  }
}
