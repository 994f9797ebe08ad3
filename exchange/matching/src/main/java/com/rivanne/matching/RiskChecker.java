package com.rivanne.matching;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;

/** Checks new orders and replaces against their firms' controls. Owned by the shard's loop. */
final class RiskChecker {
  private final OrderValuer valuer;
  private FirmValues blockedFirms = FirmValues.EMPTY;
  private FirmValues maxQuantities = FirmValues.EMPTY;
  private FirmValues maxValues = FirmValues.EMPTY;
  // An order within every firm's limit needs no search for its own firm's.
  private long lowestMaxQuantity;
  private long lowestMaxValue;
  private boolean active;

  RiskChecker(OrderValuer valuer) {
    this.valuer = valuer;
  }

  void setControls(ShardControls controls) {
    blockedFirms = controls.getValues(FirmControl.BLOCKED);
    maxQuantities = controls.getValues(FirmControl.MAX_ORDER_QUANTITY);
    maxValues = controls.getValues(FirmControl.MAX_ORDER_VALUE);
    lowestMaxQuantity = maxQuantities.findLowestValue();
    lowestMaxValue = maxValues.findLowestValue();
    active = !(blockedFirms.isEmpty() && maxQuantities.isEmpty() && maxValues.isEmpty());
  }

  boolean isBlocked(int firm) {
    return active && blockedFirms.getValue(firm) != 0;
  }

  /** Returns the limit that the previewed {@code request} violates, or {@link Reason#NONE}. */
  Reason checkOrder(OrderRequest request, OrderBook book) {
    return active ? findViolation(request, book) : Reason.NONE;
  }

  private Reason findViolation(OrderRequest request, OrderBook book) {
    int firm = request.getFirm();
    long maxQuantity =
        request.getQuantity() <= lowestMaxQuantity ? 0 : maxQuantities.getValue(firm);
    if (maxQuantity != 0 && request.getQuantity() > maxQuantity) {
      return Reason.FIRM_QUANTITY_LIMIT;
    }
    if (valuer.hasLimitPrice(request, book)
        && request.getPrice() * request.getQuantity() <= lowestMaxValue) {
      return Reason.NONE;
    }
    long maxValue = maxValues.getValue(firm);
    return maxValue == 0 ? Reason.NONE : valuer.checkValue(request, book, maxValue);
  }
}
