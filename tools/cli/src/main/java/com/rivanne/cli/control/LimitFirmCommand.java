package com.rivanne.cli.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.configuration.FirmRanges;
import com.rivanne.console.InputException;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "limit",
    description = "Set limits on the firms' orders, or lift one with 'none'. Other limits stay.")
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
    if (limits.isEmpty()) {
      throw new InputException("pass --max-order-quantity, --max-order-value or --max-order-rate");
    }
    // All are sent before any is awaited, so a shard that is down holds none of them back.
    limits.entrySet().stream()
        .map(
            limit ->
                venue.submitCommand(new SetFirmControl(limited, limit.getKey(), limit.getValue())))
        .toList()
        .forEach(ControlCommand::awaitOutcomes);
    getErr().println("limits changed: " + firms);
  }
}
