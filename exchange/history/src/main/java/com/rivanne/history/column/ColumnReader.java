package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Iterates over a column that {@link ColumnPacker} wrote, without copying it. Not thread-safe. */
public final class ColumnReader {
  private static final int NO_PATCH = -1;

  private final byte[] bytes;
  private final int count;
  private long minimum;
  private long scale = 1;
  private int width;
  private long mask;
  private @Nullable ColumnReader patchGaps;
  private @Nullable ColumnReader patchHighBits;
  private long bitOffset;
  private int index;
  private long nextPatchIndex = NO_PATCH;

  /** Consumes one column of {@code source}, whose array must have at least 8 bytes. */
  public ColumnReader(ByteReader source) {
    this(source, 0);
  }

  private ColumnReader(ByteReader source, int depth) {
    bytes = source.getArray();
    count = source.readVarInt();
    if (count == 0) {
      return;
    }
    minimum = source.readSignedVarLong();
    int widthAndScale = source.readByte();
    scale = (widthAndScale & ColumnFormat.SCALED_FLAG) == 0 ? 1 : ColumnFormat.SCALE;
    width = widthAndScale & ~ColumnFormat.SCALED_FLAG;
    if (depth > ColumnFormat.MAX_PATCH_DEPTH
        || (width > ColumnFormat.MAX_UNALIGNED_WIDTH && width != Long.SIZE)) {
      throw new MalformedDataException("column has width " + width + " at depth " + depth);
    }
    mask = ColumnFormat.getMask(width);
    bitOffset = (long) source.skipBytes(ColumnFormat.getByteCount(count, width)) * Byte.SIZE;
    ColumnReader gaps = new ColumnReader(source, depth + 1);
    if (gaps.hasValue()) {
      patchGaps = gaps;
      patchHighBits = new ColumnReader(source, depth + 1);
      nextPatchIndex = gaps.readValue();
    }
  }

  public int getCount() {
    return count;
  }

  public boolean hasValue() {
    return index < count;
  }

  /** Returns the index of the next value. */
  public int getIndex() {
    return index;
  }

  /** Skips forward to the value at {@code valueIndex}, and reads it. */
  public long readValueAt(int valueIndex) {
    if (valueIndex < index || valueIndex >= count) {
      throw new MalformedDataException(
          "valueIndex " + valueIndex + " is outside " + index + ".." + (count - 1));
    }
    while (nextPatchIndex != NO_PATCH && nextPatchIndex < valueIndex) {
      readPatch();
    }
    bitOffset += (long) (valueIndex - index) * width;
    index = valueIndex;
    return readValue();
  }

  public long readValue() {
    if (index == count) {
      throw new MalformedDataException("column has only " + count + " values");
    }
    // The last values of the array are read from its last word.
    int offset = Math.min((int) (bitOffset >>> 3), bytes.length - Long.BYTES);
    long bits = (LittleEndian.getLong(bytes, offset) >>> (bitOffset - offset * 8L)) & mask;
    bitOffset += width;
    if (index++ == nextPatchIndex) {
      bits |= readPatch() << width;
    }
    return minimum + bits * scale;
  }

  @SuppressWarnings("NullAway") // Both columns exist while nextPatchIndex is an index.
  private long readPatch() {
    nextPatchIndex = patchGaps.hasValue() ? nextPatchIndex + patchGaps.readValue() : NO_PATCH;
    return patchHighBits.readValue();
  }
}
