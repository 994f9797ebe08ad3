package com.rivanne.protocol.buffer;

import com.rivanne.codec.LittleEndian;
import java.nio.ByteOrder;
import java.util.Objects;

/**
 * A bounds-checked view of a range of an array, under the generated SBE codecs. It replaces
 * Agrona's buffers, which all call {@code sun.misc.Unsafe}. The codecs pass the schema's byte order
 * to each method, and that is always little-endian. Not thread-safe.
 */
public final class WireBuffer {
  private byte[] bytes;
  private int startOffset;
  private int capacity;

  public WireBuffer(byte[] bytes) {
    this.bytes = bytes;
    capacity = bytes.length;
  }

  @SuppressWarnings("ReferenceEquality")
  public void wrap(byte[] source, int offset, int length) {
    startOffset = Objects.checkFromIndexSize(offset, length, source.length);
    capacity = length;
    // Skips the write barrier for consecutive frames of one array.
    if (bytes != source) {
      bytes = source;
    }
  }

  public void wrap(WireBuffer source, int index, int length) {
    wrap(source.bytes, source.toOffset(index, length), length);
  }

  public byte[] getArray() {
    return bytes;
  }

  public byte getByte(int index) {
    return bytes[toOffset(index, Byte.BYTES)];
  }

  public short getShort(int index, ByteOrder order) {
    return (short) LittleEndian.getUnsignedShort(bytes, toOffset(index, Short.BYTES));
  }

  public int getInt(int index, ByteOrder order) {
    return LittleEndian.getInt(bytes, toOffset(index, Integer.BYTES));
  }

  public long getLong(int index, ByteOrder order) {
    return LittleEndian.getLong(bytes, toOffset(index, Long.BYTES));
  }

  public void getBytes(int index, byte[] target, int targetOffset, int length) {
    System.arraycopy(bytes, toOffset(index, length), target, targetOffset, length);
  }

  public void getBytes(int index, WireBuffer target, int targetIndex, int length) {
    target.putBytes(targetIndex, this, index, length);
  }

  public void putByte(int index, byte value) {
    bytes[toOffset(index, Byte.BYTES)] = value;
  }

  public void putShort(int index, short value, ByteOrder order) {
    LittleEndian.putShort(bytes, toOffset(index, Short.BYTES), value);
  }

  public void putInt(int index, int value, ByteOrder order) {
    LittleEndian.putInt(bytes, toOffset(index, Integer.BYTES), value);
  }

  public void putLong(int index, long value, ByteOrder order) {
    LittleEndian.putLong(bytes, toOffset(index, Long.BYTES), value);
  }

  public void putBytes(int index, byte[] source, int sourceOffset, int length) {
    System.arraycopy(source, sourceOffset, bytes, toOffset(index, length), length);
  }

  public void putBytes(int index, WireBuffer source, int sourceIndex, int length) {
    putBytes(index, source.bytes, source.toOffset(sourceIndex, length), length);
  }

  private int toOffset(int index, int length) {
    return startOffset + Objects.checkFromIndexSize(index, length, capacity);
  }
}
