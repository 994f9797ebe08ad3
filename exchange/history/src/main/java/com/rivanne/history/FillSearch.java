package com.rivanne.history;

import com.rivanne.cluster.history.BustedFill;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * Finds a fill by its instrument and sequence in the blocks of one day, and then the price of the
 * fill before it. No index serves this, because every fill would pay for one.
 *
 * <p>An instrument's sequences rise with the blocks, but a block need not have any of them. So a
 * probe scans forward to the first block that has one, and thereby excludes every block that it has
 * read. Probes move back from the last block in doubling strides, and bisect once one has passed
 * the fill. The cost is logarithmic for an instrument that trades in most blocks, and otherwise at
 * most linear in the age of the preceding fill. Used by one thread at a time.
 */
final class FillSearch {
  private final int shard;
  private final int day;
  private final int instrumentId;
  private final long fillSequence;
  private final long firstBlock;
  private @Nullable BustedFill fill;
  private long previousPrice = Prices.NONE;
  // Only these blocks, inclusive, can have the fill that is sought now.
  private long lowBlock;
  private long highBlock;
  private long stride;
  private long probeBlock;
  private long nextBlock;
  // The sequence of the instrument's last fill in the block just read, or 0.
  private long lastSeenSequence;

  FillSearch(
      int shard, int day, int instrumentId, long fillSequence, long firstBlock, long lastBlock) {
    this.shard = shard;
    this.day = day;
    this.instrumentId = instrumentId;
    this.fillSequence = fillSequence;
    this.firstBlock = firstBlock;
    startSearch(lastBlock);
  }

  boolean isOver() {
    return lowBlock > highBlock
        || (fill != null && (previousPrice != Prices.NONE || fillSequence == 1));
  }

  /** Returns null unless the search is over and has found the fill. */
  @Nullable BustedFill getResult() {
    return fill == null || !isOver() ? null : fill.withPreviousPrice(previousPrice);
  }

  long getNextBlock() {
    return nextBlock;
  }

  /** Continues the current probe in {@code range}, which starts at {@link #getNextBlock}. */
  void searchBlocks(BlockRange range) {
    range.visitBlocks(this::searchBlock);
  }

  /** Returns whether the probe continues in the next block. */
  private boolean searchBlock(byte[] payload) {
    boolean hadFill = fill != null;
    lastSeenSequence = 0;
    BlockRange.visitEvents(payload, this::visitEvent);
    if (fill != null && !hadFill) {
      startSearch(nextBlock - 1);
    } else if (lastSeenSequence == 0 && nextBlock < highBlock) {
      nextBlock++;
      return true;
    } else if (lastSeenSequence != 0 && lastSeenSequence < fillSequence) {
      lowBlock = nextBlock + 1;
      startProbe();
    } else {
      highBlock = probeBlock - 1;
      stride *= 2;
      startProbe();
    }
    return false;
  }

  private void startSearch(long lastBlock) {
    lowBlock = firstBlock;
    highBlock = lastBlock;
    stride = 1;
    startProbe();
  }

  private void startProbe() {
    stride = Math.min(stride, (highBlock - lowBlock) / 2 + 1);
    probeBlock = highBlock - stride + 1;
    nextBlock = probeBlock;
  }

  private boolean visitEvent(Event event) {
    if (event.getType().isFill() && event.request.getInstrumentId() == instrumentId) {
      lastSeenSequence = event.fillSequence;
      if (event.fillSequence == fillSequence - 1) {
        previousPrice = event.fillPrice;
      } else if (event.fillSequence == fillSequence) {
        fill = describeFill(event);
      }
    }
    return lastSeenSequence < fillSequence;
  }

  private BustedFill describeFill(Event event) {
    var own =
        new BustedFill.Party(
            event.request.getFirm(),
            OrderIds.createOrderId(shard, event.orderSequence),
            event.request.getClientOrderId().toString(),
            event.sequence);
    var passive =
        new BustedFill.Party(
            event.passiveFirm,
            OrderIds.createOrderId(shard, event.passiveOrderSequence),
            event.passiveClientOrderId.toString(),
            event.getLastSequence());
    boolean buys = event.getSide() == Side.BUY;
    return new BustedFill(
        day,
        instrumentId,
        fillSequence,
        event.epoch,
        event.fillPrice,
        event.fillQuantity,
        Prices.NONE,
        buys ? own : passive,
        buys ? passive : own);
  }
}
