package com.rivanne.cli.control;

import com.rivanne.cli.common.ClusterOption;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Groups the operator's commands for instruments. */
@Command(
    name = "instrument",
    description =
        "List, add, halt, open, close or change instruments, or set their bands and ranges.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ListInstrumentsCommand.class,
      AddInstrumentCommand.class,
      InstrumentCommand.HaltCommand.class,
      InstrumentCommand.ResumeCommand.class,
      InstrumentCommand.OpenCommand.class,
      InstrumentCommand.CloseCommand.class,
      BandCommand.class,
      VolatilityCommand.class,
      ChangeCommands.TickCommand.class,
      ChangeCommands.DelistCommand.class,
      ChangeCommands.SplitCommand.class,
      ChangeCommands.WithdrawCommand.class,
      ChangeCommands.ListCommand.class
    })
public final class InstrumentCommand {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Command(
      name = "halt",
      description =
          "Reject new orders and replaces. Resting orders stay, and can be reduced or cancelled.")
  static final class HaltCommand extends PhaseCommand {
    @Override
    ShardCommand createCommand(List<Integer> instrumentIds) {
      return new SetHalted(instrumentIds, true);
    }
  }

  @Command(name = "resume", description = "End a halt.")
  static final class ResumeCommand extends PhaseCommand {
    @Override
    ShardCommand createCommand(List<Integer> instrumentIds) {
      return new SetHalted(instrumentIds, false);
    }
  }

  @Command(
      name = "open",
      description = "Start continuous trading of closed instruments, without an auction.")
  static final class OpenCommand extends PhaseCommand {
    @Override
    ShardCommand createCommand(List<Integer> instrumentIds) {
      return new SetClosed(instrumentIds, false);
    }
  }

  @Command(
      name = "close",
      description = "Close instruments that are not in an auction. Resting orders stay.")
  static final class CloseCommand extends PhaseCommand {
    @Override
    ShardCommand createCommand(List<Integer> instrumentIds) {
      return new SetClosed(instrumentIds, true);
    }
  }
}
