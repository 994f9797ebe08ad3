package com.rivanne.cli.control;

import com.rivanne.cli.common.FormatOption;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.configuration.FirmRanges;
import com.rivanne.console.InputException;
import com.rivanne.console.output.OutputFormat;
import com.rivanne.console.output.RowWriter;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "limit",
    description =
        "Set limits on the firms' orders and credit, or lift one with 'none'. Other limits stay.")
final class LimitFirmCommand extends ControlCommand {
  private static final long MAX_RATE = 10_000_000;

  @Parameters(paramLabel = "FIRMS", description = FirmCommand.FIRMS_DESCRIPTION)
  String firms = "";

  @Option(
      names = "--max-order-quantity",
      paramLabel = "N",
      description = "The quantity of one order.")
  @Nullable String maxQuantity;

  @Option(
      names = "--max-order-value",
      paramLabel = "AMOUNT",
      description = "Price times quantity of one order.")
  @Nullable String maxValue;

  @Option(
      names = "--max-order-rate",
      paramLabel = "N",
      description = "New orders and replaces per second, over all gateways.")
  @Nullable String maxRate;

  @Option(
      names = "--max-gross-exposure",
      paramLabel = "AMOUNT",
      description = "The day's purchases and sales plus open orders, over all shards.")
  @Nullable String maxGrossExposure;

  @Option(
      names = "--max-net-exposure",
      paramLabel = "AMOUNT",
      description = "Purchases less sales plus open buys, and the reverse, over all shards.")
  @Nullable String maxNetExposure;

  @Option(
      names = "--shard-cap",
      paramLabel = "AMOUNT",
      description =
          "What a firm may add to an exposure on one shard between two counts, or 'default': half the limit over the number of shards. A higher cap lets orders pass the limit.")
  @Nullable String shardCap;

  @Mixin FormatOption format = new FormatOption();

  @Override
  void runCommand(VenueControls venue, ClusterConfig config) {
    FirmSet limited = FirmRanges.parseFirms(firms, config.firmCount());
    Map<FirmControl, Long> limits = new EnumMap<>(FirmControl.class);
    if (maxQuantity != null) {
      limits.put(
          FirmControl.MAX_ORDER_QUANTITY,
          parseLimit("--max-order-quantity", maxQuantity, 0, Limits.MAX_QUANTITY));
    }
    if (maxValue != null) {
      limits.put(
          FirmControl.MAX_ORDER_VALUE,
          parseLimit("--max-order-value", maxValue, Prices.DECIMAL_PLACES, Limits.MAX_NOTIONAL));
    }
    if (maxRate != null) {
      limits.put(FirmControl.MAX_ORDER_RATE, parseLimit("--max-order-rate", maxRate, 0, MAX_RATE));
    }
    var credit =
        new SetCreditLimits(
            limited,
            parseExposure("--max-gross-exposure", maxGrossExposure),
            parseExposure("--max-net-exposure", maxNetExposure),
            parseShardCap(),
            config.getShardCount());
    boolean changesCredit = maxGrossExposure != null || maxNetExposure != null || shardCap != null;
    if (limits.isEmpty() && !changesCredit) {
      throw new InputException(
          "pass --max-order-quantity, --max-order-value, --max-order-rate, --max-gross-exposure, --max-net-exposure or --shard-cap");
    }
    // All are sent before any is awaited, so a shard that is down holds none of them back.
    CompletableFuture<CreditLimits> creditLimits =
        changesCredit ? venue.setCreditLimits(credit) : null;
    limits.entrySet().stream()
        .map(
            limit ->
                venue.submitCommand(new SetFirmControl(limited, limit.getKey(), limit.getValue())))
        .toList()
        .forEach(ControlCommand::awaitOutcomes);
    if (creditLimits != null) {
      printCreditRules(CreditRule.listRules(creditLimits.join(), limited));
    }
    getErr().println("limits changed: " + firms);
  }

  private void printCreditRules(List<CreditRule> rules) {
    if (rules.isEmpty() && format.getFormat() == OutputFormat.TABLE) {
      return;
    }
    try (RowWriter rows = format.getFormat().openRowWriter(getOut(), "control", "firms", "value")) {
      rules.forEach(
          rule ->
              rows.writeRow(rule.name(), ControlsCommand.formatFirms(rule.firms()), rule.value()));
    }
  }

  private long parseShardCap() {
    if ("none".equalsIgnoreCase(shardCap)) {
      throw new InputException(
          "--shard-cap 'none' is not an amount or 'default'; a limit always has a cap");
    }
    return "default".equalsIgnoreCase(shardCap) ? 0 : parseExposure("--shard-cap", shardCap);
  }

  private static long parseExposure(String option, @Nullable String text) {
    return text == null
        ? SetCreditLimits.UNCHANGED
        : parseLimit(option, text, Prices.DECIMAL_PLACES, CreditLimits.MAX_LIMIT);
  }
}
