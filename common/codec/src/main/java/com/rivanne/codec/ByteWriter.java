package com.rivanne.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Appends little-endian integers and LEB128 varints to a growable array. Reusable and not
 * thread-safe. {@link ByteReader} decodes the output.
 */
public final class ByteWriter {
  private static final int MAX_VARINT_BYTES = 10;
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  private byte[] bytes;
  private int length;

  // Keeps the JIT compiler from removing the loads of prefetchSpace.
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Returns the backing array, which any later write may replace. */
  public byte[] getArray() {
    return bytes;
  }

  public int getLength() {
    return length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  public void clear() {
    length = 0;
  }

  /** Discards everything after the first {@code newLength} bytes. */
  public void truncate(int newLength) {
    if (newLength < 0 || newLength > length) {
      throw new IllegalArgumentException("newLength " + newLength + " is outside 0.." + length);
    }
    length = newLength;
  }

  /**
   * Appends {@code byteCount} unspecified bytes for the caller to fill, and returns their offset.
   */
  public int reserveBytes(int byteCount) {
    ensureWritable(byteCount);
    int offset = length;
    length += byteCount;
    return offset;
  }

  /** Grows the backing array, if necessary, so that {@code byteCount} more bytes fit. */
  public void ensureWritable(int byteCount) {
    if (byteCount > bytes.length - length) {
      growArray(byteCount);
    }
  }

  public void writeByte(int value) {
    int offset = reserveBytes(1);
    bytes[offset] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeShort(int value) {
    int offset = reserveBytes(Short.BYTES);
    LittleEndian.putShort(bytes, offset, value);
  }

  public void writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    LittleEndian.putInt(bytes, offset, value);
  }

  /** Overwrites four bytes written earlier, such as a length that was not known yet. */
  public void setInt(int offset, int value) {
    LittleEndian.putInt(bytes, offset, value);
  }

  public void writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    LittleEndian.putLong(bytes, offset, value);
  }

  /** Writes a non-negative {@code value} in 1 to 5 bytes. */
  public void writeVarInt(int value) {
    if (value < 0) {
      throw new IllegalArgumentException("varint value " + value + " is negative");
    }
    writeVarLong(value);
  }

  /** Writes {@code value}, taken as unsigned, in 1 to 10 bytes. */
  public void writeVarLong(long value) {
    ensureWritable(MAX_VARINT_BYTES);
    if (value >>> Varints.WORD_VALUE_BITS != 0) {
      writeWideVarLong(value);
      return;
    }
    int byteCount = Varints.getByteCount(value);
    LittleEndian.putLong(bytes, length, Varints.encodeWord(value, byteCount));
    length += byteCount;
  }

  /** Writes the same bytes as two calls of {@link #writeVarLong}, usually with one store. */
  public void writeVarLongPair(long first, long second) {
    int firstBytes = Varints.getByteCount(first);
    int byteCount = firstBytes + Varints.getByteCount(second);
    if (byteCount > Long.BYTES) {
      writeVarLong(first);
      writeVarLong(second);
      return;
    }
    ensureWritable(Long.BYTES);
    long word = Varints.encodeWord(first | (second << (7 * firstBytes)), byteCount);
    LittleEndian.putLong(bytes, length, word ^ (1L << (Byte.SIZE * firstBytes - 1)));
    length += byteCount;
  }

  /** Writes {@code value} in zigzag encoding, which keeps small negative numbers short. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeBytes(ByteWriter source) {
    writeBytes(source.bytes, 0, source.length);
  }

  public void writeBytes(byte[] source, int sourceOffset, int byteCount) {
    int offset = reserveBytes(byteCount);
    System.arraycopy(source, sourceOffset, bytes, offset, byteCount);
  }

  /** Writes the length of {@code source} and then its bytes. */
  public void writeByteArray(byte[] source) {
    writeVarInt(source.length);
    writeBytes(source);
  }

  public void writeString(String value) {
    writeByteArray(value.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Loads the space for the next {@code byteCount} bytes into the CPU cache, with overlapping
   * misses. The CPU does not foresee them if many writers take turns.
   */
  public void prefetchSpace(int byteCount) {
    int endOffset = length + Math.min(byteCount, bytes.length - length);
    int sum = 0;
    for (int offset = length; offset < endOffset; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    prefetchSink = sum;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Writes a varint of 9 or 10 bytes. Bit 63 of {@code value} is also the ninth byte's flag. */
  private void writeWideVarLong(long value) {
    int topBit = (int) (value >>> 63);
    int ninthByte = (int) (value >>> Varints.WORD_VALUE_BITS);
    LittleEndian.putLong(bytes, length, Varints.spreadBits(value) | Varints.CONTINUATION_FLAGS);
    LittleEndian.putShort(bytes, length + Long.BYTES, ninthByte | (topBit << Byte.SIZE));
    length += Long.BYTES + 1 + topBit;
  }

  private void growArray(int byteCount) {
    int doubledCapacity = (int) Math.min(2L * bytes.length, MAX_ARRAY_LENGTH);
    bytes = Arrays.copyOf(bytes, Math.max(Math.addExact(length, byteCount), doubledCapacity));
  }
}
