package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Each counter's highest ID, above which an ID is new without a lookup, and the location of the IDs
 * that the {@link KeyIndex} omits. Owned by the shard's event loop.
 *
 * <p>Once enough IDs of a counter have risen in a row, the further rising ones are unindexed. They
 * are sorted by block already, so it suffices to know the counter's highest ID at the end of each
 * {@link Span}, and which of the span's blocks have such IDs. Only an ID between the counter's
 * lowest and highest unindexed ID needs a {@link RisingIdSearch}.
 */
final class RisingIds {
  // Random IDs rise this often in a row for one counter in 5,040.
  private static final int FIRST_STREAK_LENGTH = 6;
  // An ID that falls into the unindexed range costs a search, so they must stay rare.
  private static final int LATER_STREAK_LENGTH = 127;

  // The word of a highest ID: the streak, whether any ID is unindexed, and the open span's blocks.
  private static final long STREAK_MASK = 127;
  private static final long HAS_RANGE = 128;
  // A full streak that has produced an unindexed ID.
  private static final long UNINDEXED = HAS_RANGE | LATER_STREAK_LENGTH;
  private static final int BLOCKS_SHIFT = Long.SIZE - Span.MAX_BLOCK_COUNT;

  private final EventLog log;
  private final SpanLog spans;
  private final FirmIdTable highestIds = new FirmIdTable();
  // Each word is the last block with an unindexed ID before the open span.
  private final FirmIdTable lowestUnindexedIds = new FirmIdTable();
  // Valid while the counter is not UNINDEXED, in which case its highest ID is the bound.
  private final FirmIdTable highestUnindexedIds = new FirmIdTable();
  // The counters with an unindexed ID in the open span. A bitmap would cost a cache miss an ID.
  private int[] spanCounters = new int[16];
  private int spanCounterCount;
  private long spanFirstBlock;
  private boolean enabled;

  // Only written, so that the compiler cannot remove the loads of startNextSpan.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  RisingIds(EventLog log, SpanLog spans) {
    this.log = log;
    this.spans = spans;
  }

  /** Starts to leave IDs unindexed. Cluster version 1 indexes all. */
  void enableOmission() {
    enabled = true;
    spanFirstBlock = log.getOpenBlockNumber() - log.getOpenBlockNumber() % spans.getBlocksPerSpan();
  }

  boolean startsSpan(long block) {
    return enabled && block % spans.getBlocksPerSpan() == 0;
  }

  /** Stores the open span if {@code block}, which has just been opened, is beyond it. */
  void onBlockStart(long block) {
    if (startsSpan(block)) {
      startNextSpan();
    }
  }

  FirmIdTable getHighestIds() {
    return highestIds;
  }

  /**
   * Notes the ID that a request in {@code block} of the open span carries.
   *
   * @return false if the caller must add it to the index
   */
  boolean addOwnId(int firm, ClientOrderId id, long block) {
    long blockBit = 1L << (BLOCKS_SHIFT + block - spanFirstBlock);
    // Most IDs are numbers that extend a full streak. The number of a text ID is 0.
    long word = highestIds.raiseNumber(firm, id.getNumber(), UNINDEXED, blockBit);
    if (word == 0) {
      return addOtherOwnId(firm, id, blockBit);
    }
    addSpanCounter(FirmIdTable.getCounter(firm, id), word >>> BLOCKS_SHIFT);
    return true;
  }

  private boolean addOtherOwnId(int firm, ClientOrderId id, long blockBit) {
    int counter = FirmIdTable.getCounter(firm, id);
    if (!highestIds.isAbove(counter, id)) {
      endStreak(counter);
      return false;
    }
    highestIds.setId(counter, id);
    long word = highestIds.getWord(counter);
    if ((word & UNINDEXED) != UNINDEXED) {
      word = enabled ? extendStreak(counter, id, word) : word;
      if ((word & UNINDEXED) != UNINDEXED) {
        highestIds.setWord(counter, word);
        return false;
      }
    }
    highestIds.setWord(counter, word | blockBit);
    addSpanCounter(counter, word >>> BLOCKS_SHIFT);
    return true;
  }

  /** Notes an ID that a cancel has used up, which the caller adds to the index. */
  void addUsedUpId(int firm, ClientOrderId id) {
    int counter = FirmIdTable.getCounter(firm, id);
    if (highestIds.isAbove(counter, id)) {
      // Otherwise every ID up to this one would fall into the unindexed range.
      endStreak(counter);
      highestIds.setId(counter, id);
    }
  }

  /**
   * Returns false only if no block from {@code firstBlock} on has {@code id} unindexed. The ID must
   * not be above its counter's highest.
   */
  boolean mightContain(int counter, ClientOrderId id, long firstBlock) {
    long word = highestIds.getWord(counter);
    return (word & HAS_RANGE) != 0
        && ((word & UNINDEXED) == UNINDEXED || !highestUnindexedIds.isAbove(counter, id))
        && lowestUnindexedIds.compareId(counter, id) >= 0
        && getLastBlock(counter, word) >= Math.max(firstBlock, log.getFirstBlockNumber());
  }

  /** Returns the search for an unindexed {@code id}, or null if there is certainly none. */
  @Nullable RisingIdSearch createSearch(
      int firm, ClientOrderId id, long fromBlock, DayEnds dayEnds) {
    int counter = FirmIdTable.getCounter(firm, id);
    if (highestIds.isAbove(counter, id) || !mightContain(counter, id, fromBlock)) {
      return null;
    }
    long word = highestIds.getWord(counter);
    long firstBlock = Math.max(fromBlock, log.getFirstBlockNumber());
    long endBlock = getLastBlock(counter, word) + 1;
    // Capturing the open block would pack it.
    if (endBlock > log.getOpenBlockNumber() && !log.mightHaveOpenRequest(firm, id)) {
      endBlock--;
    }
    return new RisingIdSearch(
        firm,
        id,
        log.captureRange(firstBlock, endBlock - firstBlock),
        new Span.Blocks(spanFirstBlock, word >>> BLOCKS_SHIFT),
        spans.captureView(),
        dayEnds);
  }

  /** Copies the state, and returns its encoder for any thread. */
  Consumer<ByteWriter> captureState() {
    Consumer<ByteWriter> highest = highestIds.captureState();
    if (!enabled) {
      return highest;
    }
    long capturedFirstBlock = spanFirstBlock;
    return highest
        .andThen(lowestUnindexedIds.captureState())
        .andThen(highestUnindexedIds.captureState())
        .andThen(state -> state.writeVarLong(capturedFirstBlock));
  }

  void restoreState(ByteReader state, boolean omissionEnabled, boolean packed) {
    enabled = omissionEnabled;
    restoreTable(highestIds, state, packed, /* withWords= */ enabled);
    if (enabled) {
      restoreTable(lowestUnindexedIds, state, packed, /* withWords= */ true);
      restoreTable(highestUnindexedIds, state, packed, /* withWords= */ false);
      spanFirstBlock = state.readVarLong();
      highestIds.visitCounters(
          (counter, word) -> {
            if (word >>> BLOCKS_SHIFT != 0) {
              addSpanCounter(counter, 0);
            }
          });
    }
  }

  private static void restoreTable(
      FirmIdTable table, ByteReader state, boolean packed, boolean withWords) {
    if (packed) {
      table.restoreState(state);
    } else {
      table.restoreRows(state, withWords);
    }
  }

  private long extendStreak(int counter, ClientOrderId id, long word) {
    if ((word & HAS_RANGE) != 0 || (word & STREAK_MASK) < FIRST_STREAK_LENGTH) {
      return word + 1;
    }
    lowestUnindexedIds.setId(counter, id);
    return word | UNINDEXED;
  }

  private void endStreak(int counter) {
    long word = highestIds.getWord(counter);
    if ((word & STREAK_MASK) == 0) {
      return;
    }
    if ((word & UNINDEXED) == UNINDEXED) {
      highestUnindexedIds.setId(counter, highestIds.getId(counter));
    }
    highestIds.setWord(counter, word & ~STREAK_MASK);
  }

  private long getLastBlock(int counter, long word) {
    long blockMask = word >>> BLOCKS_SHIFT;
    return blockMask == 0
        ? lowestUnindexedIds.getWord(counter)
        : spanFirstBlock + Long.SIZE - 1 - Long.numberOfLeadingZeros(blockMask);
  }

  /** Lists the counter if {@code earlierBlockMask} is 0, without a branch on that. */
  private void addSpanCounter(int counter, long earlierBlockMask) {
    if (spanCounterCount == spanCounters.length) {
      spanCounters = Arrays.copyOf(spanCounters, 2 * spanCounterCount);
    }
    spanCounters[spanCounterCount] = counter;
    spanCounterCount += (int) ((earlierBlockMask - 1) >>> (Long.SIZE - 1));
  }

  private void startNextSpan() {
    int[] counters = Arrays.copyOf(spanCounters, spanCounterCount);
    spanCounterCount = 0;
    FirmIdTable.sortCounters(counters);
    loadSink =
        highestIds.preloadCounters(counters, counters.length)
            + lowestUnindexedIds.preloadCounters(counters, counters.length);
    for (int counter : counters) {
      lowestUnindexedIds.setWord(counter, getLastBlock(counter, highestIds.getWord(counter)));
    }
    Span.Builder span = new Span.Builder(spans.getPageCount(), counters.length);
    for (int counter : counters) {
      long word = highestIds.getWord(counter);
      span.addCounter(counter, highestIds.getId(counter), word >>> BLOCKS_SHIFT);
      highestIds.setWord(counter, word & UNINDEXED);
    }
    spans.appendSpan(span.build(spanFirstBlock));
    spanFirstBlock = log.getOpenBlockNumber();
  }
}
