package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each counter's highest ID, above which an ID is new without a lookup, and the location of the IDs
 * that the {@link KeyIndex} omits. Owned by the shard's event loop, unless {@link HistoryKeys} has
 * lent it to another thread for {@link #addOwnIds} and {@link #completeSpan}.
 *
 * <p>Once enough IDs of a counter have risen in a row, the further rising ones are unindexed. They
 * are sorted by block already, so it suffices to know the counter's highest ID at the end of each
 * {@link Span}, and which of the span's blocks have such IDs. Only an ID between the counter's
 * lowest and highest unindexed ID needs a {@link RisingIdSearch}, and a {@link RisingIdFilter}
 * spares a new one that search.
 *
 * <p>Once seven IDs of a firm have risen in a row on a shard, the seventh and the further rising
 * ones get no index entry. A <em>span</em> of 56 blocks stores, for each such firm, its highest ID
 * and the blocks that have its IDs, in 16 pages of the block log {@code spans}. An interpolation
 * search over spans and then blocks finds an ID. After an ID that does not rise, the firm's IDs are
 * indexed until 127 have risen in a row again.
 *
 * <p>From cluster version 5 on, an ID is also indexed if it {@linkplain IdJumps jumps} from the
 * highest unindexed one. A firm that changes its scheme so keeps a narrow range.
 */
final class RisingIds {
  /** Once a counter has a range, an ID is unindexed only if so many through it rise in a row. */
  static final int LATER_STREAK_LENGTH = 127;

  // Random IDs rise this often in a row for one counter in 5,040.
  private static final int FIRST_STREAK_LENGTH = 6;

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
  // A bit for each counter with an unindexed ID in the open span. It covers all that have a range.
  private long[] spanCounterBits = {0};
  private final CounterFilter rangeCounters = new CounterFilter();
  private long spanFirstBlock;
  private boolean enabled;
  private int pageVersion = SpanPage.FLAT_VERSION;
  private boolean indexesJumps;

  // Only written, so that the compiler cannot remove the loads of preloadSpanCounters.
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

  /** Starts to index jumps, and to write the open span and all later ones in groups. */
  void enableVersion5() {
    pageVersion = SpanPage.GROUPED_VERSION;
    indexesJumps = true;
  }

  boolean startsSpan(long block) {
    return enabled && block % spans.getBlocksPerSpan() == 0;
  }

  /** Takes a result of {@link #completeSpan}. */
  void storeSpan(Span span) {
    spans.appendSpan(span);
  }

  /** Returns the counters that have ever had an unindexed ID. Any thread may call it. */
  CounterFilter getRangeCounters() {
    return rangeCounters;
  }

  /** Sums a measure of the three tables. The owner may call it while they are lent. */
  long sumTables(ToLongFunction<FirmIdTable> measure) {
    return Stream.of(highestIds, lowestUnindexedIds, highestUnindexedIds).mapToLong(measure).sum();
  }

  FirmIdTable getHighestIds() {
    return highestIds;
  }

  /**
   * Notes the IDs among some records of {@code block}, which is in the open span.
   *
   * @param indexedOffsets receives the offsets of the records that the caller must add to the index
   * @return the number of those records
   */
  int addOwnIds(
      KeyRecords records, int firstOffset, int endOffset, long block, int[] indexedOffsets) {
    long blockBit = 1L << (BLOCKS_SHIFT + block - spanFirstBlock);
    long[] words = records.words;
    long[] rows = highestIds.getNumberRows();
    long[] counterBits = preloadSpanCounters(words, firstOffset, endOffset);
    int count = 0;
    for (int offset = firstOffset; offset < endOffset; offset += KeyRecords.RECORD_WORDS) {
      // The offset of a numeric counter is also the counter.
      int row = KeyRecords.getRowOffset(words[offset]);
      long value = words[offset + 1];
      // Most IDs are numbers that extend a full streak.
      if (row >= 0
          && row < rows.length
          && value > rows[row]
          && value - rows[row] <= IdJumps.MAX_NUMBER_STEP
          && isUnindexed(rows[row + 1])) {
        rows[row] = value;
        rows[row + 1] |= blockBit;
        counterBits[row >>> 6] |= 1L << row;
        continue;
      }
      // Most random IDs of either kind change nothing.
      long[] valueRows = highestIds.getValueRows(value);
      if (row >= 0
          && row < valueRows.length
          && FirmIdTable.isKnownBelow(value, valueRows[row])
          && (valueRows[row + 1] & STREAK_MASK) == 0) {
        indexedOffsets[count++] = offset;
        continue;
      }
      boolean unindexed =
          row >= 0
              && (value > 0
                  ? addNumber(row >> 1, value, blockBit)
                  : addText(row >> 1, records.texts, value, blockBit));
      if (!unindexed) {
        indexedOffsets[count++] = offset;
      }
      rows = highestIds.getNumberRows();
      counterBits = spanCounterBits;
    }
    return count;
  }

  private long[] preloadSpanCounters(long[] words, int firstOffset, int endOffset) {
    long[] counterBits = spanCounterBits;
    long sum = 0;
    for (int offset = firstOffset; offset < endOffset; offset += KeyRecords.RECORD_WORDS) {
      int index = KeyRecords.getRowOffset(words[offset]) >>> 6;
      sum += counterBits[Math.min(index, counterBits.length - 1)];
    }
    loadSink = sum;
    return counterBits;
  }

  private boolean addNumber(int firm, long number, long blockBit) {
    int counter = FirmIdTable.getCounter(firm, FirmIdTable.NUMBER);
    if (counter == FirmIdTable.NO_COUNTER) {
      return false;
    }
    long[] rows = highestIds.getWritableRows(counter);
    if (number <= rows[counter] || wouldStretchRange(counter, rows[counter + 1], number)) {
      endStreak(counter, rows[counter + 1]);
      rows[counter] = Math.max(rows[counter], number);
      return false;
    }
    rows[counter] = number;
    return extendStreak(rows, counter, blockBit);
  }

  private boolean addText(int firm, long[] texts, long value, long blockBit) {
    int counter = FirmIdTable.getCounter(firm, FirmIdTable.TEXT);
    if (counter == FirmIdTable.NO_COUNTER) {
      return false;
    }
    long[] rows = highestIds.getWritableRows(counter);
    int row = FirmIdTable.getOffset(counter);
    if (wouldStretchRange(counter, rows[row + 1], value)) {
      endStreak(counter, rows[row + 1]);
      highestIds.raiseText(row, texts, value);
      return false;
    }
    if (!highestIds.raiseText(row, texts, value)) {
      endStreak(counter, rows[row + 1]);
      return false;
    }
    return extendStreak(rows, counter, blockBit);
  }

  /** Returns whether a {@link KeyRecords} value is a jump that would be unindexed if it rose. */
  private boolean wouldStretchRange(int counter, long word, long value) {
    if (!indexesJumps || (word & UNINDEXED) < UNINDEXED - 1) {
      return false;
    }
    FirmIdTable rangeEnds = isUnindexed(word) ? highestIds : highestUnindexedIds;
    return IdJumps.isJump(rangeEnds.getReference(counter), value);
  }

  /** Notes an ID that a cancel has used up, which the caller adds to the index. */
  void addUsedUpId(int firm, ClientOrderId id) {
    int counter = FirmIdTable.getCounter(firm, id);
    if (highestIds.isAbove(counter, id)) {
      // Otherwise every ID up to this one would fall into the unindexed range.
      if (highestIds.hasId(counter)) {
        endStreak(counter, highestIds.getWord(counter));
      }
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
        && (isUnindexed(word) || !highestUnindexedIds.isAbove(counter, id))
        && lowestUnindexedIds.compareId(counter, id) >= 0
        && getLastBlock(counter, word) >= Math.max(firstBlock, log.getFirstBlockNumber());
  }

  /** Returns the last block with an unindexed ID of {@code counter}, which must have one. */
  long getLastUnindexedBlock(int counter) {
    return getLastBlock(counter, highestIds.getWord(counter));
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
    RisingIdSearch search =
        new RisingIdSearch(
            firm,
            id,
            log.captureRange(firstBlock, endBlock - firstBlock),
            new Span.Blocks(spanFirstBlock, word >>> BLOCKS_SHIFT),
            spans.captureView(),
            dayEnds);
    search.setIdRange(
        lowestUnindexedIds.getId(counter),
        (isUnindexed(word) ? highestIds : highestUnindexedIds).getId(counter));
    return search;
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
    restoreTable(highestIds, state, packed, /* withWords= */ omissionEnabled);
    if (omissionEnabled) {
      restoreTable(lowestUnindexedIds, state, packed, /* withWords= */ true);
      restoreTable(highestUnindexedIds, state, packed, /* withWords= */ false);
      spanFirstBlock = state.readVarLong();
      highestIds.visitCounters(
          (counter, word) -> {
            reserveSpanCounter(counter);
            if ((word & HAS_RANGE) != 0) {
              rangeCounters.addCounter(counter);
            }
            if (word >>> BLOCKS_SHIFT != 0) {
              spanCounterBits[counter >>> 6] |= 1L << counter;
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

  private static boolean isUnindexed(long word) {
    return (word & UNINDEXED) == UNINDEXED;
  }

  /** Notes that the counter has a new highest ID, and returns whether that is unindexed. */
  private boolean extendStreak(long[] rows, int counter, long blockBit) {
    int wordOffset = FirmIdTable.getOffset(counter) + 1;
    long word = rows[wordOffset];
    if ((word & UNINDEXED) == FIRST_STREAK_LENGTH) {
      lowestUnindexedIds.setId(counter, highestIds.getId(counter));
      reserveSpanCounter(counter);
      rangeCounters.addCounter(counter);
      word |= UNINDEXED;
    } else if (enabled && !isUnindexed(word)) {
      word++;
    }
    if (!isUnindexed(word)) {
      rows[wordOffset] = word;
      return false;
    }
    rows[wordOffset] = word | blockBit;
    spanCounterBits[counter >>> 6] |= 1L << counter;
    return true;
  }

  private void endStreak(int counter, long word) {
    if (isUnindexed(word)) {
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

  private void reserveSpanCounter(int counter) {
    int index = counter >>> 6;
    if (index >= spanCounterBits.length) {
      spanCounterBits = Arrays.copyOf(spanCounterBits, index + 1 + index / 8);
    }
  }

  /** Empties the set of the open span's counters, and returns them by kind and then by firm. */
  private int[] takeSpanCounters() {
    int[] counters = new int[Arrays.stream(spanCounterBits).mapToInt(Long::bitCount).sum()];
    int count = 0;
    for (int kind = FirmIdTable.NUMBER; kind <= FirmIdTable.TEXT; kind++) {
      for (int index = 0; index < spanCounterBits.length; index++) {
        for (long bits = spanCounterBits[index] & (EVEN_BITS << kind);
            bits != 0;
            bits &= bits - 1) {
          counters[count++] = index * Long.SIZE + Long.numberOfTrailingZeros(bits);
        }
      }
    }
    Arrays.fill(spanCounterBits, 0);
    return counters;
  }

  /** Ends the open span before {@code nextBlock}. No search may precede {@link #storeSpan}. */
  Span completeSpan(long nextBlock) {
    int[] counters = takeSpanCounters();
    highestIds.preloadCounters(counters, counters.length);
    for (int counter : counters) {
      lowestUnindexedIds.setWord(counter, getLastBlock(counter, highestIds.getWord(counter)));
    }
    Span.Builder span = new Span.Builder(spans.getPageCount(), pageVersion);
    for (int counter : counters) {
      long word = highestIds.getWord(counter);
      span.addCounter(counter, highestIds.getId(counter), word >>> BLOCKS_SHIFT);
      highestIds.setWord(counter, word & UNINDEXED);
    }
    Span completed = span.build(spanFirstBlock);
    spanFirstBlock = nextBlock;
    return completed;
  }
}
