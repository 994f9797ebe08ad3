package com.rivanne.load.traffic;

import com.rivanne.load.workload.Flow.AggressiveType;
import com.rivanne.load.workload.Flow.CancelTarget;
import com.rivanne.load.workload.Flow.RequestKind;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;

/**
 * All discrete choices of a request, packed into an int, so that one draw makes them. The {@code
 * test} methods return {@link Flags}. The template of a cancel or replace also describes the
 * passive order that it becomes without a target.
 */
final class RequestTemplate {
  static final int BIT_COUNT = 16;

  private static final CancelTarget[] CANCEL_TARGETS = CancelTarget.values();
  private static final int ATTRIBUTES_MASK = 0x7F;
  private static final int SELL_BIT = 7;
  private static final int TAKER_BIT = 8;
  private static final int SWEEP_BIT = 9;
  private static final int IMMEDIATE_BIT = 10;
  private static final int PRICED_BIT = 11;
  private static final int TARGETED_BIT = 12;
  private static final int REPLACE_BIT = 13;
  private static final int TARGET_SHIFT = 14;

  private RequestTemplate() {}

  /** Ignores {@code type} unless {@code kind} takes liquidity. */
  static int packTemplate(RequestKind kind, Side side, AggressiveType type, CancelTarget target) {
    boolean isMarket = kind.takesLiquidity() && type == AggressiveType.MARKET;
    TimeInForce timeInForce = kind.takesLiquidity() ? getTimeInForce(type) : TimeInForce.DAY;
    OrderRequest request =
        new OrderRequest()
            .setSide(side)
            .setOrderType(isMarket ? OrderType.MARKET : OrderType.LIMIT)
            .setTimeInForce(timeInForce);
    return request.getAttributes()
        | packFlag(side == Side.SELL, SELL_BIT)
        | packFlag(kind.takesLiquidity(), TAKER_BIT)
        | packFlag(kind == RequestKind.SWEEP, SWEEP_BIT)
        | packFlag(timeInForce != TimeInForce.DAY, IMMEDIATE_BIT)
        | packFlag(!isMarket, PRICED_BIT)
        | packFlag(kind == RequestKind.CANCEL || kind == RequestKind.REPLACE, TARGETED_BIT)
        | packFlag(kind == RequestKind.REPLACE, REPLACE_BIT)
        | (target.ordinal() << TARGET_SHIFT);
  }

  /** Returns {@link OrderRequest#getAttributes} of the new order. */
  static int getAttributes(int template) {
    return template & ATTRIBUTES_MASK;
  }

  static boolean needsTarget(int template) {
    return testBit(template, TARGETED_BIT) != 0;
  }

  static boolean isReplace(int template) {
    return testBit(template, REPLACE_BIT) != 0;
  }

  static CancelTarget getTarget(int template) {
    return CANCEL_TARGETS[template >>> TARGET_SHIFT];
  }

  static int testSell(int template) {
    return testBit(template, SELL_BIT);
  }

  static int testTaker(int template) {
    return testBit(template, TAKER_BIT);
  }

  static int testSweep(int template) {
    return testBit(template, SWEEP_BIT);
  }

  static int testImmediate(int template) {
    return testBit(template, IMMEDIATE_BIT);
  }

  static int testPriced(int template) {
    return testBit(template, PRICED_BIT);
  }

  private static int testBit(int template, int bit) {
    return (template >>> bit) & 1;
  }

  private static int packFlag(boolean isSet, int bit) {
    return isSet ? 1 << bit : 0;
  }

  private static TimeInForce getTimeInForce(AggressiveType type) {
    return switch (type) {
      case DAY -> TimeInForce.DAY;
      case IOC, MARKET -> TimeInForce.IOC;
      case FOK -> TimeInForce.FOK;
    };
  }
}
