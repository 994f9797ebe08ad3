package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Records what each firm has bought and sold on one shard on the open day: in the {@link
 * ExposureTable} while the firm has a limit, and otherwise here, so that a limit that is set later
 * covers it. Not thread-safe.
 *
 * <p>Fills are added in large groups, whose cache misses overlap and repeat. Until then the {@link
 * ExposureTable} overstates net exposures, so whatever needs an exact one must call {@link
 * #addPendingFills}. The time of those calls differs between replicas, and must affect no result.
 */
public final class TradedValues {
  private static final int MAX_PENDING_WORDS = 2 * 16_384;
  private static final int WORDS_PER_CACHE_LINE = 8;

  private final ExposureTable table;
  // For each fill, the buyer above the seller, and then the value.
  private long[] pendingFills = new long[16];
  private int pendingWordCount;
  // At twice the firm plus the side's code. A sum that reaches SATURATED stays there.
  private long[] sums = {};

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  TradedValues(ExposureTable table) {
    this.table = table;
  }

  public void addFill(int buyFirm, int sellFirm, long value) {
    pendingFills[pendingWordCount] = ((long) buyFirm << Integer.SIZE) | sellFirm;
    pendingFills[pendingWordCount + 1] = value;
    pendingWordCount += 2;
    if (pendingWordCount == pendingFills.length) {
      if (pendingWordCount < MAX_PENDING_WORDS) {
        pendingFills = Arrays.copyOf(pendingFills, 2 * pendingWordCount);
      } else {
        addPendingFills();
      }
    }
  }

  /** Reads the space of the next {@code fillCount} fills into the CPU cache. */
  void preloadSpace(int fillCount) {
    preloadWords(
        pendingFills, pendingWordCount, pendingWordCount + 2 * fillCount + WORDS_PER_CACHE_LINE);
  }

  /** Takes back what {@code firm} has traded on {@code side} in one fill. */
  public void subtractValue(int firm, int side, long value) {
    addPendingFills();
    table.changeCommittedValue(firm, side, -value);
    addValue(firm, side, -value);
  }

  /** Moves the values of {@code firm} to its new record. No fill may be pending. */
  void moveToTable(int firm) {
    for (int side = 0; side < 2 && 2 * firm < sums.length; side++) {
      table.changeCommittedValue(firm, side, sums[2 * firm + side]);
      table.changeTradedValue(firm, side, sums[2 * firm + side]);
      sums[2 * firm + side] = 0;
    }
  }

  /** Takes the values of {@code firm} from its record, which must have no open order left. */
  void takeFromTable(int firm) {
    long gross = table.getExposure(firm, GROSS);
    for (int side = 0; side < 2; side++) {
      addToSum(2 * firm + side, (gross + table.getExposure(firm, NET + side)) / 2);
    }
  }

  void clearValues() {
    pendingWordCount = 0;
    sums = new long[0];
  }

  public long estimateHeapBytes() {
    return ((long) sums.length + pendingFills.length) * Long.BYTES;
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    addPendingFills();
    long[] captured = sums.clone();
    return writer -> {
      int previousIndex = 0;
      for (int index = 0; index < captured.length; index++) {
        if (captured[index] != 0) {
          writer.writeVarInt(index - previousIndex);
          writer.writeVarLong(captured[index]);
          previousIndex = index;
        }
      }
    };
  }

  /** Reads to the end of {@code reader}. */
  public void restoreState(ByteReader reader) {
    for (int index = 0; reader.hasRemaining(); ) {
      index += reader.readVarInt();
      addToSum(index, reader.readVarLong());
    }
  }

  void addPendingFills() {
    // A sequential read of all sums takes less time than the random misses of this many fills.
    if (pendingWordCount >= sums.length / WORDS_PER_CACHE_LINE) {
      preloadWords(sums, 0, sums.length);
    }
    for (int word = 0; word < pendingWordCount; word += 2) {
      long firms = pendingFills[word];
      addValue((int) (firms >>> Integer.SIZE), 0, pendingFills[word + 1]);
      addValue((int) firms, 1, pendingFills[word + 1]);
    }
    pendingWordCount = 0;
  }

  private void preloadWords(long[] words, int startIndex, int endIndex) {
    long sum = 0;
    for (int index = startIndex;
        index < Math.min(endIndex, words.length);
        index += WORDS_PER_CACHE_LINE) {
      sum += words[index];
    }
    loadSink = sum;
  }

  private void addValue(int firm, int side, long value) {
    if (table.isLimited(firm)) {
      table.changeTradedValue(firm, side, value);
    } else {
      addToSum(2 * firm + side, value);
    }
  }

  private void addToSum(int index, long value) {
    if (index >= sums.length) {
      sums = Arrays.copyOf(sums, (index + index / 8 + 2) & ~1);
    }
    if (sums[index] < SATURATED) {
      sums[index] = Math.min(SATURATED, sums[index] + value);
    }
  }
}
