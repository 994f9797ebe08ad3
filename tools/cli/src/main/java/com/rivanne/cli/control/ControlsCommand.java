package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.InstrumentBand;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.configuration.FirmRanges;
import com.rivanne.console.CommandException;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Prices;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints one row for each halt, band and range, and for each value of a firm control. */
@Command(
    name = "controls",
    description =
        "List the halts, bands, ranges, blocks and limits in force. Exits 1 unless all shards agree.")
public final class ControlsCommand extends ControlCommand {
  @Mixin FormatOption format = new FormatOption();

  private record FirmRule(String name, FirmSet firms, @Nullable Object value) {}

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    ShardAnswers<Outcome> answers = venue.readStates().join();

    ClusterConfig current = venue.getConfig();
    Map<FirmRule, List<Integer>> shardsByRule = groupShardsByRule(answers.values());
    try (RowWriter rows =
        format
            .getFormat()
            .openRowWriter(getOut(), "control", "instrument", "firms", "value", "shards")) {
      answers
          .values()
          .forEach(
              (shard, outcome) -> {
                for (InstrumentBand set : outcome.bands()) {
                  rows.writeRow(
                      "band_percent",
                      current.instruments().get(set.instrumentId()).symbol(),
                      null,
                      BigDecimal.valueOf(set.band().basisPoints(), 2),
                      shard.toString());
                }
                for (InstrumentStatus status : outcome.auctions().instruments()) {
                  writeRanges(
                      rows,
                      status.ranges(),
                      current.instruments().get(status.instrumentId()).symbol(),
                      shard);
                }
                for (int id : outcome.controls().phases().keySet()) {
                  rows.writeRow(
                      outcome.controls().getPhase(id).getLabel(),
                      current.instruments().get(id).symbol(),
                      null,
                      null,
                      shard.toString());
                }
              });
      shardsByRule.forEach(
          (rule, shards) ->
              rows.writeRow(
                  rule.name(),
                  null,
                  formatFirms(rule.firms()),
                  rule.value(),
                  shards.size() == config.getShardCount() ? "all" : RowWriter.formatCell(shards)));
    }
    answers.requireAll("their controls are not listed");
    if (shardsByRule.values().stream().anyMatch(shards -> shards.size() < config.getShardCount())) {
      throw new CommandException(
          "the shards differ, because a 'firm' command is incomplete; run that command again");
    }
  }

  private static void writeRanges(
      RowWriter rows, @Nullable VolatilityRanges ranges, String symbol, Integer shard) {
    if (ranges != null) {
      rows.writeRow(
          "dynamic_percent",
          symbol,
          null,
          BigDecimal.valueOf(ranges.dynamicBasisPoints(), 2),
          shard.toString());
    }
    if (ranges != null && ranges.staticBasisPoints() > 0) {
      rows.writeRow(
          "static_percent",
          symbol,
          null,
          BigDecimal.valueOf(ranges.staticBasisPoints(), 2),
          shard.toString());
    }
  }

  private static Map<FirmRule, List<Integer>> groupShardsByRule(Map<Integer, Outcome> outcomes) {
    Map<FirmRule, List<Integer>> shardsByRule = new LinkedHashMap<>();
    BiConsumer<FirmRule, Integer> collector =
        (rule, shard) -> shardsByRule.computeIfAbsent(rule, _ -> new ArrayList<>()).add(shard);
    for (FirmControl control : FirmControl.values()) {
      String name = control.name().toLowerCase(Locale.ROOT);
      outcomes.forEach(
          (shard, outcome) ->
              outcome
                  .controls()
                  .getValues(control)
                  .groupFirmsByValue()
                  .forEach(
                      (value, firms) ->
                          collector.accept(
                              new FirmRule(name, firms, getValueCell(control, value)), shard)));
    }
    outcomes.forEach(
        (shard, outcome) -> {
          for (CreditRule rule :
              CreditRule.listRules(outcome.creditLimits(), ClusterConfig.ALL_FIRMS)) {
            collector.accept(new FirmRule(rule.name(), rule.firms(), rule.value()), shard);
          }
        });
    return shardsByRule;
  }

  private static @Nullable Object getValueCell(FirmControl control, long value) {
    return switch (control) {
      case BLOCKED -> null;
      case MAX_ORDER_VALUE -> Prices.toDecimal(value);
      case MAX_ORDER_QUANTITY, MAX_ORDER_RATE -> value;
    };
  }

  static String formatFirms(FirmSet firms) {
    return FirmRanges.formatFirms(firms).replace("-" + ClusterConfig.MAX_FIRM_COUNT, "+");
  }
}
