package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Trade;

/** Creates trades with the fields that the history does not take from the order in progress. */
final class Trades {
  private Trades() {}

  static Trade createTrade(
      long sequence,
      long price,
      long quantity,
      long passiveOrderId,
      int passiveFirm,
      ClientOrderId passiveId,
      long passiveRemainingQuantity) {
    Trade trade = new Trade().setTerms(0, sequence, price, quantity).setAggressorSide(Side.BUY);
    trade
        .getPassiveParty()
        .setOrder(passiveFirm, passiveOrderId, passiveRemainingQuantity)
        .getClientOrderId()
        .copyFrom(passiveId);
    return trade;
  }
}
