package com.rivanne.cli.order;

import com.rivanne.client.Request;
import com.rivanne.console.InputException;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code order submit} and {@code order replace} share. */
final class OrderTerms {
  @Option(names = "--side", paramLabel = "SIDE", required = true, description = "buy or sell.")
  Side side = Side.BUY;

  @Option(names = "--type", paramLabel = "TYPE", description = "limit (the default) or market.")
  OrderType type = OrderType.LIMIT;

  @Option(
      names = "--time-in-force",
      paramLabel = "TIF",
      description = "day, ioc or fok (default: day, or ioc for a market order).")
  @Nullable TimeInForce timeInForce;

  @Option(names = "--price", paramLabel = "PRICE", description = "The price of a limit order.")
  @Nullable BigDecimal price;

  @Option(
      names = "--quantity",
      paramLabel = "N",
      required = true,
      description = "The order's total quantity, earlier fills included.")
  BigDecimal quantity = BigDecimal.ZERO;

  @Option(
      names = "--post-only",
      arity = "0..1",
      paramLabel = "BOOLEAN",
      description = "Reject the order if it would trade at once.")
  boolean postOnly;

  @Option(
      names = "--self-trade-prevention",
      paramLabel = "MODE",
      description = "none (the default), cancel_incoming, cancel_resting or cancel_both.")
  SelfTradePrevention selfTradePrevention = SelfTradePrevention.NONE;

  /** Creates a replace of {@code originalClientOrderId}, or a new order if that is null. */
  Request createRequest(RequestCommand command, @Nullable String originalClientOrderId) {
    if (type == OrderType.LIMIT && price == null) {
      throw new InputException(
          "a limit order needs --price; for a market order, pass --type market");
    }
    return new Request(
        command.firm,
        command.clientOrderId,
        originalClientOrderId == null ? Action.NEW : Action.REPLACE,
        command.instrument,
        side,
        type,
        timeInForce != null ? timeInForce : type.getDefaultTimeInForce(),
        price,
        Limits.toExactLong(quantity),
        originalClientOrderId,
        postOnly,
        selfTradePrevention);
  }
}
