package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.deployment.InstrumentFile;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "list",
    description = "Print every instrument's symbol, tick size, shard, state and price band.")
final class ListInstrumentsCommand extends ControlCommand {
  @Mixin FormatOption format = new FormatOption();

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    ShardAnswers<Outcome> answers = venue.readStates().join();
    Map<Integer, PriceBand> bands = new HashMap<>();
    answers
        .values()
        .values()
        .forEach(
            outcome -> outcome.bands().forEach(set -> bands.put(set.instrumentId(), set.band())));
    InstrumentFile.printInstruments(
        config.instruments(),
        InstrumentFile.STATE_COLUMNS,
        instrument ->
            listStateCells(
                instrument, answers.values().get(instrument.shard()), bands.get(instrument.id())),
        format.getFormat(),
        getOut());
    if (!answers.failures().isEmpty()) {
      getErr()
          .println(
              "no answer from shards "
                  + answers.failures().keySet()
                  + ", whose states are unknown");
    }
  }

  private static List<@Nullable Object> listStateCells(
      InstrumentConfig instrument, @Nullable Outcome shard, @Nullable PriceBand band) {
    String state = "unknown";
    if (shard != null) {
      state =
          shard.controls().haltedInstrumentIds().contains(instrument.id()) ? "halted" : "trading";
    }
    if (band == null) {
      return Arrays.<@Nullable Object>asList(state, null, null, null, null, null);
    }
    long reference = band.referencePrice();
    boolean started = reference != Prices.NONE;
    return Arrays.<@Nullable Object>asList(
        state,
        started ? Prices.toDecimal(band.computeLowerPrice(reference)) : null,
        started ? Prices.toDecimal(band.computeUpperPrice(reference)) : null,
        started ? Prices.toDecimal(reference) : null,
        BigDecimal.valueOf(band.basisPoints(), 2),
        band.followsTrades());
  }
}
