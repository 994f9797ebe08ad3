package com.rivanne.matching;

import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.FirmValues;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TradingPhase;
import org.agrona.collections.Int2ObjectHashMap;

/** Checks new orders and replaces against the operator's controls. Owned by the shard's loop. */
final class RiskChecker {
  private final MatchPreview preview;
  // Lacks the instruments that are trading.
  private final Int2ObjectHashMap<TradingPhase> phases = new Int2ObjectHashMap<>();
  private FirmValues blockedFirms = FirmValues.EMPTY;
  private FirmValues maxQuantities = FirmValues.EMPTY;
  private FirmValues maxValues = FirmValues.EMPTY;
  // An order within every firm's limit needs no search for its own firm's.
  private long lowestMaxQuantity;
  private long lowestMaxValue;
  private boolean active;

  RiskChecker(MatchPreview preview) {
    this.preview = preview;
  }

  void setControls(ShardControls controls) {
    phases.clear();
    phases.putAll(controls.phases());
    blockedFirms = controls.getValues(FirmControl.BLOCKED);
    maxQuantities = controls.getValues(FirmControl.MAX_ORDER_QUANTITY);
    maxValues = controls.getValues(FirmControl.MAX_ORDER_VALUE);
    lowestMaxQuantity = maxQuantities.findLowestValue();
    lowestMaxValue = maxValues.findLowestValue();
    active =
        !(phases.isEmpty()
            && blockedFirms.isEmpty()
            && maxQuantities.isEmpty()
            && maxValues.isEmpty());
  }

  /**
   * Returns the reason to reject {@code request}, whose terms are valid, or {@link Reason#NONE}.
   */
  Reason checkOrder(OrderRequest request, OrderBook book) {
    return active ? findViolation(request, book) : Reason.NONE;
  }

  private Reason findViolation(OrderRequest request, OrderBook book) {
    int firm = request.getFirm();
    if (blockedFirms.getValue(firm) != 0) {
      return Reason.FIRM_BLOCKED;
    }
    TradingPhase phase = phases.get(request.getInstrumentId());
    if (phase != null && phase.getOrderRejection() != Reason.NONE) {
      return phase.getOrderRejection();
    }
    long maxQuantity =
        request.getQuantity() <= lowestMaxQuantity ? 0 : maxQuantities.getValue(firm);
    if (maxQuantity != 0 && request.getQuantity() > maxQuantity) {
      return Reason.FIRM_QUANTITY_LIMIT;
    }
    if (request.getOrderType() == OrderType.LIMIT
        && (request.getSide() == Side.BUY || !preview.canTrade(request, book))
        && request.getPrice() * request.getQuantity() <= lowestMaxValue) {
      return Reason.NONE;
    }
    long maxValue = maxValues.getValue(firm);
    return maxValue != 0 && exceedsPrice(request, book, maxValue / request.getQuantity())
        ? Reason.FIRM_VALUE_LIMIT
        : Reason.NONE;
  }

  /** An order is valued at its limit or at the highest price at which it would trade. */
  private boolean exceedsPrice(OrderRequest request, OrderBook book, long maxPrice) {
    if (request.getOrderType() == OrderType.LIMIT
        && (request.getPrice() > maxPrice || request.getSide() == Side.BUY)) {
      return request.getPrice() > maxPrice;
    }
    return preview.tradesAbove(request, book, maxPrice);
  }
}
