package com.rivanne.cli.control;

import com.rivanne.cli.common.ClusterOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.operator.control.VenueControls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Groups the operator's commands for instruments. */
@Command(
    name = "instrument",
    description = "List, add, halt or resume instruments, or set their price bands.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      ListInstrumentsCommand.class,
      AddInstrumentCommand.class,
      InstrumentCommand.HaltCommand.class,
      InstrumentCommand.ResumeCommand.class,
      BandCommand.class
    })
public final class InstrumentCommand {
  @Mixin ClusterOption cluster = new ClusterOption();

  @Command(
      name = "halt",
      description = "Reject new orders and replaces. Resting orders stay, and can be cancelled.")
  static final class HaltCommand extends TradingStateCommand {
    HaltCommand() {
      super(true);
    }
  }

  @Command(name = "resume", description = "End a halt.")
  static final class ResumeCommand extends TradingStateCommand {
    ResumeCommand() {
      super(false);
    }
  }

  abstract static class TradingStateCommand extends ControlCommand {
    @Mixin InstrumentSelection selection = new InstrumentSelection();

    private final boolean halted;

    TradingStateCommand(boolean halted) {
      this.halted = halted;
    }

    @Override
    void runCommand(VenueControls venue, ClusterConfig config) {
      selection.submitCommand(venue, config, ids -> new SetHalted(ids, halted));
      getErr().println((halted ? "halted: " : "trading: ") + selection.describeInstruments());
    }
  }
}
