package com.rivanne.matching;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;

/** Builds requests of firm 1 for instrument 0. */
final class Requests {
  private Requests() {}

  static OrderRequest createBuy(String id, long quantity, long price) {
    OrderRequest request = new OrderRequest().setFirm(1).setQuantity(quantity).setPrice(price);
    request.getClientOrderId().setText(id);
    return request;
  }

  static OrderRequest createSell(String id, long quantity, long price) {
    return createBuy(id, quantity, price).setSide(Side.SELL);
  }

  static OrderRequest createMarketBuy(String id, long quantity) {
    return createBuy(id, quantity, Prices.NONE).setOrderType(OrderType.MARKET);
  }

  static OrderRequest createCancel(String id, String originalId) {
    return createReplace(originalId, createBuy(id, 0, Prices.NONE)).setAction(Action.CANCEL);
  }

  static OrderRequest createMassCancel(String id) {
    return createBuy(id, 0, Prices.NONE)
        .setAction(Action.MASS_CANCEL)
        .setInstrumentId(TestShard.ALL_INSTRUMENTS);
  }

  static OrderRequest createReplace(String originalId, OrderRequest terms) {
    terms.getOriginalClientOrderId().setText(originalId);
    return terms.setAction(Action.REPLACE);
  }

  /** Makes {@code request} one of a session that has the results before {@code confirmedNumber}. */
  static OrderRequest numberRequest(OrderRequest request, long number, long confirmedNumber) {
    return request
        .setExtensionValue(ExtensionField.SESSION_KEY, 1)
        .setExtensionValue(ExtensionField.REQUEST_NUMBER, number)
        .setExtensionValue(ExtensionField.CONFIRMED_NUMBER, confirmedNumber);
  }
}
