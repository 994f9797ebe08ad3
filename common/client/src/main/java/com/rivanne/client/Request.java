package com.rivanne.client;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * A new order, a cancel or a replace. Firm, instrument and client order ID identify it, so
 * submitting it again returns the first result. The venue, not this class, checks price and
 * quantity.
 *
 * @param price null for a market order or a cancel
 * @param quantity for a replace, the new total with earlier fills included
 * @param originalClientOrderId the most recent ID of the order to cancel or replace; otherwise null
 */
public record Request(
    int firm,
    String clientOrderId,
    Action action,
    String instrument,
    Side side,
    OrderType type,
    TimeInForce timeInForce,
    @Nullable BigDecimal price,
    long quantity,
    @Nullable String originalClientOrderId,
    boolean postOnly,
    SelfTradePrevention selfTradePrevention) {

  public Request {
    checkNotNull(clientOrderId, "clientOrderId");
    checkNotNull(action, "action");
    checkNotNull(instrument, "instrument");
    checkNotNull(side, "side");
    checkNotNull(type, "type");
    checkNotNull(timeInForce, "timeInForce");
    checkNotNull(selfTradePrevention, "selfTradePrevention");
    ClientOrderId.checkValid(clientOrderId);
    if (action == Action.MASS_CANCEL) {
      throw new IllegalArgumentException("action " + action + " needs a MassCancel, not a Request");
    }
    if ((action == Action.NEW) != (originalClientOrderId == null)) {
      throw new IllegalArgumentException(
          "originalClientOrderId " + originalClientOrderId + " is invalid for action " + action);
    }
    if (originalClientOrderId != null) {
      ClientOrderId.checkValid(originalClientOrderId);
    }
  }

  /** Creates a day limit order. */
  public static Request createLimitOrder(
      int firm,
      String clientOrderId,
      String instrument,
      Side side,
      BigDecimal price,
      long quantity) {
    return new Request(
        firm,
        clientOrderId,
        Action.NEW,
        instrument,
        side,
        OrderType.LIMIT,
        TimeInForce.DAY,
        price,
        quantity,
        null,
        false,
        SelfTradePrevention.NONE);
  }

  /** Creates an immediate-or-cancel market order. */
  public static Request createMarketOrder(
      int firm, String clientOrderId, String instrument, Side side, long quantity) {
    return new Request(
        firm,
        clientOrderId,
        Action.NEW,
        instrument,
        side,
        OrderType.MARKET,
        TimeInForce.IOC,
        null,
        quantity,
        null,
        false,
        SelfTradePrevention.NONE);
  }

  /** Creates a cancel. The venue ignores its side, type, time in force, price and quantity. */
  public static Request createCancel(
      int firm, String clientOrderId, String instrument, String originalClientOrderId) {
    return new Request(
        firm,
        clientOrderId,
        Action.CANCEL,
        instrument,
        Side.BUY,
        OrderType.LIMIT,
        TimeInForce.DAY,
        null,
        0,
        originalClientOrderId,
        false,
        SelfTradePrevention.NONE);
  }

  /** Returns a cancel of the order that this request created or replaced. */
  public Request toCancel(String newClientOrderId) {
    return createCancel(firm, newClientOrderId, instrument, clientOrderId);
  }

  /** Returns a replace of the order that this request created or replaced. */
  public Request toReplace(String newClientOrderId, BigDecimal newPrice, long newQuantity) {
    return new Request(
        firm,
        newClientOrderId,
        Action.REPLACE,
        instrument,
        side,
        type,
        timeInForce,
        newPrice,
        newQuantity,
        /* originalClientOrderId= */ clientOrderId,
        postOnly,
        selfTradePrevention);
  }

  public Request withInstrument(String value) {
    return copyWith(value, timeInForce, postOnly, selfTradePrevention);
  }

  public Request withTimeInForce(TimeInForce value) {
    return copyWith(instrument, value, postOnly, selfTradePrevention);
  }

  public Request withPostOnly(boolean value) {
    return copyWith(instrument, timeInForce, value, selfTradePrevention);
  }

  public Request withSelfTradePrevention(SelfTradePrevention value) {
    return copyWith(instrument, timeInForce, postOnly, value);
  }

  private Request copyWith(
      String symbol, TimeInForce validity, boolean passive, SelfTradePrevention prevention) {
    return new Request(
        firm,
        clientOrderId,
        action,
        symbol,
        side,
        type,
        validity,
        price,
        quantity,
        originalClientOrderId,
        passive,
        prevention);
  }

  OrderRequest copyTo(OrderRequest target, int instrumentId) {
    target.getClientOrderId().setText(clientOrderId);
    if (originalClientOrderId != null) {
      target.getOriginalClientOrderId().setText(originalClientOrderId);
    }
    return target
        .setFirm(firm)
        .setInstrumentId(instrumentId)
        .setAction(action)
        .setSide(side)
        .setOrderType(type)
        .setTimeInForce(timeInForce)
        .setPostOnly(postOnly)
        .setSelfTradePrevention(selfTradePrevention)
        .setPrice(price == null ? Prices.NONE : Prices.toUnits(price))
        .setQuantity(quantity)
        .clearIgnoredFields();
  }

  private static void checkNotNull(@Nullable Object value, String name) {
    if (value == null) {
      throw new IllegalArgumentException(
          name + " is null, but only price and originalClientOrderId may be");
    }
  }
}
