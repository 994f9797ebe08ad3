package com.rivanne.cli.history;

import com.rivanne.cli.common.ClusterOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Groups the operator's commands for trades. */
@Command(
    name = "trade",
    description = "Bust a fill, or list the busts.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {BustCommand.class, ListBustsCommand.class})
public final class TradeCommand {
  @Mixin ClusterOption cluster = new ClusterOption();
}
