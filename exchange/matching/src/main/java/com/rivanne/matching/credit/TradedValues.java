package com.rivanne.matching.credit;

import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * What each firm has bought and sold on one shard on the open day, so that a limit that is set later
 * covers it. Not thread-safe.
 *
 * <p>Fills are added in large groups, whose cache misses overlap and repeat. Until then the {@link
 * ExposureTable} overstates net exposures, so whatever needs an exact one must call {@link
 * #addPendingFills}. The time of those calls differs between replicas, and must affect no result.
 */
public final class TradedValues {
  private static final int MAX_PENDING_WORDS = 2 * 16_384;

  private final ExposureTable table;
  // For each fill, the buyer above the seller, and then the value.
  private long[] pendingFills = new long[16];
  private int pendingWordCount;
  // At twice the firm plus the side's code. A sum that reaches SATURATED stays there.
  private long[] sums = {};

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

  /** Gives the table what {@code firm} has traded. Its record must be new, and no fill pending. */
  void loadExposures(int firm) {
    for (int side = 0; side < 2; side++) {
      changeExposures(firm, side, getValue(firm, side));
    }
  }

  private long getValue(int firm, int side) {
    addPendingFills();
    return 2 * firm < sums.length ? sums[2 * firm + side] : 0;
  }

  /**
   * Takes up to {@code value} back. A fill from before cluster version 5 was
   * never added.
   */
  public void subtractValue(int firm, int side, long value) {
    long sum = getValue(firm, side);
    if (sum != 0 && sum != SATURATED) {
 sums[2 * firm + side] = Math.max(0, sum - value);
 changeExposures(firm, side, -Math.min(sum, value));
 }
  }

  public void clearValues() {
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
      addValue(index, reader.readVarLong());
    }
  }

  void addPendingFills() {
    for (int word = 0; word < pendingWordCount; word += 2) {
      long firms = pendingFills[word];
      addValue(2 * (int) (firms >>> Integer.SIZE), pendingFills[word + 1]);
      addValue(2 * (int) firms + 1, pendingFills[word + 1]);
    }
    for (int word = 0; word < pendingWordCount && !table.isEmpty(); word += 2) {
      long firms = pendingFills[word];
      table.changeTradedValue((int) (firms >>> Integer.SIZE), 0, pendingFills[word + 1]);
      table.changeTradedValue((int) firms, 1, pendingFills[word + 1]);
    }
    pendingWordCount = 0;
  }

  private void changeExposures(int firm, int side, long tradedChange) {
    table.changeCommittedValue(firm, side, tradedChange);
    table.changeTradedValue(firm, side, tradedChange);
  }

  private void addValue(int index, long value) {
    if (index >= sums.length) {
      sums = Arrays.copyOf(sums, (index + index / 8 + 2) & ~1);
    }
    sums[index] = Math.min(SATURATED, sums[index] + value);
  }
}
