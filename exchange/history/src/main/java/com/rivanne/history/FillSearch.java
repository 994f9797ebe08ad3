package com.rivanne.history;

import com.rivanne.cluster.history.BustedFill;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * Finds a fill by its instrument and sequence in a range of blocks.
 *
 * <p>An instrument's sequences rise with the blocks, but a block need not have any of them. So this
 * is a binary search whose probes scan forward to the first block that has one. A probe excludes
 * every block that it has read, so none is read twice. Used by one thread at a time.
 */
final class FillSearch {
  private final int shard;
  private final int day;
  private final int instrumentId;
  private final long fillSequence;
  private @Nullable BustedFill fill;
  // Only these blocks, inclusive, can have the fill.
  private long lowBlock;
  private long highBlock;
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
    startProbe(firstBlock, lastBlock);
  }

  boolean isOver() {
    return fill != null || lowBlock > highBlock;
  }

  /** Returns the fill without its previous price, or null if it has not been found. */
  @Nullable BustedFill getResult() {
    return fill;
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
    lastSeenSequence = 0;
    BlockRange.visitEvents(payload, this::visitEvent);
    if (lastSeenSequence == 0 && nextBlock < highBlock) {
      nextBlock++;
      return true;
    }
    if (lastSeenSequence != 0 && lastSeenSequence < fillSequence) {
      startProbe(nextBlock + 1, highBlock);
    } else {
      startProbe(lowBlock, probeBlock - 1);
    }
    return false;
  }

  private void startProbe(long firstBlock, long lastBlock) {
    lowBlock = firstBlock;
    highBlock = lastBlock;
    probeBlock = (firstBlock + lastBlock + 1) / 2;
    nextBlock = probeBlock;
  }

  private boolean visitEvent(Event event) {
    if (event.getType().isFill() && event.request.getInstrumentId() == instrumentId) {
      lastSeenSequence = event.fillSequence;
      if (event.fillSequence == fillSequence) {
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
