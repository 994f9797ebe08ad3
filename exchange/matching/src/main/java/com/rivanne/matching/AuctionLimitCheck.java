package com.rivanne.matching;

import com.rivanne.matching.auction.LimitCheck;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.matching.credit.ShardCredit;
import com.rivanne.protocol.Side;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;

/**
 * Checks the orders of one side that an auction would fill above their limit prices against their
 * firms' value and credit limits, by priority. It cancels those that exceed a limit at the
 * auction's price, and makes the others count at that price. Owned by the shard's event loop.
 *
 * <p>A raised price stays until the auction ends, so a firm keeps its credit while another waits.
 */
final class AuctionLimitCheck implements LimitCheck {
  private final ShardAuctionEffects shard;
  private final OrderStore orders;
  private final ShardCredit credit;
  private final OrderBook book;
  private final int instrumentId;
  private final Side side;
  private final long price;
  private final boolean mayWait;

  // By firm, what its first order without credit and its later ones would add.
  private final Long2LongHashMap pendingValues = new Long2LongHashMap(0);
  private final IntArrayList exceedingBuys = new IntArrayList();
  private int buyIndex;
  private int nextOrder;
  private long remainingVolume;
  private long maxExceedingQuantity;

  /** Unless it {@code mayWait}, it cancels an order whose credit is pending. */
  AuctionLimitCheck(
      ShardAuctionEffects shard,
      int instrumentId,
      Side side,
      long price,
      long volume,
      boolean mayWait) {
    this.shard = shard;
    orders = shard.markets().getOrders();
    credit = shard.exposures().getCredit();
    book = shard.markets().getBook(instrumentId);
    this.instrumentId = instrumentId;
    this.side = side;
    this.price = price;
    this.mayWait = mayWait;
    nextOrder = book.findBestOrder(side);
    boolean hasLimits = shard.riskChecker().hasValueLimits() || !credit.getLimits().isEmpty();
    remainingVolume = hasLimits ? volume : 0;
  }

  @Override
  public Result runStep() {
    if (remainingVolume > 0 && orders.getPrice(nextOrder) < price) {
      checkNextOrder();
      return Result.UNFINISHED;
    }
    remainingVolume = 0;
    // Without one buy the price can fall, so that another fits. So none is cancelled while one is
    // pending, and the largest go first. Halving the quantity bounds the number of checks.
    boolean waitsForBuys = side == Side.BUY && !pendingValues.isEmpty();
    if (!waitsForBuys && buyIndex < exceedingBuys.size()) {
      int order = exceedingBuys.getInt(buyIndex++);
      if (2 * orders.getRemainingQuantity(order) > maxExceedingQuantity) {
        shard.cancelOrder(order);
      }
      return Result.UNFINISHED;
    }
    if (!waitsForBuys && maxExceedingQuantity > 0) {
      return Result.ORDERS_CANCELLED;
    }
    // A firm has one reservation for a side, so one request covers all its orders.
    Result result = pendingValues.isEmpty() ? Result.PASSED : Result.CREDIT_QUEUED;
    for (long firm : pendingValues.keySet()) {
      if (credit.requestInAuction((int) firm, side, instrumentId, pendingValues.get(firm))) {
        result = Result.CREDIT_PENDING;
      }
    }
    return result;
  }

  private void checkNextOrder() {
    int order = nextOrder;
    long quantity = orders.getRemainingQuantity(order);
    long fillQuantity = Math.min(remainingVolume, quantity);
    remainingVolume -= fillQuantity;
    nextOrder = book.findNextOrder(order);
    long tradedQuantity = orders.getFilledQuantity(order) + fillQuantity;
    if (shard.riskChecker().exceedsValueLimit(orders.getFirm(order), price, tradedQuantity)
        || exceedsCredit(order, fillQuantity)) {
      maxExceedingQuantity = Math.max(maxExceedingQuantity, quantity);
      if (side == Side.BUY) {
        exceedingBuys.addInt(order);
      } else {
        shard.cancelOrder(order);
      }
    }
  }

  /** Takes the credit for {@code order} if there is any, or else records that it waits. */
  private boolean exceedsCredit(int order, long fillQuantity) {
    int firm = orders.getFirm(order);
    if (!credit.getTable().isLimited(firm)) {
      return false;
    }
    // The remainder returns to its limit price, so this average covers the fill.
    long quantity = orders.getRemainingQuantity(order);
    long excess = ExposureTracker.computeValue(price - orders.getPrice(order), fillQuantity);
    long averagePrice = orders.getPrice(order) + Math.ceilDiv(excess, quantity);
    long countedPrice = shard.exposures().getCountedPrice(order);
    if (averagePrice <= countedPrice) {
      return false;
    }
    long increase = (averagePrice - countedPrice) * quantity;
    long pendingValue = pendingValues.get(firm);
    if (pendingValue > 0) {
      if (!credit.exceedsLimitInAuction(firm, side, instrumentId, pendingValue + increase)) {
        pendingValues.put(firm, pendingValue + increase);
      }
      return false;
    }
    if (credit.exceedsLimitInAuction(firm, side, instrumentId, increase)) {
      return true;
    }
    if (credit.admitInAuction(firm, side, instrumentId, increase)) {
      shard.exposures().raiseCountedPrice(order, averagePrice);
      return false;
    }
    if (mayWait) {
      pendingValues.put(firm, increase);
    }
    return !mayWait;
  }
}
