package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Trade;

/** Creates the resting side of a fill. */
final class Trades {
  private Trades() {}

  static Trade.Party createParty(long orderId, int firm, ClientOrderId id, long remainingQuantity) {
    Trade.Party party = new Trade.Party().setOrder(firm, orderId, remainingQuantity);
    party.getClientOrderId().copyFrom(id);
    return party;
  }
}
