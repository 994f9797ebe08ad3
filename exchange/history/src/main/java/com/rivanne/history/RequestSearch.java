package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link FirstUse} of a client order ID that a {@link DayScope} selects. Takes days
 * newest first. Used by one thread at a time.
 */
final class RequestSearch implements CandidateBlocks.BlockSearch {
  private final int firm;
  private final int instrumentId;
  private final ClientOrderId id;
  private final DayScope scope;
  private final DayEnds dayEnds;
  private @Nullable BlockUses sharedUses;
  private @Nullable FirstUse firstUse;
  private long blockNumber;

  RequestSearch(int firm, int instrumentId, ClientOrderId id, DayScope scope, DayEnds dayEnds) {
    this.firm = firm;
    this.instrumentId = instrumentId;
    this.id = new ClientOrderId().copyFrom(id);
    this.scope = scope;
    this.dayEnds = dayEnds;
  }

  /** Takes the uses in each block from {@code uses}, which must serve this firm and ID. */
  void setSharedUses(BlockUses uses) {
    sharedUses = uses;
  }

  boolean matchesKey(int otherFirm, int otherInstrumentId, ClientOrderId otherId) {
    return otherFirm == firm && otherInstrumentId == instrumentId && otherId.equals(id);
  }

  int getFirm() {
    return firm;
  }

  ClientOrderId getId() {
    return id;
  }

  int getInstrumentId() {
    return instrumentId;
  }

  DayScope getScope() {
    return scope;
  }

  /** Returns null if no block used the ID. */
  @Nullable FirstUse getFirstUse() {
    return firstUse;
  }

  /** Returns the block of {@link #getFirstUse}. */
  long getBlockNumber() {
    return blockNumber;
  }

  @Override
  public boolean searchBlock(BlockRange block) {
    int day = dayEnds.getDayOfBlock(block.firstBlock());
    // A day uses an ID once, and the index may list a block twice.
    if (firstUse == null || day < firstUse.getDay()) {
      if (sharedUses == null) {
        block.visitRequests(firm, id::equals, event -> visitEvent(event, block.firstBlock(), day));
      } else {
        addUseIfAny(sharedUses.findUse(block, day, instrumentId), block.firstBlock());
      }
    }
    return isOver();
  }

  /** Takes a use that is no later than those found so far. */
  void addUse(FirstUse use, long useBlock) {
    if (scope.includesUse(use)
        && (firstUse == null
            || (use.getDay() < firstUse.getDay() && scope.prefersUse(use, firstUse)))) {
      firstUse = use;
      blockNumber = useBlock;
    }
  }

  void clearResult() {
    firstUse = null;
  }

  /** Returns whether no earlier block can change the result. */
  boolean isOver() {
    return firstUse != null && scope.endsSearch(firstUse);
  }

  private boolean visitEvent(Event event, long eventBlock, int day) {
    return event.request.getInstrumentId() != instrumentId
        || !addUseIfAny(FirstUse.findInEvent(event, day, firm, id), eventBlock);
  }

  private boolean addUseIfAny(@Nullable FirstUse use, long useBlock) {
    if (use != null) {
      addUse(use, useBlock);
    }
    return use != null;
  }
}
