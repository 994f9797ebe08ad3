package com.rivanne.history.column;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.util.Arrays;

/**
 * Packs columns of any longs as {@link ColumnFormat} describes. The bytes depend only on the
 * values. Reusable and not thread-safe.
 */
public final class ColumnPacker {
  private static final int SAMPLE_COUNT = 32;
  // Estimates for the choice of a width.
  private static final int PATCH_GAP_BITS = 6;
  private static final int PATCH_HEADER_BITS = 64;

  // This many values fill whole bytes at any width.
  private static final int GROUP_SIZE = Byte.SIZE;
  // Half a group of such values is less than a word.
  private static final int MAX_NARROW_WIDTH = 15;

  private static final int MAX_QUOTIENT_WIDTH = getWidth(Long.MAX_VALUE / ColumnFormat.SCALE);

  private final int[] sampleCountByWidth = new int[Long.SIZE + 1];
  private final ColumnWriter[] gapsByDepth = createColumns();
  private final ColumnWriter[] highBitsByDepth = createColumns();
  private final ColumnWriter quotients = new ColumnWriter();
  // One bit for each value of the current column, which is set if the value needs a patch.
  private final ByteWriter patchFlags = new ByteWriter();

  /** Appends {@code column}, which keeps its values, to {@code target}. */
  public void packColumn(ColumnWriter column, ByteWriter target) {
    packColumn(column, 0, target);
  }

  private void packColumn(ColumnWriter column, int depth, ByteWriter target) {
    int count = column.count;
    target.writeVarInt(count);
    if (count == 0) {
      return;
    }
    long[] values = column.ensureCapacity(count + GROUP_SIZE);
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = 0; index < count; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    target.writeSignedVarLong(minimum);
    // Unsigned, as all differences are.
    long range = maximum - minimum;
    if (range > 0 && range % ColumnFormat.SCALE == 0 && divideByScale(values, count, minimum)) {
      int maxWidth = getWidth(range / ColumnFormat.SCALE);
      packDifferences(quotients, 0, maxWidth, ColumnFormat.SCALED_FLAG, depth, target);
    } else {
      packDifferences(column, minimum, getWidth(range), 0, depth, target);
    }
  }

  private void packDifferences(
      ColumnWriter column, long minimum, int maxWidth, int flags, int depth, ByteWriter target) {
    long[] values = column.values;
    int count = column.count;
    int width = maxWidth > ColumnFormat.MAX_UNALIGNED_WIDTH ? Long.SIZE : maxWidth;
    if (depth < ColumnFormat.MAX_PATCH_DEPTH && width * count > PATCH_HEADER_BITS) {
      width = chooseWidth(values, count, minimum, width);
    }
    target.writeByte(width | flags);
    if (maxWidth > 0) {
      int byteCount = ColumnFormat.getByteCount(count, width);
      target.ensureWritable(byteCount + (GROUP_SIZE + 1) * Long.BYTES);
      int offset = target.reserveBytes(byteCount);
      patchFlags.ensureWritable(count / GROUP_SIZE + 1 + Long.BYTES);
      // The last group is padded with differences of 0.
      for (int index = 0; index < GROUP_SIZE; index++) {
        values[count + index] = minimum;
      }
      if (width <= MAX_NARROW_WIDTH && maxWidth < Long.SIZE) {
        writeNarrowGroups(values, count, minimum, width, target.getArray(), offset);
      } else {
        writeWideGroups(values, count, minimum, width, target.getArray(), offset);
      }
    }
    if (width >= maxWidth) {
      target.writeByte(0);
    } else {
      collectPatches(column, minimum, width, gapsByDepth[depth], highBitsByDepth[depth]);
      packColumn(gapsByDepth[depth], depth + 1, target);
      packColumn(highBitsByDepth[depth], depth + 1, target);
    }
  }

  /** Minimizes the column's size as estimated from evenly spaced samples. */
  private int chooseWidth(long[] values, int count, long minimum, int fullWidth) {
    Arrays.fill(sampleCountByWidth, 0);
    int step = Math.max(1, count / SAMPLE_COUNT);
    for (int index = 0; index < count; index += step) {
      sampleCountByWidth[getWidth(values[index] - minimum)]++;
    }
    // The width is in the low bits, so that the minimum needs no branch.
    long best = (((long) fullWidth * count) << Byte.SIZE) | fullWidth;
    long patchCount = 1;
    for (int width = fullWidth - 1; width >= 0; width--) {
      patchCount += (long) step * sampleCountByWidth[width + 1];
      long patchBits = PATCH_HEADER_BITS + patchCount * (fullWidth - width + PATCH_GAP_BITS);
      if (width <= ColumnFormat.MAX_UNALIGNED_WIDTH) {
        best = Math.min(best, (((long) width * count + patchBits) << Byte.SIZE) | width);
      }
    }
    return (int) best & 0xFF;
  }

  /**
   * Fills {@link #quotients}, and returns whether no division has a remainder. The differences must
   * be below 2^63. Multiplying by the inverse gives the quotient of a multiple, and a wider number
   * for any other difference.
   */
  private boolean divideByScale(long[] values, int count, long minimum) {
    long[] target = quotients.ensureCapacity(count + GROUP_SIZE);
    quotients.count = count;
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      long quotient =
          Long.rotateRight(
              (values[index] - minimum) * ColumnFormat.SCALE_INVERSE, ColumnFormat.SCALE_SHIFT);
      target[index] = quotient;
      usedBits |= quotient;
    }
    return getWidth(usedBits) <= MAX_QUOTIENT_WIDTH;
  }

  /** Writes the low bits and the patch flags of differences below 2^63, two stores a group. */
  private void writeNarrowGroups(
      long[] values, int count, long minimum, int width, byte[] target, int firstOffset) {
    byte[] flagBytes = patchFlags.getArray();
    long mask = ColumnFormat.getMask(width);
    int halfBits = GROUP_SIZE / 2 * width;
    int offset = firstOffset;
    for (int start = 0; start < count; start += GROUP_SIZE) {
      long flags = 0;
      long secondHalf = 0;
      for (int index = GROUP_SIZE - 1; index >= GROUP_SIZE / 2; index--) {
        long difference = values[start + index] - minimum;
        secondHalf = (secondHalf << width) | (difference & mask);
        flags = 2 * flags + ((mask - difference) >>> (Long.SIZE - 1));
      }
      long firstHalf = 0;
      for (int index = GROUP_SIZE / 2 - 1; index >= 0; index--) {
        long difference = values[start + index] - minimum;
        firstHalf = (firstHalf << width) | (difference & mask);
        flags = 2 * flags + ((mask - difference) >>> (Long.SIZE - 1));
      }
      LittleEndian.putLong(target, offset, firstHalf | (secondHalf << halfBits));
      LittleEndian.putLong(target, offset + Long.BYTES, secondHalf >>> (Long.SIZE - halfBits));
      flagBytes[start / GROUP_SIZE] = (byte) flags;
      offset += width;
    }
  }

  /** As {@link #writeNarrowGroups} for any width and differences, with a store for each value. */
  private void writeWideGroups(
      long[] values, int count, long minimum, int width, byte[] target, int firstOffset) {
    byte[] flagBytes = patchFlags.getArray();
    long mask = ColumnFormat.getMask(width);
    int offset = firstOffset;
    for (int start = 0; start < count; start += GROUP_SIZE) {
      long flags = 0;
      long pendingBits = 0;
      int pendingCount = 0;
      for (int index = 0; index < GROUP_SIZE; index++) {
        long difference = values[start + index] - minimum;
        flags |= (((mask - difference) | difference) >>> (Long.SIZE - 1)) << index;
        pendingBits |= (difference & mask) << pendingCount;
        LittleEndian.putLong(target, offset, pendingBits);
        pendingCount += width;
        offset += pendingCount >>> 3;
        pendingBits = width == Long.SIZE ? 0 : pendingBits >>> (pendingCount & ~7);
        pendingCount &= 7;
      }
      flagBytes[start / GROUP_SIZE] = (byte) flags;
    }
  }

  private void collectPatches(
      ColumnWriter column, long minimum, int width, ColumnWriter gaps, ColumnWriter highBits) {
    long[] values = column.values;
    long[] gapValues = gaps.ensureCapacity(column.count);
    long[] highValues = highBits.ensureCapacity(column.count);
    byte[] flagBytes = patchFlags.getArray();
    LittleEndian.putLong(flagBytes, Math.ceilDiv(column.count, GROUP_SIZE), 0);
    int patchCount = 0;
    long previousIndex = 0;
    for (int start = 0; start < column.count; start += Long.SIZE) {
      long flags = LittleEndian.getLong(flagBytes, start / GROUP_SIZE);
      for (; flags != 0; flags &= flags - 1) {
        int index = start + Long.numberOfTrailingZeros(flags);
        gapValues[patchCount] = index - previousIndex;
        highValues[patchCount++] = (values[index] - minimum) >>> width;
        previousIndex = index;
      }
    }
    gaps.count = patchCount;
    highBits.count = patchCount;
  }

  private static int getWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  private static ColumnWriter[] createColumns() {
    ColumnWriter[] columns = new ColumnWriter[ColumnFormat.MAX_PATCH_DEPTH];
    Arrays.setAll(columns, _ -> new ColumnWriter());
    return columns;
  }
}
