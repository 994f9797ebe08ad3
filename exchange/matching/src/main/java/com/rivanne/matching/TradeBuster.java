package com.rivanne.matching;

import com.rivanne.cluster.control.BustOutcome;
import com.rivanne.cluster.control.BustOutcome.Status;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.BustTable;
import com.rivanne.matching.book.BookObserver;
import com.rivanne.matching.book.OrderBook;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.settlement.ShardEpochs;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reverses fills. A reversal settles as a fill with opposite sides in the open epoch, and changes
 * no order and no reference price. Owned by the shard's event loop; changed only by log entries of
 * cluster version 5 or later.
 */
public final class TradeBuster {
  // A step takes about half a millisecond.
  private static final int ORDERS_PER_STEP = 65_536;

  private final ShardComponents shard;
  private final BustTable busts;
  // The progress of the scan for the orders of the current entry's fill.
  private int scannedCount;
  private long openBuyQuantity;
  private long openSellQuantity;

  TradeBuster(ShardComponents shard) {
    this.shard = shard;
    busts = shard.history.getRecorder().getBusts();
  }

  /** Returns the outcome that the state gives {@code command} without its fill, or null. */
  public @Nullable BustOutcome findOutcome(BustTrade command) {
    Bust bust = busts.findBust(command.instrumentId(), command.sequence());
    if (bust != null) {
      Status status =
          bust.commandId() == command.commandId() ? Status.BUSTED : Status.ALREADY_BUSTED;
      return new BustOutcome(status, getLastSequence(command), bust);
    }
    if (command.sequence() > getLastSequence(command)) {
      return new BustOutcome(Status.UNKNOWN_FILL, getLastSequence(command), null);
    }
    return null;
  }

  /**
   * Returns the outcome of {@code command}, or null if its fill can still be busted.
   *
   * @param fill null if the open day does not have it
   */
  public @Nullable BustOutcome findOutcome(BustTrade command, @Nullable BustedFill fill) {
    BustOutcome outcome = findOutcome(command);
    if (outcome != null) {
      return outcome;
    }
    if (fill == null || fill.day() != shard.days.getOpenDay()) {
      return new BustOutcome(Status.DAY_CLOSED, getLastSequence(command), null);
    }
    return busts.countBusts(fill.day()) >= BustOutcome.MAX_BUSTS_PER_DAY
        ? new BustOutcome(Status.LIMIT_REACHED, getLastSequence(command), null)
        : null;
  }

  /** Finds the fill of a command without an outcome, or null if the open day does not have it. */
  public void findFill(BustTrade command, Consumer<@Nullable BustedFill> callback) {
    shard.fillLocator.findFill(command.instrumentId(), command.sequence(), callback);
  }

  /** Returns why the open epoch cannot take the reversal of {@code fill}, or null if it can. */
  public @Nullable String findDelayCause(BustedFill fill) {
    if (shard.epochs.isWindowFull()) {
      return "settlement trails by more than " + ShardEpochs.MAX_LAG_EPOCHS + " epochs";
    }
    return fill.epoch() < shard.epochs.getOpenEpoch()
        ? null
        : "the fill's epoch " + fill.epoch() + " is still open";
  }

  /**
   * Applies the body of a bust's entry. The state may have changed since the leader proposed it.
   * Returns false if the entry must be suspended, and the call repeated.
   */
  boolean applyEntry(ByteReader entry) {
    var command = (BustTrade) ShardCommand.readFrom(entry);
    BustedFill fill = BustedFill.readFrom(entry);
    if (findOutcome(command, fill) == null && findDelayCause(fill) == null) {
      if (!scanNextOrders(fill)) {
        shard.history.yieldApply();
        return false;
      }
      reverseFill(command, fill);
    }
    return true;
  }

  private void reverseFill(BustTrade command, BustedFill fill) {
    // As for a trade, market data has the event before the history numbers it.
    BookObserver observer = shard.markets.getBook(fill.instrumentId()).getObserver();
    if (observer != null) {
      observer.onBust(fill.sequence(), fill.price(), fill.quantity());
    }
    shard.history.getRecorder().appendBust(fill, command, openBuyQuantity, openSellQuantity);
    shard.epochs.addFill(
        fill.instrumentId(),
        fill.seller().firm(),
        fill.buyer().firm(),
        fill.price(),
        fill.quantity());
    shard.engine.getExposures().reverseFill(fill);
    shard.markets.getMarket(fill.instrumentId()).excludeBustedFill(fill.sequence(), busts);
  }

  private long getLastSequence(BustTrade command) {
    OrderBook book = shard.markets.findBook(command.instrumentId());
    return book == null ? 0 : book.getFillCount();
  }

  /**
   * Does one step of finding the open quantities of both orders of {@code fill}, and returns
   * whether that is complete. The resting orders have no index by order ID.
   */
  private boolean scanNextOrders(BustedFill fill) {
    OrderStore orders = shard.markets.getOrders();
    if (scannedCount == 0) {
      openBuyQuantity = 0;
      openSellQuantity = 0;
    }
    int endOrder = Math.min(orders.getHandleLimit(), scannedCount + ORDERS_PER_STEP);
    for (int order = scannedCount; order < endOrder; order++) {
      long orderId = orders.getOrderId(order);
      if (orderId == fill.buyer().orderId() && orders.isLive(order)) {
        openBuyQuantity = orders.getRemainingQuantity(order);
      } else if (orderId == fill.seller().orderId() && orders.isLive(order)) {
        openSellQuantity = orders.getRemainingQuantity(order);
      }
    }
    boolean isComplete = endOrder == orders.getHandleLimit();
    scannedCount = isComplete ? 0 : endOrder;
    orders.setHandlesPinned(!isComplete);
    return isComplete;
  }
}
