package com.rivanne.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Decodes the output of {@link ByteWriter} from a range of an array. Reusable and not thread-safe.
 * A read past the end of the range throws {@link MalformedDataException}.
 */
public final class ByteReader {
  private static final byte[] NO_BYTES = {};

  private byte[] bytes = NO_BYTES;
  private int position;
  private int limit;
  private long secondValue;

  public ByteReader() {}

  public ByteReader(byte[] source) {
    wrap(source, 0, source.length);
  }

  public ByteReader(byte[] source, int offset, int length) {
    wrap(source, offset, length);
  }

  public ByteReader wrap(byte[] source) {
    return wrap(source, 0, source.length);
  }

  @SuppressWarnings("ReferenceEquality")
  public ByteReader wrap(byte[] source, int offset, int length) {
    position = Objects.checkFromIndexSize(offset, length, source.length);
    limit = offset + length;
    // Skips the write barrier for consecutive frames of one buffer.
    if (bytes != source) {
      bytes = source;
    }
    return this;
  }

  public byte[] getArray() {
    return bytes;
  }

  /** Returns the offset in {@link #getArray()} of the next byte. */
  public int getPosition() {
    return position;
  }

  /** Continues at an offset in {@link #getArray()}, which may precede the wrapped range. */
  public void setPosition(long offset) {
    if (offset < 0 || offset > limit) {
      throw new MalformedDataException("offset " + offset + " is outside 0.." + limit);
    }
    position = (int) offset;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Consumes {@code byteCount} bytes and returns the offset of the first. */
  public int skipBytes(int byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw createUnderflowException(byteCount);
    }
    int offset = position;
    position += byteCount;
    return offset;
  }

  /** Reads one byte as a value from 0 to 255. */
  public int readByte() {
    return bytes[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads two bytes as a value from 0 to 65,535. */
  public int readShort() {
    return LittleEndian.getUnsignedShort(bytes, skipBytes(Short.BYTES));
  }

  public int readInt() {
    return LittleEndian.getInt(bytes, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return LittleEndian.getLong(bytes, skipBytes(Long.BYTES));
  }

  /** Reads a non-negative int. */
  public int readVarInt() {
    return toInt(readVarLong());
  }

  /** Returns the value of a varint as a non-negative int. */
  public static int toInt(long value) {
    if (value >>> (Integer.SIZE - 1) != 0) {
      throw new MalformedDataException(
          "varint " + Long.toUnsignedString(value) + " exceeds 31 bits");
    }
    return (int) value;
  }

  public long readVarLong() {
    if (position > bytes.length - Long.BYTES) {
      return readVarLongTail(0, 0);
    }
    // The word may extend past the limit, so the varint's end is checked afterwards.
    long word = LittleEndian.getLong(bytes, position);
    long endFlags = ~word & Varints.CONTINUATION_FLAGS;
    if (endFlags == 0) {
      return readWideVarLong(Varints.gatherBits(word));
    }
    int end = position + (Long.numberOfTrailingZeros(endFlags) >>> 3) + 1;
    if (end > limit) {
      throw createUnterminatedException();
    }
    position = end;
    return Varints.gatherBits(word & (endFlags ^ (endFlags - 1)));
  }

  /**
   * Reads two varints. Returns the first, and keeps the second for {@link #getSecondValue}. Each
   * read must wait for the length of the one before, so one load for both shortens that chain.
   */
  public long readVarLongPair() {
    if (position <= bytes.length - Long.BYTES) {
      long word = LittleEndian.getLong(bytes, position);
      long endFlags = ~word & Varints.CONTINUATION_FLAGS;
      long laterEndFlags = endFlags & (endFlags - 1);
      int end = position + (Long.numberOfTrailingZeros(laterEndFlags) >>> 3) + 1;
      if (laterEndFlags != 0 && end <= limit) {
        position = end;
        long pairBits = word & (laterEndFlags ^ (laterEndFlags - 1));
        secondValue = Varints.gatherBits(pairBits >>> (Long.numberOfTrailingZeros(endFlags) + 1));
        return Varints.gatherBits(word & (endFlags ^ (endFlags - 1)));
      }
    }
    long firstValue = readVarLong();
    secondValue = readVarLong();
    return firstValue;
  }

  /** Returns the second varint of the latest {@link #readVarLongPair}. */
  public long getSecondValue() {
    return secondValue;
  }

  /** Returns the next byte, from 0 to 255, without consuming it. */
  public int peekByte() {
    int value = readByte();
    position--;
    return value;
  }

  public long readSignedVarLong() {
    long zigzag = readVarLong();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /**
   * Reads a varint count of elements that take at least one byte each. The count is checked against
   * the remaining bytes, so it is safe to allocate by.
   */
  public int readCount() {
    int count = readVarInt();
    if (count > getRemaining()) {
      throw createUnderflowException(count);
    }
    return count;
  }

  /** Reads one byte as an index into {@code constants}. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    int index = readByte();
    if (index >= constants.length) {
      String typeName = constants.getClass().getComponentType().getSimpleName();
      throw new MalformedDataException("unknown " + typeName + " code " + index);
    }
    return constants[index];
  }

  public byte[] readBytes(int byteCount) {
    int offset = skipBytes(byteCount);
    return Arrays.copyOfRange(bytes, offset, offset + byteCount);
  }

  public void readBytes(byte[] target, int targetOffset, int byteCount) {
    System.arraycopy(bytes, skipBytes(byteCount), target, targetOffset, byteCount);
  }

  public byte[] readByteArray() {
    return readBytes(readVarInt());
  }

  public String readString() {
    return new String(readByteArray(), StandardCharsets.UTF_8);
  }

  /**
   * Has no branch on whether the varint has 9 or 10 bytes, which random values decide by chance.
   */
  private long readWideVarLong(long lowBits) {
    int offset = position + Long.BYTES;
    // A tenth byte that continues, or is missing, takes the slow path.
    if (offset + 2 > limit || (bytes[offset] & bytes[offset + 1]) < 0) {
      return readVarLongTail(Long.BYTES, lowBits);
    }
    long ninthByte = bytes[offset];
    long tenthMask = ninthByte >> (Long.SIZE - 1);
    position = offset + 1 - (int) tenthMask;
    return lowBits
        | ((ninthByte & 0x7F) << Varints.WORD_VALUE_BITS)
        | ((bytes[offset + 1] & tenthMask) << (Long.SIZE - 1));
  }

  /** Finishes, byte by byte, a varint whose first {@code byteCount} bytes hold {@code lowBits}. */
  private long readVarLongTail(int byteCount, long lowBits) {
    long value = lowBits;
    int offset = position + byteCount;
    for (int shift = 7 * byteCount; shift < Long.SIZE && offset < limit; shift += 7) {
      byte next = bytes[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    throw createUnterminatedException();
  }

  private MalformedDataException createUnterminatedException() {
    return new MalformedDataException("unterminated varint at offset " + position);
  }

  private MalformedDataException createUnderflowException(int byteCount) {
    return new MalformedDataException(
        "expected " + byteCount + " bytes at offset " + position + ", found " + getRemaining());
  }
}
