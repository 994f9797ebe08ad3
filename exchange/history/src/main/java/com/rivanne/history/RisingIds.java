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
  private static final long EVEN_BITS = 0x5555_5555_5555_5555L;

  private final EventLog log;
  private final SpanLog spans;
  private final FirmIdTable highestIds = new FirmIdTable();
  // Each word is the last block with an unindexed ID before the open span.
  private final FirmIdTable lowestUnindexedIds = new FirmIdTable();
  // Valid while the counter is not UNINDEXED, in which case its highest ID is the bound.
  private final FirmIdTable highestUnindexedIds = new FirmIdTable();
  // A bit for each counter with an unindexed ID in the open span.
  private long[] spanCounterBits = {};
  private final ClientOrderId changedId = new ClientOrderId();
  // 0 while all IDs are indexed.
  private long streakIncrement;
  private long spanFirstBlock;

  // Only written, so that the compiler cannot remove the loads of startNextSpan.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  RisingIds(EventLog log, SpanLog spans) {
    this.log = log;
    this.spans = spans;
  }

  /** Starts to leave IDs unindexed. Cluster version 1 indexes all. */
  void enableOmission() {
    streakIncrement = 1;
    spanFirstBlock = log.getOpenBlockNumber() - log.getOpenBlockNumber() % spans.getBlocksPerSpan();
  }

  boolean startsSpan(long block) {
    return streakIncrement > 0 && block % spans.getBlocksPerSpan() == 0;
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
   * Notes the numeric ID that a request in {@code block} of the open span carries.
   *
   * @return 1 if the caller must add it to the index, and otherwise 0
   */
  int addOwnNumber(int firm, long number, long block) {
    int counter = FirmIdTable.getCounter(firm, FirmIdTable.NUMBER);
    if (counter == FirmIdTable.NO_COUNTER) {
      return 1;
    }
    long[] rows = highestIds.getWritableRows(2 * firm);
    int offset = 2 * firm;
    long highest = rows[offset];
    long risingMask = (highest - number) >> (Long.SIZE - 1);
    long word = rows[offset + 1];
    if (changesRange(word, risingMask)) {
      word = changeRange(counter, word, changedId.setNumber(number));
    }
    rows[offset] = highest + ((number - highest) & risingMask);
    return storeNextWord(rows, counter, word, risingMask, block);
  }

  /** As {@link #addOwnNumber}, for the output of {@link ClientOrderId#copyTextWords}. */
  int addOwnText(int firm, long[] text, int textOffset, long block) {
    int counter = FirmIdTable.getCounter(firm, FirmIdTable.TEXT);
    if (counter == FirmIdTable.NO_COUNTER) {
      return 1;
    }
    long[] rows = highestIds.getWritableRows(counter);
    int offset = FirmIdTable.getOffset(counter);
    long risingMask = highestIds.isTextAbove(text, textOffset, rows[offset]) ? -1 : 0;
    long word = rows[offset + 1];
    if (changesRange(word, risingMask)) {
      word = changeRange(counter, word, changedId.setTextWords(text, textOffset));
    }
    if (risingMask != 0) {
      rows[offset] = highestIds.storeText(text, textOffset, rows[offset]);
    }
    return storeNextWord(rows, counter, word, risingMask, block);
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
    if (streakIncrement == 0) {
      return highest;
    }
    long capturedFirstBlock = spanFirstBlock;
    return highest
        .andThen(lowestUnindexedIds.captureState())
        .andThen(highestUnindexedIds.captureState())
        .andThen(state -> state.writeVarLong(capturedFirstBlock));
  }

  void restoreState(ByteReader state, boolean omissionEnabled, boolean packed) {
    streakIncrement = omissionEnabled ? 1 : 0;
    restoreTable(highestIds, state, packed, /* withWords= */ omissionEnabled);
    if (omissionEnabled) {
      restoreTable(lowestUnindexedIds, state, packed, /* withWords= */ true);
      restoreTable(highestUnindexedIds, state, packed, /* withWords= */ false);
      spanFirstBlock = state.readVarLong();
      highestIds.visitCounters(
          (counter, word) -> {
            if (word >>> BLOCKS_SHIFT != 0) {
              addSpanCounter(counter, -1);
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

  /** Returns whether an ID is its counter's first unindexed one, or ends a full streak. */
  private static boolean changesRange(long word, long risingMask) {
    return (word & UNINDEXED) == UNINDEXED + ((FIRST_STREAK_LENGTH - UNINDEXED) & risingMask);
  }

  /** Stores a bound of the unindexed range after {@link #changesRange}, and returns the word. */
  private long changeRange(int counter, long word, ClientOrderId id) {
    if ((word & HAS_RANGE) != 0) {
      endStreak(counter);
      return highestIds.getWord(counter);
    }
    lowestUnindexedIds.setId(counter, id);
    return word | UNINDEXED;
  }

  /**
   * Extends or ends the counter's streak, and returns 1 if the ID needs an index entry. It has no
   * branch on either, because the firms of successive requests differ unpredictably.
   */
  private int storeNextWord(long[] rows, int counter, long word, long risingMask, long block) {
    long increment = streakIncrement & ~getUnindexedMask(word);
    long nextWord = word + (increment & risingMask) - (word & STREAK_MASK & ~risingMask);
    long unindexedMask = getUnindexedMask(nextWord);
    long blockBit = 1L << (BLOCKS_SHIFT + block - spanFirstBlock);
    rows[FirmIdTable.getOffset(counter) + 1] = nextWord | (blockBit & unindexedMask);
    addSpanCounter(counter, unindexedMask);
    return 1 + (int) unindexedMask;
  }

  /** Returns -1 if {@code word} is UNINDEXED, and otherwise 0. */
  private static long getUnindexedMask(long word) {
    return (UNINDEXED - 1 - (word & UNINDEXED)) >> (Long.SIZE - 1);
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

  /** Adds the counter to the open span if {@code mask} is -1, and not if it is 0. */
  private void addSpanCounter(int counter, long mask) {
    int index = counter >>> 6;
    if (index >= spanCounterBits.length) {
      spanCounterBits = Arrays.copyOf(spanCounterBits, index + 1 + index / 8);
    }
    spanCounterBits[index] |= (1L << counter) & mask;
  }

  /** Empties the set of the open span's counters, and returns them by kind and then by firm. */
  private int[] takeSpanCounters() {
    int[] counters = new int[Arrays.stream(spanCounterBits).mapToInt(Long::bitCount).sum()];
    int count = 0;
    for (int kind = FirmIdTable.NUMBER; kind <= FirmIdTable.TEXT; kind++) {
      for (int index = 0; index < spanCounterBits.length; index++) {
        for (long bits = spanCounterBits[index] & (EVEN_BITS << kind); bits != 0; bits &= bits - 1) {
          counters[count++] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
    }
    Arrays.fill(spanCounterBits, 0);
    return counters;
  }

  private void startNextSpan() {
    int[] counters = takeSpanCounters();
    long[] values = new long[counters.length];
    loadSink = highestIds.preloadCounters(counters, counters.length, values);
    // A loop of its own, so that the misses in the second table overlap.
    for (int index = 0; index < counters.length; index++) {
      int counter = counters[index];
      long word = highestIds.getWord(counter);
      values[index] = word >>> BLOCKS_SHIFT;
      loadSink += lowestUnindexedIds.getWord(counter);
      lowestUnindexedIds.setWord(counter, getLastBlock(counter, word));
      highestIds.setWord(counter, word & UNINDEXED);
    }
    Span.Builder span = new Span.Builder(spans.getPageCount(), counters.length);
    for (int index = 0; index < counters.length; index++) {
      span.addCounter(counters[index], highestIds.getId(counters[index]), values[index]);
    }
    spans.appendSpan(span.build(spanFirstBlock));
    spanFirstBlock = log.getOpenBlockNumber();
  }
}
