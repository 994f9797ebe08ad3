package com.rivanne.cli.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.operator.control.VenueControls;
import java.util.List;
import picocli.CommandLine.Mixin;

/** The base of the commands that change instruments' phases. Prints the phases that result. */
abstract class PhaseCommand extends ControlCommand {
  @Mixin InstrumentSelection selection = new InstrumentSelection();

  abstract ShardCommand createCommand(List<Integer> instrumentIds);

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    // Bad input must fail before any shard gets the command.
    createCommand(List.of());
    var outcomes = selection.submitCommand(venue, config, this::createCommand);
    selection.describePhases(outcomes, venue.getConfig()).forEach(getErr()::println);
  }
}
