package com.rivanne.cli.order;

import com.rivanne.cli.common.ClusterOption;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Groups the commands that handle one order. */
@Command(
    name = "order",
    description = "Submit, cancel, replace or query one order, or list or cancel many.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      SubmitCommand.class,
      CancelCommand.class,
      MassCancelCommand.class,
      ReplaceCommand.class,
      QueryCommand.class,
      ListOrdersCommand.class
    })
public final class OrderCommand {
  @Mixin ClusterOption cluster = new ClusterOption();
}
