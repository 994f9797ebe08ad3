package com.rivanne.history;

import com.rivanne.history.index.GrowingFilter;
import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.ClientOrderId;
import org.agrona.collections.Long2LongHashMap;

/**
 * Reads the keys of some counters from consecutive blocks into a filter. Used by one thread at a
 * time.
 */
final class RisingIdScan implements EventDecoder.KeyVisitor {
  private static final long NO_BLOCK = -1;

  private final MemoryKeyHasher hasher;
  private final DayEnds dayEnds;
  private final long firstBlock;
  // For each counter, the last block with an unindexed ID.
  private final Long2LongHashMap lastBlocks = new Long2LongHashMap(NO_BLOCK);
  private final CounterFilter counters = new CounterFilter();
  private final GrowingFilter filter = new GrowingFilter();
  private long endBlock;
  private long nextBlock;
  // Of nextBlock.
  private int day;

  RisingIdScan(MemoryKeyHasher hasher, DayEnds dayEnds, long firstBlock) {
    this.hasher = hasher;
    this.dayEnds = dayEnds;
    this.firstBlock = firstBlock;
    nextBlock = firstBlock;
    endBlock = firstBlock;
  }

  /** Selects the keys of {@code counter} through {@code lastBlock}. */
  void addCounter(int counter, long lastBlock) {
    counters.addCounter(counter);
    lastBlocks.put(counter, lastBlock);
    endBlock = Math.max(endBlock, lastBlock + 1);
  }

  long getFirstBlock() {
    return firstBlock;
  }

  long getNextBlock() {
    return nextBlock;
  }

  long getRemainingBlockCount() {
    return endBlock - nextBlock;
  }

  /** Returns the filter, which has all selected keys once no block remains. */
  GrowingFilter getFilter() {
    return filter;
  }

  /** {@code blocks} must start at {@link #getNextBlock}. Blocks. */
  void scanBlocks(BlockRange blocks) {
    blocks.visitBlocks(
        payload -> {
          day = dayEnds.getDayOfBlock(nextBlock);
          EventDecoder.visitKeys(payload, this);
          nextBlock++;
          long remainingCount =
              filter.getHashCount() * getRemainingBlockCount() / (nextBlock - firstBlock);
          filter.setExpectedCount(remainingCount + remainingCount / 2);
          return true;
        });
    if (nextBlock == endBlock) {
      filter.finishDay();
    }
  }

  @Override
  public boolean mightSelectFirm(int firm) {
    return counters.mightContain(FirmIdTable.getCounter(firm, FirmIdTable.NUMBER))
        || counters.mightContain(FirmIdTable.getCounter(firm, FirmIdTable.TEXT));
  }

  @Override
  public void visitKey(int firm, int instrumentId, ClientOrderId id) {
    if (!id.isEmpty() && nextBlock <= lastBlocks.get(FirmIdTable.getCounter(firm, id))) {
      filter.addHash(hasher.hashKey(firm, instrumentId, id), day);
    }
  }
}
