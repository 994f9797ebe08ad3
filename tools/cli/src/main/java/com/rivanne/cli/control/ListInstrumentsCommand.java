package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.configuration.InstrumentFile;
import com.rivanne.operator.control.InstrumentStates;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "Print every instrument's symbol, tick size, shard, state and price band.")
final class ListInstrumentsCommand extends ControlCommand {
  @Mixin FormatOption format = new FormatOption();

  ListInstrumentsCommand() {
    timeout = Duration.ofSeconds(2);
  }

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    ShardAnswers<Outcome> answers = venue.readStates().join();
    InstrumentStates states = new InstrumentStates(answers);
    InstrumentFile.printInstruments(
        venue.getConfig().instruments(),
        InstrumentFile.STATE_COLUMNS,
        instrument -> listStateCells(instrument, states),
        format.getFormat(),
        getOut());
    warnOfMissingAnswers(answers);
  }

  private static List<@Nullable Object> listStateCells(
      InstrumentConfig instrument, InstrumentStates states) {
    String state = states.describeState(instrument.id(), instrument.shard());
    InstrumentStates.Band band = states.findBand(instrument.id());
    return band == null
        ? Arrays.<@Nullable Object>asList(state, null, null, null, null, null)
        : Arrays.<@Nullable Object>asList(
            state,
            band.lowerPrice(),
            band.upperPrice(),
            band.referencePrice(),
            band.percent(),
            band.followsTrades());
  }
}
