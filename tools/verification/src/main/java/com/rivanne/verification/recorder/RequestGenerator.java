package com.rivanne.verification.recorder;

import com.rivanne.client.MassCancel;
import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.verification.event.Restriction;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Draws requests of every type, at prices so close that most orders trade. Not thread-safe. */
final class RequestGenerator {
  private static final int MID_PRICE_TICKS = 1000;
  private static final int MAX_ORDER_RATE = 2;
  private static final int MAX_QUANTITY = 100;
  private static final long SWEEP_QUANTITY = 1_000_000_000;
  private static final long IDS_PER_MILLISECOND = 1_000_000;

  private final RecorderContext context;
  private final Scope scope;
  private final Map<String, Instrument> instrumentsBySymbol;
  // Independent of the seed, so that a seed can be recorded again on the same cluster.
  private final SplittableRandom idRandom;
  private long lastRisingId;

  RequestGenerator(RecorderContext context, Scope scope, long startTimeMs) {
    this.context = context;
    this.scope = scope;
    instrumentsBySymbol =
        scope.instruments().stream()
            .collect(Collectors.toMap(Instrument::symbol, Function.identity()));
    idRandom = new SplittableRandom(startTimeMs);
    lastRisingId = startTimeMs * IDS_PER_MILLISECOND;
  }

  /** Draws with a skew, so that clients contend for the first instruments. */
  String drawInstrument() {
    double fraction = Math.pow(context.random.nextDouble(), 3);
    return scope.instruments().get((int) (fraction * scope.instruments().size())).symbol();
  }

  MassCancel createMassCancel() {
    int firm = drawFirm();
    return MassCancel.forFirm(firm, createId(firm))
        .withInstrument(context.drawChance(0.5) ? drawInstrument() : null)
        .withSide(context.drawChance(0.3) ? context.drawElement(List.of(Side.values())) : null);
  }

  Restriction createRestriction() {
    Reason reason =
        context.drawElement(
            List.of(
                Reason.INSTRUMENT_HALTED,
                Reason.PRICE_BAND,
                Reason.MARKET_CLOSED,
                Reason.NOT_ALLOWED_IN_PHASE,
                Reason.NOT_ALLOWED_IN_PHASE,
                Reason.FIRM_BLOCKED,
                Reason.FIRM_QUANTITY_LIMIT,
                Reason.FIRM_VALUE_LIMIT,
                Reason.CREDIT_LIMIT,
                Reason.RATE_LIMITED));
    // An auction lasts about half a second, in which only a busy instrument's book crosses.
    String symbol =
        reason == Reason.NOT_ALLOWED_IN_PHASE && context.drawChance(0.7)
            ? scope.instruments().getFirst().symbol()
            : drawInstrument();
    long limit =
        switch (reason) {
          // The drawn price can be 0, and a limit of 0 would lift the control.
          case FIRM_VALUE_LIMIT, CREDIT_LIMIT ->
              Math.max(1, Prices.toUnits(drawPrice(symbol, Side.BUY)) * MAX_QUANTITY / 2);
          case PRICE_BAND, NOT_ALLOWED_IN_PHASE ->
              MID_PRICE_TICKS * Objects.requireNonNull(instrumentsBySymbol.get(symbol)).tickSize();
          case RATE_LIMITED -> MAX_ORDER_RATE;
          default -> MAX_QUANTITY / 2;
        };
    return new Restriction(reason, symbol, drawFirm(), limit);
  }

  Request createOrder(String symbol) {
    return createPlainOrder(symbol).withSelfTradePrevention(drawSelfTradePrevention());
  }

  private Request createPlainOrder(String symbol) {
    int firm = drawFirm();
    Side side = context.drawChance(0.5) ? Side.BUY : Side.SELL;
    if (context.drawChance(0.08)) {
      return Request.createMarketOrder(firm, createId(firm), symbol, side, drawQuantity())
          .withTimeInForce(
              context.drawElement(
                  List.of(TimeInForce.DAY, TimeInForce.IOC, TimeInForce.FOK, TimeInForce.AT_OPEN)));
    }
    Request order =
        Request.createLimitOrder(
            firm, createId(firm), symbol, side, drawPrice(symbol, side), drawQuantity());
    return switch (context.random.nextInt(10)) {
      case 0 -> order.withTimeInForce(TimeInForce.IOC);
      case 1 -> order.withTimeInForce(TimeInForce.FOK);
      case 2 -> order.withPostOnly(true);
      case 3 -> context.drawChance(0.5) ? order.withTimeInForce(TimeInForce.AT_OPEN) : order;
      default -> order;
    };
  }

  /** Returns a cancel or a replace that names the ID of {@code target}. */
  Request createAmendment(Request target) {
    BigDecimal oldPrice = target.price();
    if (oldPrice == null || context.drawChance(0.4)) {
      return target.toCancel(createId(target.firm()));
    }
    String symbol = target.instrument();
    Side side = context.drawChance(0.03) ? target.side().getOpposite() : target.side();
    BigDecimal price = context.drawChance(0.5) ? oldPrice : drawPrice(symbol, side);
    return Request.createLimitOrder(target.firm(), target.clientOrderId(), symbol, side, price, 1)
        .toReplace(createId(target.firm()), price, drawQuantity())
        .withPostOnly(context.drawChance(0.1))
        .withSelfTradePrevention(drawSelfTradePrevention());
  }

  /** Returns other content under the ID of {@code original}, or its ID on another instrument. */
  Request createIdReuse(Request original) {
    if (original.action() == Action.CANCEL && context.drawChance(0.5)) {
      return original.withInstrument(drawInstrument());
    }
    String symbol = context.drawChance(0.3) ? drawInstrument() : original.instrument();
    Side side = original.side();
    return Request.createLimitOrder(
        original.firm(),
        original.clientOrderId(),
        symbol,
        side,
        drawPrice(symbol, side),
        drawQuantity());
  }

  /** Returns an order that empties one side of a book, and so reveals it in priority order. */
  Request createSweep(String symbol, Side side) {
    int firm = drawFirm();
    return Request.createMarketOrder(firm, createId(firm), symbol, side, SWEEP_QUANTITY);
  }

  private SelfTradePrevention drawSelfTradePrevention() {
    return context.drawChance(0.5)
        ? SelfTradePrevention.NONE
        : context.drawElement(List.of(SelfTradePrevention.values()));
  }

  private int drawFirm() {
    return context.random.nextInt(scope.firstFirm(), scope.lastFirm() + 1);
  }

  /** Draws the invalid quantity 0 too. */
  private long drawQuantity() {
    return context.random.nextInt(MAX_QUANTITY + 1);
  }

  private BigDecimal drawPrice(String symbol, Side side) {
    long tickSize = Objects.requireNonNull(instrumentsBySymbol.get(symbol)).tickSize();
    int passiveTicks = context.random.nextInt(-3, 6);
    long units = tickSize * (MID_PRICE_TICKS + (side == Side.BUY ? -passiveTicks : passiveTicks));
    return Prices.toDecimal(
        switch (context.random.nextInt(200)) {
          case 0 -> 0;
          case 1 -> units + 1;
          default -> units;
        });
  }

  /** Even firms use only rising numbers, which a shard recognizes as new without a lookup. */
  private String createId(int firm) {
    return switch (firm % 2 == 0 ? -1 : context.random.nextInt(5)) {
      case 0 -> Long.toString(idRandom.nextLong(1, Long.MAX_VALUE));
      case 1 ->
          idRandom
              .ints(idRandom.nextInt(10, 41), '!', '~' + 1)
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      case 2 -> "ORDER-" + ++lastRisingId;
      // Differs from an earlier ID only in the leading zero.
      case 3 -> "0" + lastRisingId++;
      default -> Long.toString(++lastRisingId);
    };
  }
}
