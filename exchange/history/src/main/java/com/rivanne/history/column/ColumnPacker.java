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

  private final int[] sampleCountByWidth = new int[Long.SIZE + 1];
  private final ColumnWriter[] gapsByDepth = createColumns();
  private final ColumnWriter[] highBitsByDepth = createColumns();

  /** Appends {@code column} to {@code target}, and empties it. */
  public void drainColumn(ColumnWriter column, ByteWriter target) {
    drainColumn(column, 0, target);
  }

  private void drainColumn(ColumnWriter column, int depth, ByteWriter target) {
    long[] values = column.values;
    int count = column.count;
    column.count = 0;
    target.writeVarInt(count);
    if (count == 0) {
      return;
    }
    long minimum = findMinimum(values, count);
    long usedBits = subtractMinimum(values, count, minimum);
    boolean scaled = usedBits > 0 && areMultiples(values, count);
    int maxWidth = getWidth(scaled ? divideByScale(values, count) : usedBits);
    int width = maxWidth > ColumnFormat.MAX_UNALIGNED_WIDTH ? Long.SIZE : maxWidth;
    if (depth < ColumnFormat.MAX_PATCH_DEPTH && width * count > PATCH_HEADER_BITS) {
      width = chooseWidth(values, count, width);
    }
    target.writeSignedVarLong(minimum);
    target.writeByte(width | (scaled ? ColumnFormat.SCALED_FLAG : 0));
    writeLowBits(values, count, width, target);
    if (width >= maxWidth) {
      target.writeVarInt(0);
    } else {
      collectPatches(values, count, width, gapsByDepth[depth], highBitsByDepth[depth]);
      drainColumn(gapsByDepth[depth], depth + 1, target);
      drainColumn(highBitsByDepth[depth], depth + 1, target);
    }
  }

  /** Minimizes the column's size as estimated from evenly spaced samples. */
  private int chooseWidth(long[] values, int count, int fullWidth) {
    Arrays.fill(sampleCountByWidth, 0, fullWidth + 1, 0);
    int step = Math.max(1, count / SAMPLE_COUNT);
    for (int index = 0; index < count; index += step) {
      sampleCountByWidth[getWidth(values[index])]++;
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

  private static long findMinimum(long[] values, int count) {
    // Two independent chains without branches.
    long first = values[0];
    long second = values[count - 1];
    for (int index = 0; index + 1 < count; index += 2) {
      first = Math.min(first, values[index]);
      second = Math.min(second, values[index + 1]);
    }
    return Math.min(first, second);
  }

  /** Returns the bitwise OR of the differences, which are unsigned. */
  private static long subtractMinimum(long[] values, int count, long minimum) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      values[index] -= minimum;
      usedBits |= values[index];
    }
    return usedBits;
  }

  private static boolean areMultiples(long[] values, int count) {
    for (int index = 0; index < count; index++) {
      if (values[index] % ColumnFormat.SCALE != 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the bitwise OR of the quotients. */
  private static long divideByScale(long[] values, int count) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      values[index] /= ColumnFormat.SCALE;
      usedBits |= values[index];
    }
    return usedBits;
  }

  private static void writeLowBits(long[] values, int count, int width, ByteWriter target) {
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        target.writeLong(values[index]);
      }
    } else if (width > 0) {
      int byteCount = ColumnFormat.getByteCount(count, width);
      target.ensureWritable(byteCount + Long.BYTES);
      int offset = target.reserveBytes(byteCount);
      byte[] bytes = target.getArray();
      long mask = ColumnFormat.getMask(width);
      long pendingBits = 0;
      int pendingCount = 0;
      // Each store depends on the one before, so narrow values are stored four at a time.
      int groupedCount = width <= ColumnFormat.MAX_UNALIGNED_WIDTH / 4 ? count & ~3 : 0;
      for (int index = 0; index < groupedCount; index += 4) {
        long firstPair = (values[index] & mask) | ((values[index + 1] & mask) << width);
        long secondPair = (values[index + 2] & mask) | ((values[index + 3] & mask) << width);
        pendingBits |= (firstPair | (secondPair << (2 * width))) << pendingCount;
        LittleEndian.putLong(bytes, offset, pendingBits);
        pendingCount += 4 * width;
        offset += pendingCount >>> 3;
        pendingBits >>>= pendingCount & ~7;
        pendingCount &= 7;
      }
      for (int index = groupedCount; index < count; index++) {
        pendingBits |= (values[index] & mask) << pendingCount;
        LittleEndian.putLong(bytes, offset, pendingBits);
        pendingCount += width;
        offset += pendingCount >>> 3;
        pendingBits >>>= pendingCount & ~7;
        pendingCount &= 7;
      }
      LittleEndian.putLong(bytes, offset, pendingBits);
    }
  }

  private static void collectPatches(
      long[] values, int count, int width, ColumnWriter gaps, ColumnWriter highBits) {
    gaps.ensureCapacity(count);
    highBits.ensureCapacity(count);
    long[] indexes = gaps.values;
    int patchCount = 0;
    for (int index = 0; index < count; index++) {
      long high = values[index] >>> width;
      indexes[patchCount] = index;
      patchCount += (int) ((high | -high) >>> (Long.SIZE - 1));
    }
    long previousIndex = 0;
    for (int patch = 0; patch < patchCount; patch++) {
      long index = indexes[patch];
      highBits.values[patch] = values[(int) index] >>> width;
      indexes[patch] = index - previousIndex;
      previousIndex = index;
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
