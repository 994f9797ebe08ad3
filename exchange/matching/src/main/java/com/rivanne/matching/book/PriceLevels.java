package com.rivanne.matching.book;

import static com.rivanne.matching.book.LevelTree.EMPTY_QUEUE;
import static com.rivanne.matching.book.LevelTree.NO_RANK;

/**
 * The price levels of both sides of a book. A level has a rank, a quantity and an opaque queue
 * word; a higher rank is a better price, and every rank is a multiple of the tick size. A side is
 * given by its code. Not thread-safe.
 *
 * <p>The best levels of a side are in a <em>window</em>: an array of consecutive ticks with a
 * bitmap of those in use. All others are <em>far</em> levels in a {@link LevelTree}. Every far
 * level is worse than every level of the window, and a side with levels has one in the window. The
 * windows grow from 64 to 16,384 ticks in a book with many far levels. Except then, an operation
 * moves at most 64 levels into a window, so its amortized time is logarithmic.
 *
 * <p>A level's handle is valid until the next call that adds a quantity or removes a level. This is
 * the superclass of {@link OrderBook} because a second object would cost a dependent cache miss.
 */
abstract class PriceLevels {
  // The ticks of one word of a bitmap.
  private static final int GROUP_TICKS = Long.SIZE;
  private static final int GROUP_SHIFT = 6;
  private static final int MAX_WINDOW_TICKS = 16_384;
  private static final int GROWTH_FACTOR = 4;
  private static final int MIN_FAR_LEVEL_LIMIT = 16;
  private static final int FAR_LEVEL_LIMIT_DIVISOR = 32_768;
  private static final int MAX_PROMOTED_LEVELS = 64;
  private static final int NO_INDEX = -1;

  // The words of a side's header.
  private static final int BEST_INDEX = 0;
  private static final int BASE_RANK = 1;
  private static final int BEST_FAR_RANK = 2;
  private static final int HEADER_WORDS = 3;

  // The words of a level, which are zero while it is unused. A handle is the index of the first.
  private static final int QUANTITY = 0;
  private static final int QUEUE = 1;
  private static final int LEVEL_WORDS = 2;

  // A copy of the selected level of a tree.
  private static final int FAR_LEVEL = 0;
  private static final int FIRST_HEADER = FAR_LEVEL + LEVEL_WORDS;
  // The words of the two sides' bitmaps alternate. The windows follow them.
  private static final int FIRST_BITMAP = FIRST_HEADER + 2 * HEADER_WORDS;

  private final LevelTree[] farLevels;
  private long tickSize;
  // The inverse, modulo 2^64, of the odd factor of tickSize.
  private long tickInverse;
  private int windowTicks;
  private long[] words;

  PriceLevels(long tickSize, LevelMemory memory) {
    if (tickSize < 1) {
      throw new IllegalArgumentException("tickSize " + tickSize + " is not positive");
    }
    this.tickSize = tickSize;
    tickInverse = invertOdd(tickSize >>> Long.numberOfTrailingZeros(tickSize));
    windowTicks = GROUP_TICKS;
    words = createWords(windowTicks);
    farLevels = new LevelTree[] {new LevelTree(memory), new LevelTree(memory)};
    memory.addBookBytes(LevelMemory.BOOK_BYTES);
  }

  abstract LevelMemory getLevelMemory();

  /** Returns whether there is no level. The windows then have their initial size. */
  final boolean shrinkWindowsIfEmpty() {
    boolean isEmpty = getBestRank(0) == NO_RANK && getBestRank(1) == NO_RANK;
    if (isEmpty) {
      replaceWindows(GROUP_TICKS);
    }
    return isEmpty;
  }

  /** There must be no level. */
  public final void setTickSize(long value) {
    if (!shrinkWindowsIfEmpty()) {
      throw new IllegalStateException("a book with orders cannot take tickSize " + value);
    }
    tickSize = value;
    tickInverse = invertOdd(value >>> Long.numberOfTrailingZeros(value));
  }

  public final long getTickSize() {
    return tickSize;
  }

  /** Returns whether a non-negative {@code price} is a multiple of the tick size. */
  public final boolean isOnTick(long price) {
    long tickCount = toTicks(price);
    return (Math.unsignedMultiplyHigh(tickCount, tickSize) | (tickCount * tickSize - price)) == 0;
  }

  /** Reads both sides' headers into the CPU cache, and returns an arbitrary value. */
  final long preloadHeaders() {
    return words[FIRST_BITMAP + 1] + tickInverse;
  }

  /** Returns the rank of the best level, or a value below every rank if there is none. */
  final long getBestRank(int side) {
    int index = getBestIndex(side);
    return index == NO_INDEX ? NO_RANK : getRank(side, index);
  }

  /** Returns the best level, or an unused one if the side is empty. */
  final int getBestLevel(int side) {
    return getLevel(side, getBestIndex(side) & (windowTicks - 1));
  }

  /** Returns the level at {@code rank} if it is in the window, and otherwise an arbitrary one. */
  final int guessLevel(int side, long rank) {
    return getLevel(side, (int) toIndex(side, rank) & (windowTicks - 1));
  }

  /** Reads the bitmap word of a level into the CPU cache, and returns an arbitrary value. */
  final long preloadBitmap(int level) {
    int position = (level - getFirstLevel(windowTicks)) >> 1;
    return words[getBitmapWord(0, position & (windowTicks - 1))];
  }

  final long getQuantity(int level) {
    return words[level + QUANTITY];
  }

  final long getQueue(int level) {
    return words[level + QUEUE];
  }

  /** Adds {@code quantity} to the level at {@code rank}, creating it if absent, and returns it. */
  final int addQuantity(int side, long rank, long quantity) {
    long index = toIndex(side, rank);
    if (!isInWindow(side, index, rank)) {
      if (!extendWindow(side, rank)) {
        farLevels[side].addQuantity(rank, quantity);
        return copyFarLevel(side);
      }
      index = toIndex(side, rank);
    }
    int level = getLevel(side, (int) index);
    markLevel(side, (int) index);
    words[level + QUANTITY] += quantity;
    return level;
  }

  /** Subtracts {@code quantity} from the existing level at {@code rank}, and returns it. */
  final int subtractQuantity(int side, long rank, long quantity) {
    if (rank <= words[getHeader(side) + BEST_FAR_RANK]) {
      farLevels[side].subtractQuantity(rank, quantity);
      return copyFarLevel(side);
    }
    int level = guessLevel(side, rank);
    words[level + QUANTITY] -= quantity;
    return level;
  }

  /** Subtracts up to {@code maxQuantity} from the best level, and returns how much. */
  final long takeQuantity(int bestLevel, long maxQuantity) {
    long quantity = Math.min(maxQuantity, words[bestLevel + QUANTITY]);
    words[bestLevel + QUANTITY] -= quantity;
    return quantity;
  }

  /** Sets the queue word of a level whose quantity is positive. */
  final void setQueue(int side, int level, long queue) {
    words[level + QUEUE] = queue;
    if (level == FAR_LEVEL) {
      farLevels[side].setSelectedQueue(queue);
    }
  }

  /** As {@link #setQueue}, but removes the level if its quantity is zero and its queue empty. */
  final void shortenQueue(int side, int level, long queue) {
    if (level == FAR_LEVEL) {
      shortenFarQueue(side, queue);
      return;
    }
    words[level + QUEUE] = queue;
    // Whether a level empties is unpredictable, so its bit is cleared without a branch.
    long emptyBit = (words[level + QUANTITY] - 1) >>> 63;
    int index = ((level - getFirstLevel(windowTicks)) >> 1) & (windowTicks - 1);
    words[getBitmapWord(side, index)] &= ~(emptyBit << index);
    int bestIndex = getBestIndex(side);
    updateBestIndex(side, bestIndex, words[getBitmapWord(side, bestIndex)]);
  }

  /** Removes {@code bestLevel}, whose quantity is zero. */
  final void removeBestLevel(int side, int bestLevel) {
    words[bestLevel + QUEUE] = EMPTY_QUEUE;
    int bestIndex = getBestIndex(side);
    updateBestIndex(side, bestIndex, words[getBitmapWord(side, bestIndex)] ^= 1L << bestIndex);
  }

  /**
   * Returns the total quantity of the levels at {@code minRank} or higher, or any part of it that
   * reaches {@code enoughQuantity}.
   */
  final long sumQuantity(int side, long minRank, long enoughQuantity) {
    long sum = 0;
    for (int index = getBestIndex(side); index != NO_INDEX; index = findIndexBelow(side, index)) {
      if (sum >= enoughQuantity || getRank(side, index) < minRank) {
        return sum;
      }
      sum += getQuantity(getLevel(side, index));
    }
    return sum >= enoughQuantity ? sum : sum + farLevels[side].sumQuantity(minRank);
  }

  /**
   * Copies the queue words of the window's best levels at {@code minRank} or higher, until their
   * quantity reaches {@code enoughQuantity} or {@code queues} is full. Returns their number.
   */
  final int copyBestQueues(int side, long minRank, long enoughQuantity, long[] queues) {
    int count = 0;
    long sum = 0;
    for (int index = getBestIndex(side);
        index != NO_INDEX
            && count < queues.length
            && sum < enoughQuantity
            && getRank(side, index) >= minRank;
        index = findIndexBelow(side, index)) {
      int level = getLevel(side, index);
      queues[count++] = getQueue(level);
      sum += getQuantity(level);
    }
    return count;
  }

  /** Visits the levels at {@code maxRank} or lower. Returns false if {@code visitor} stopped. */
  final boolean visitLevelsFrom(int side, long maxRank, LevelVisitor visitor) {
    for (int index = getBestIndex(side); index != NO_INDEX; index = findIndexBelow(side, index)) {
      long rank = getRank(side, index);
      if (rank <= maxRank
          && !visitor.visitLevel(Math.abs(rank), getQuantity(getLevel(side, index)))) {
        return false;
      }
    }
    return farLevels[side].visitLevels(maxRank, visitor);
  }

  /** Returns the queue word of the best level below the existing one at {@code rank}, if any. */
  final long findQueueBelow(int side, long rank) {
    long index = toIndex(side, rank);
    int lowerIndex = isInWindow(side, index, rank) ? findIndexBelow(side, (int) index) : NO_INDEX;
    return lowerIndex != NO_INDEX
        ? getQueue(getLevel(side, lowerIndex))
        : farLevels[side].findQueueBelow(rank);
  }

  private boolean isInWindow(int side, long index, long rank) {
    return (index & -windowTicks) == 0 && rank > words[getHeader(side) + BEST_FAR_RANK];
  }

  /** Makes the window the home of {@code rank}, or returns false if it is too far from the best. */
  private boolean extendWindow(int side, long rank) {
    long bestRank = getBestRank(side);
    long depthTicks = rank < bestRank ? toTicks(bestRank - rank) : 0;
    if (windowTicks < MAX_WINDOW_TICKS
        && depthTicks < MAX_WINDOW_TICKS / 2
        && farLevels[side].getLevelCount() > getFarLevelLimit()) {
      growWindows();
    }
    if (bestRank == NO_RANK || (toIndex(side, rank) & -windowTicks) != 0) {
      if (depthTicks > windowTicks / 4) {
        return false;
      }
      moveWindow(side, Math.max(rank, bestRank));
    }
    promoteLevels(side, rank, MAX_PROMOTED_LEVELS);
    return rank > farLevels[side].getBestRank();
  }

  /**
   * A far level costs several dependent cache misses, so windows grow early. The limit is
   * quadratic, so that few orders cannot claim the largest windows, which take 516 KB.
   */
  private int getFarLevelLimit() {
    return Math.max(MIN_FAR_LEVEL_LIMIT, windowTicks * windowTicks / FAR_LEVEL_LIMIT_DIVISOR);
  }

  private void growWindows() {
    demoteLevels(0);
    demoteLevels(1);
    if (windowTicks == GROUP_TICKS) {
      getLevelMemory().addGrownBook(this);
    }
    replaceWindows(windowTicks * GROWTH_FACTOR);
    for (int side = 0; side < farLevels.length; side++) {
      if (farLevels[side].getBestRank() != NO_RANK) {
        moveWindow(side, farLevels[side].getBestRank());
        promoteLevels(side, getRank(side, 0), windowTicks);
      }
    }
  }

  private void replaceWindows(int newWindowTicks) {
    long[] newWords = createWords(newWindowTicks);
    getLevelMemory().addBookBytes((long) (newWords.length - words.length) * Long.BYTES);
    windowTicks = newWindowTicks;
    words = newWords;
  }

  /** {@code bits} describe the group of {@code bestIndex}, whose level may have been removed. */
  private void updateBestIndex(int side, int bestIndex, long bits) {
    if (bits != 0) {
      words[getHeader(side) + BEST_INDEX] = getHighestIndex(bestIndex, bits);
    } else {
      findBestLevel(side);
    }
  }

  /** Continues below a group of ticks whose last level was the best and has been removed. */
  private void findBestLevel(int side) {
    int header = getHeader(side);
    words[header + BEST_INDEX] = findIndexBelow(side, getBestIndex(side));
    if (getBestIndex(side) == NO_INDEX && words[header + BEST_FAR_RANK] != NO_RANK) {
      moveWindow(side, words[header + BEST_FAR_RANK]);
    }
  }

  /** Positions the window around {@code bestRank}, and moves all worse levels into the tree. */
  private void moveWindow(int side, long bestRank) {
    demoteLevels(side);
    // Five eighths of the window are below the best level.
    words[getHeader(side) + BASE_RANK] = bestRank - windowTicks / 8 * 5L * tickSize;
    promoteLevels(side, bestRank, 1);
  }

  private void demoteLevels(int side) {
    int header = getHeader(side);
    LevelTree tree = farLevels[side];
    // In ascending order, which appends to the tree's last leaf.
    for (int groupIndex = 0; groupIndex <= getBestIndex(side); groupIndex += GROUP_TICKS) {
      int bitmapWord = getBitmapWord(side, groupIndex);
      for (; words[bitmapWord] != 0; words[bitmapWord] &= words[bitmapWord] - 1) {
        int index = groupIndex + Long.numberOfTrailingZeros(words[bitmapWord]);
        int level = getLevel(side, index);
        tree.addQuantity(getRank(side, index), getQuantity(level));
        tree.setSelectedQueue(getQueue(level));
        words[level + QUANTITY] = 0;
        words[level + QUEUE] = EMPTY_QUEUE;
      }
    }
    words[header + BEST_INDEX] = NO_INDEX;
    words[header + BEST_FAR_RANK] = tree.getBestRank();
  }

  /**
   * Moves up to {@code maxCount} far levels at {@code minRank} or higher into the window. The
   * others wait until they are needed, so a best price that jumps back and forth moves few levels.
   */
  private void promoteLevels(int side, long minRank, int maxCount) {
    int header = getHeader(side);
    LevelTree tree = farLevels[side];
    for (int count = 0; count < maxCount && tree.getBestRank() >= minRank; count++) {
      int index = (int) toIndex(side, tree.getBestRank());
      int level = getLevel(side, index);
      markLevel(side, index);
      words[level + QUANTITY] = tree.takeBestQuantity();
      words[level + QUEUE] = tree.getSelectedQueue();
      tree.removeSelectedLevel();
    }
    words[header + BEST_FAR_RANK] = tree.getBestRank();
  }

  private int copyFarLevel(int side) {
    LevelTree tree = farLevels[side];
    words[getHeader(side) + BEST_FAR_RANK] = tree.getBestRank();
    words[FAR_LEVEL + QUANTITY] = tree.getSelectedQuantity();
    words[FAR_LEVEL + QUEUE] = tree.getSelectedQueue();
    return FAR_LEVEL;
  }

  private void shortenFarQueue(int side, long queue) {
    LevelTree tree = farLevels[side];
    if (queue == EMPTY_QUEUE) {
      tree.removeSelectedLevel();
      words[getHeader(side) + BEST_FAR_RANK] = tree.getBestRank();
    } else {
      tree.setSelectedQueue(queue);
    }
  }

  private long getRank(int side, int index) {
    return words[getHeader(side) + BASE_RANK] + index * tickSize;
  }

  /** Returns a value outside 0 to {@code windowTicks - 1} for a rank outside the window. */
  private long toIndex(int side, long rank) {
    return toTicks(rank - words[getHeader(side) + BASE_RANK]);
  }

  /** Divides a non-negative multiple of the tick size by it. A bijection on all longs. */
  private long toTicks(long amount) {
    return Long.rotateRight(amount * tickInverse, Long.numberOfTrailingZeros(tickSize));
  }

  private int getLevel(int side, int index) {
    return getFirstLevel(windowTicks) + (side * windowTicks + index) * LEVEL_WORDS;
  }

  private int getBestIndex(int side) {
    return (int) words[getHeader(side) + BEST_INDEX];
  }

  private void markLevel(int side, int index) {
    words[getBitmapWord(side, index)] |= 1L << index;
    words[getHeader(side) + BEST_INDEX] = Math.max(getBestIndex(side), index);
  }

  /** Returns the highest used index below {@code index}, or {@link #NO_INDEX}. */
  private int findIndexBelow(int side, int index) {
    long mask = (1L << index) - 1;
    // With a constant step, the JIT compiler adds a check whose failure discards the order path.
    for (int groupIndex = index; groupIndex >= 0; groupIndex = (groupIndex & -GROUP_TICKS) - 1) {
      long bits = words[getBitmapWord(side, groupIndex)] & mask;
      if (bits != 0) {
        return getHighestIndex(groupIndex, bits);
      }
      mask = -1;
    }
    return NO_INDEX;
  }

  private static int getHeader(int side) {
    return FIRST_HEADER + side * HEADER_WORDS;
  }

  private static int getFirstLevel(int windowTicks) {
    return FIRST_BITMAP + (windowTicks >> (GROUP_SHIFT - 1));
  }

  private static int getBitmapWord(int side, int index) {
    return FIRST_BITMAP + 2 * (index >> GROUP_SHIFT) + side;
  }

  /** Returns the highest index in {@code bits}, which describe the group of {@code groupIndex}. */
  private static int getHighestIndex(int groupIndex, long bits) {
    return (groupIndex | (GROUP_TICKS - 1)) - Long.numberOfLeadingZeros(bits);
  }

  private static long[] createWords(int windowTicks) {
    long[] words = new long[getFirstLevel(windowTicks) + 2 * windowTicks * LEVEL_WORDS];
    for (int header = FIRST_HEADER; header < FIRST_BITMAP; header += HEADER_WORDS) {
      words[header + BEST_INDEX] = NO_INDEX;
      words[header + BEST_FAR_RANK] = NO_RANK;
    }
    return words;
  }

  /** Newton's iteration, which doubles the number of correct bits from three. */
  private static long invertOdd(long value) {
    long inverse = value;
    while (inverse * value != 1) {
      inverse *= 2 - inverse * value;
    }
    return inverse;
  }
}
