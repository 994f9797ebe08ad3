package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** An immutable, run-length encoded map from every firm to a number, which is 0 by default. */
public final class FirmValues {
  public static final FirmValues EMPTY = new FirmValues(new int[0], new long[0]);

  // The firms whose value differs from that of the previous firm, ascending, and their values.
  private final int[] runStarts;
  private final long[] runValues;

  private FirmValues(int[] runStarts, long[] runValues) {
    this.runStarts = runStarts;
    this.runValues = runValues;
  }

  public static FirmValues readFrom(ByteReader reader) {
    int[] starts = new int[reader.readCount()];
    long[] values = new long[starts.length];
    for (int index = 0; index < starts.length; index++) {
      starts[index] = reader.readVarInt();
      values[index] = reader.readVarLong();
    }
    return new FirmValues(starts, values);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(runStarts.length);
    for (int index = 0; index < runStarts.length; index++) {
      writer.writeVarInt(runStarts[index]);
      writer.writeVarLong(runValues[index]);
    }
  }

  public boolean hasSameValues(FirmValues other) {
    return Arrays.equals(runStarts, other.runStarts) && Arrays.equals(runValues, other.runValues);
  }

  public boolean isEmpty() {
    return runStarts.length == 0;
  }

  public long getValue(int firm) {
    int index = Arrays.binarySearch(runStarts, firm);
    int runIndex = index >= 0 ? index : -index - 2;
    return runIndex < 0 ? 0 : runValues[runIndex];
  }

  /** Returns the lowest value other than 0, or {@code Long.MAX_VALUE} if there is none. */
  public long findLowestValue() {
    return Arrays.stream(runValues).filter(value -> value != 0).min().orElse(Long.MAX_VALUE);
  }

  /** Returns a copy in which each of {@code firms} has {@code value}. */
  public FirmValues withValue(FirmSet firms, long value) {
    IntStream newBounds =
        IntStream.range(0, firms.getRangeCount())
            .flatMap(
                index -> IntStream.of(firms.getFirstFirm(index), firms.getLastFirm(index) + 1));
    IntStream.Builder starts = IntStream.builder();
    LongStream.Builder values = LongStream.builder();
    long previousValue = 0;
    for (int firm : IntStream.concat(Arrays.stream(runStarts), newBounds).sorted().toArray()) {
      long firmValue = firms.contains(firm) ? value : getValue(firm);
      if (firmValue != previousValue) {
        starts.add(firm);
        values.add(firmValue);
        previousValue = firmValue;
      }
    }
    return new FirmValues(starts.build().toArray(), values.build().toArray());
  }

  /** Returns the firms whose value differs from that of the previous firm, in order. */
  public IntStream streamRunStarts() {
    return Arrays.stream(runStarts);
  }

  /** Returns the firms whose value is not 0. */
  public FirmSet listFirms() {
    // The last run has the value 0.
    return FirmSet.ofRanges(
        IntStream.range(0, runStarts.length)
            .filter(index -> runValues[index] != 0)
            .flatMap(index -> IntStream.of(runStarts[index], runStarts[index + 1] - 1))
            .toArray());
  }

  /** Returns the firms of each value other than 0, in order of their first firm. */
  public Map<Long, FirmSet> groupFirmsByValue() {
    Map<Long, IntStream.Builder> boundsByValue = new LinkedHashMap<>();
    // The last run has the value 0.
    for (int index = 0; index < runStarts.length - 1; index++) {
      if (runValues[index] != 0) {
        boundsByValue
            .computeIfAbsent(runValues[index], _ -> IntStream.builder())
            .add(runStarts[index])
            .add(runStarts[index + 1] - 1);
      }
    }
    Map<Long, FirmSet> firmsByValue = new LinkedHashMap<>();
    boundsByValue.forEach(
        (value, bounds) -> firmsByValue.put(value, FirmSet.ofRanges(bounds.build().toArray())));
    return firmsByValue;
  }
}
