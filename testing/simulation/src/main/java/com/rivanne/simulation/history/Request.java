package com.rivanne.simulation.history;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;

/** The content of a request. A price of {@link Prices#NONE} makes a new order a market order. */
public record Request(
    Key key,
    Action action,
    String originalClientOrderId,
    Side side,
    TimeInForce timeInForce,
    boolean postOnly,
    SelfTradePrevention selfTradePrevention,
    long price,
    long quantity) {

  /** What identifies a request for duplicate detection. */
  public record Key(int firm, int instrumentId, String clientOrderId) {}

  /** Returns an immediate-or-cancel order to buy a quantity of 1. */
  public static Request createIocBuy(Key key, long price) {
    return new Request(
        key, Action.NEW, "", Side.BUY, TimeInForce.IOC, false, SelfTradePrevention.NONE, price, 1);
  }

  public OrderRequest toOrderRequest() {
    OrderRequest request =
        new OrderRequest()
            .setFirm(key.firm())
            .setInstrumentId(key.instrumentId())
            .setAction(action)
            .setSide(side)
            .setOrderType(price == Prices.NONE ? OrderType.MARKET : OrderType.LIMIT)
            .setTimeInForce(timeInForce)
            .setPostOnly(postOnly)
            .setSelfTradePrevention(selfTradePrevention)
            .setPrice(price)
            .setQuantity(quantity);
    request.getClientOrderId().setText(key.clientOrderId());
    if (action != Action.NEW) {
      request.getOriginalClientOrderId().setText(originalClientOrderId);
    }
    return request;
  }
}
