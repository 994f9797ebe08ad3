package com.rivanne.matching.credit;

import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.settlement.FillSlice;
import com.rivanne.settlement.ShardEpochs;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Sums what each firm has bought and sold on one shard on the open day, also without a limit, so
 * that a limit that is set later covers it. Not thread-safe.
 *
 * <p>A fill costs the order path nothing here. The fills are read later from the {@link
 * ShardEpochs}, in large groups whose cache misses overlap and repeat, so whatever needs an exact
 * sum must call {@link #addPendingFills}. The time of those calls differs between replicas, and
 * must affect no result.
 */
public final class TradedValues {
  /** The step shift of a firm whose changes are never noted. */
  static final int NO_STEPS = Long.SIZE - 1;

  // Bounds the time of one call while settlement trails.
  private static final int MAX_PENDING_FILL_COUNT = 32_768;
  private static final int CACHE_LINE_BYTES = 64;
  // From this ratio on, a sequential read of all sums takes less time than the fills' misses.
  private static final int MAX_PRELOADED_SUMS_PER_FILL = 32;

  private final ShardEpochs epochs;
  private final FillSlice fills = new FillSlice();
  private final BitSet changedFirms = new BitSet();
  private final Carries carries = new Carries();
  // Before cluster version 6, a sum that reaches SATURATED stays there.
  private boolean hasCarries;
  // The shard's fills after this many are pending.
  private long readFillCount;
  // At twice the firm plus the side's code, and without the carries.
  private long[] sums = {};
  // By firm. The firms beyond it have NO_STEPS.
  private byte[] stepShifts = {};

  // Only written, so that the compiler cannot remove the loads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  TradedValues(ShardEpochs epochs) {
    this.epochs = epochs;
    readFillCount = epochs.getFillCount();
    epochs.setSealListener(this::addFillsBeforeSeal);
  }

  /** Call right after the epoch has got the reversal of a fill, which is no trade. */
  public void skipLastFill() {
    addFills(epochs.getFillCount() - 1);
    readFillCount++;
  }

  public long estimateHeapBytes() {
    return (long) sums.length * Long.BYTES + stepShifts.length;
  }

  /** Returns an encoder of the sums that any thread may run. */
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
      addValue(index / 2, index % 2, reader.readVarLong());
    }
  }

  void enableCarries() {
    addPendingFills();
    hasCarries = true;
    Arrays.setAll(sums, index -> carries.normalizeSum(index / 2, index % 2, sums[index]));
  }

  boolean hasCarries() {
    return hasCarries;
  }

  Carries getCarries() {
    return carries;
  }

  long getValue(int firm, int side) {
    return 2 * firm < sums.length ? sums[2 * firm + side] : 0;
  }

  void addValue(int firm, int side, long value) {
    int index = 2 * firm + side;
    if (index >= sums.length) {
      sums = Arrays.copyOf(sums, (index + index / 8 + 2) & ~1);
    }
    long previous = sums[index];
    if (previous < SATURATED) {
      long next =
          hasCarries
              ? carries.normalizeSum(firm, side, previous + value)
              : Math.min(SATURATED, previous + value);
      sums[index] = next;
      if (firm < stepShifts.length && ((previous ^ next) >>> stepShifts[firm]) != 0) {
        changedFirms.set(firm);
      }
    }
  }

  /**
   * From now on, notes {@code firm} whenever a sum of it passes a multiple of {@code 1 << shift}.
   * No fill may be pending.
   */
  void setStepShift(int firm, int shift) {
    if (firm >= stepShifts.length) {
      int oldLength = stepShifts.length;
      stepShifts = Arrays.copyOf(stepShifts, firm + firm / 8 + 1);
      Arrays.fill(stepShifts, oldLength, stepShifts.length, (byte) NO_STEPS);
    }
    stepShifts[firm] = (byte) shift;
  }

  /** Adds the pending fills, and moves the firms that were noted to {@code target}. */
  void takeChangedFirms(BitSet target) {
    addPendingFills();
    target.or(changedFirms);
    changedFirms.clear();
  }

  void clearSteps() {
    stepShifts = new byte[0];
    changedFirms.clear();
  }

  void clearValues() {
    readFillCount = epochs.getFillCount();
    sums = new long[0];
    carries.removeAllCarries();
  }

  void addPendingFills() {
    addFills(epochs.getFillCount());
  }

  private void addFillsBeforeSeal(long discardedFillCount) {
    if (readFillCount < discardedFillCount
        || epochs.getFillCount() - readFillCount > MAX_PENDING_FILL_COUNT) {
      addPendingFills();
    }
  }

  private void addFills(long endFillCount) {
    if (MAX_PRELOADED_SUMS_PER_FILL * (endFillCount - readFillCount) > sums.length) {
      preloadArrays();
    }
    for (; readFillCount < endFillCount; readFillCount += fills.getFillCount()) {
      epochs.loadFills(readFillCount, endFillCount, fills);
      addSlice();
    }
    fills.clearFills();
  }

  private void preloadArrays() {
    long sum = 0;
    for (int index = 0; index < sums.length; index += CACHE_LINE_BYTES / Long.BYTES) {
      sum += sums[index];
    }
    for (int index = 0; index < stepShifts.length; index += CACHE_LINE_BYTES) {
      sum += stepShifts[index];
    }
    loadSink = sum;
  }

  private void addSlice() {
    for (int index = 0; index < fills.getFillCount(); index++) {
      long value = fills.getValue(index);
      addValue(fills.getBuyFirm(index), 0, value);
      addValue(fills.getSellFirm(index), 1, value);
    }
  }
}
