package com.rivanne.matching;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import java.util.BitSet;

/** Checks new orders and replaces against the operator's controls. Owned by the shard's loop. */
final class RiskChecker {
  private final BitSet haltedInstruments = new BitSet();
  private FirmValues blockedFirms = FirmValues.EMPTY;
  private FirmValues maxQuantities = FirmValues.EMPTY;
  private FirmValues maxValues = FirmValues.EMPTY;
  // An order within every firm's limit needs no search for its own firm's.
  private long lowestMaxQuantity;
  private long lowestMaxValue;
  private boolean active;

  void setControls(ShardControls controls) {
    haltedInstruments.clear();
    controls.haltedInstrumentIds().forEach(haltedInstruments::set);
    blockedFirms = controls.getValues(FirmControl.BLOCKED);
    maxQuantities = controls.getValues(FirmControl.MAX_ORDER_QUANTITY);
    maxValues = controls.getValues(FirmControl.MAX_ORDER_VALUE);
    lowestMaxQuantity = maxQuantities.findLowestValue();
    lowestMaxValue = maxValues.findLowestValue();
    active =
        !(haltedInstruments.isEmpty()
            && blockedFirms.isEmpty()
            && maxQuantities.isEmpty()
            && maxValues.isEmpty());
  }

  /**
   * Returns the reason to reject {@code request}, whose terms are valid, or {@link Reason#NONE}.
   */
  Reason checkOrder(OrderRequest request, long limitPrice, OrderBook book) {
    return active ? findViolation(request, limitPrice, book) : Reason.NONE;
  }

  private Reason findViolation(OrderRequest request, long limitPrice, OrderBook book) {
    int firm = request.getFirm();
    if (blockedFirms.getValue(firm) != 0) {
      return Reason.FIRM_BLOCKED;
    }
    if (haltedInstruments.get(request.getInstrumentId())) {
      return Reason.INSTRUMENT_HALTED;
    }
    long maxQuantity =
        request.getQuantity() <= lowestMaxQuantity ? 0 : maxQuantities.getValue(firm);
    if (maxQuantity != 0 && request.getQuantity() > maxQuantity) {
      return Reason.FIRM_QUANTITY_LIMIT;
    }
    if (request.getOrderType() == OrderType.LIMIT
        && request.getPrice() * request.getQuantity() <= lowestMaxValue) {
      return Reason.NONE;
    }
    long maxValue = maxValues.getValue(firm);
    return maxValue != 0
            && exceedsPrice(request, limitPrice, book, maxValue / request.getQuantity())
        ? Reason.FIRM_VALUE_LIMIT
        : Reason.NONE;
  }

  /** A market order is valued at the highest price at which it would trade. */
  private static boolean exceedsPrice(
      OrderRequest request, long limitPrice, OrderBook book, long maxPrice) {
    if (request.getOrderType() == OrderType.LIMIT) {
      return request.getPrice() > maxPrice;
    }
    if (request.getSide() == Side.SELL) {
      return maxPrice < Long.MAX_VALUE
          && book.canTrade(Side.SELL, Math.max(maxPrice + 1, limitPrice));
    }
    long permittedQuantity = book.sumTradableQuantity(Side.BUY, maxPrice);
    return permittedQuantity < request.getQuantity()
        && permittedQuantity < book.sumTradableQuantity(Side.BUY, limitPrice);
  }
}
