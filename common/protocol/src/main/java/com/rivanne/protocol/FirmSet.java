package com.rivanne.protocol;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.util.Arrays;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable set of firms, held as ascending, inclusive ranges that do not touch. */
public final class FirmSet {
  public static final FirmSet EMPTY = new FirmSet(new int[0]);

  // The first and the last firm of each range.
  private final int[] bounds;

  private FirmSet(int[] bounds) {
    this.bounds = bounds;
  }

  public static FirmSet of(int... firms) {
    int[] bounds = new int[2 * firms.length];
    Arrays.setAll(bounds, index -> firms[index / 2]);
    return ofRanges(bounds);
  }

  public static FirmSet ofRange(int firstFirm, int lastFirm) {
    return ofRanges(new int[] {firstFirm, lastFirm});
  }

  /** Returns the union of ranges given as pairs of first and last firm, in any order. */
  public static FirmSet ofRanges(int[] bounds) {
    long[] ranges = new long[bounds.length / 2];
    for (int index = 0; index < ranges.length; index++) {
      int firstFirm = bounds[2 * index];
      int lastFirm = bounds[2 * index + 1];
      if (firstFirm < 1 || lastFirm < firstFirm) {
        throw new IllegalArgumentException("invalid firm range " + firstFirm + ".." + lastFirm);
      }
      ranges[index] = ((long) firstFirm << Integer.SIZE) | lastFirm;
    }
    Arrays.sort(ranges);
    int[] merged = new int[bounds.length];
    int length = 0;
    for (long range : ranges) {
      int firstFirm = (int) (range >>> Integer.SIZE);
      if (length > 0 && firstFirm - 1 <= merged[length - 1]) {
        merged[length - 1] = Math.max(merged[length - 1], (int) range);
      } else {
        merged[length++] = firstFirm;
        merged[length++] = (int) range;
      }
    }
    return new FirmSet(Arrays.copyOf(merged, length));
  }

  /** Reads the output of {@link #writeTo}. */
  public static FirmSet readFrom(ByteReader reader) {
    int[] bounds = new int[2 * reader.readCount()];
    long bound = 0;
    for (int index = 0; index < bounds.length; index++) {
      bound += reader.readVarInt();
      if (bound < 1 || bound > Integer.MAX_VALUE) {
        throw new MalformedDataException("firm " + bound + " is out of range");
      }
      bounds[index] = (int) bound;
    }
    return ofRanges(bounds);
  }

  /** Writes the range count, and each bound as its difference from the previous one. */
  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(getRangeCount());
    int previousBound = 0;
    for (int bound : bounds) {
      writer.writeVarInt(bound - previousBound);
      previousBound = bound;
    }
  }

  public boolean isEmpty() {
    return bounds.length == 0;
  }

  public int getRangeCount() {
    return bounds.length / 2;
  }

  public int getFirstFirm(int rangeIndex) {
    return bounds[2 * rangeIndex];
  }

  public int getLastFirm(int rangeIndex) {
    return bounds[2 * rangeIndex + 1];
  }

  public int getFirmCount() {
    return IntStream.range(0, getRangeCount())
        .map(index -> getLastFirm(index) - getFirstFirm(index) + 1)
        .sum();
  }

  /** Returns the firms in ascending order. */
  public IntStream streamFirms() {
    return IntStream.range(0, getRangeCount())
        .flatMap(index -> IntStream.rangeClosed(getFirstFirm(index), getLastFirm(index)));
  }

  public boolean contains(int firm) {
    return findRangeIndex(firm) >= 0;
  }

  public boolean containsAll(FirmSet other) {
    for (int otherIndex = 0; otherIndex < other.getRangeCount(); otherIndex++) {
      int index = findRangeIndex(other.getFirstFirm(otherIndex));
      if (index < 0 || getLastFirm(index) < other.getLastFirm(otherIndex)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the firms of this set up to {@code lastFirm}. */
  public FirmSet limitTo(int lastFirm) {
    return ofRanges(
        IntStream.range(0, getRangeCount())
            .filter(index -> getFirstFirm(index) <= lastFirm)
            .flatMap(
                index -> IntStream.of(getFirstFirm(index), Math.min(lastFirm, getLastFirm(index))))
            .toArray());
  }

  public FirmSet union(FirmSet other) {
    int[] allBounds = Arrays.copyOf(bounds, bounds.length + other.bounds.length);
    System.arraycopy(other.bounds, 0, allBounds, bounds.length, other.bounds.length);
    return ofRanges(allBounds);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof FirmSet other && Arrays.equals(bounds, other.bounds);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bounds);
  }

  /** Returns the ranges in the form {@code 1-10,15}. */
  @Override
  public String toString() {
    StringJoiner ranges = new StringJoiner(",");
    for (int index = 0; index < getRangeCount(); index++) {
      int firstFirm = getFirstFirm(index);
      int lastFirm = getLastFirm(index);
      ranges.add(firstFirm == lastFirm ? Integer.toString(firstFirm) : firstFirm + "-" + lastFirm);
    }
    return ranges.toString();
  }

  /** Returns the index of the range that contains {@code firm}, or -1. */
  private int findRangeIndex(int firm) {
    int index = Arrays.binarySearch(bounds, firm);
    if (index >= 0) {
      return index / 2;
    }
    int insertionIndex = -index - 1;
    return insertionIndex % 2 == 0 ? -1 : insertionIndex / 2;
  }
}
