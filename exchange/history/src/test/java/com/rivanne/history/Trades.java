package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.MatchedTrade;

/** Creates the resting side of a fill. */
final class Trades {
  private Trades() {}

  static MatchedTrade.Party createParty(
      long orderId, int firm, ClientOrderId id, long remainingQuantity) {
    MatchedTrade.Party party = new MatchedTrade.Party().setOrder(firm, orderId, remainingQuantity);
    party.getClientOrderId().copyFrom(id);
    return party;
  }
}
