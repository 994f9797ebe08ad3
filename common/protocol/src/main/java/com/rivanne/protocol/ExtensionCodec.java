package com.rivanne.protocol;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;

/**
 * The encoding of a request's {@linkplain ExtensionField extension}, on the wire and in the log.
 *
 * <pre>
 * extension = byteCount:u8 (tag:u8 value:varint)*, by ascending tag
 * </pre>
 */
public final class ExtensionCodec {
  /** The bit that announces an extension, in a byte with {@link OrderRequest#getOptions}. */
  public static final int OPTIONS_FLAG = 1 << 3;

  private ExtensionCodec() {}

  /** Returns the options of {@code request}, with {@link #OPTIONS_FLAG} if it has an extension. */
  public static int getFlaggedOptions(OrderRequest request) {
    return request.getOptions() | (request.hasExtension() ? OPTIONS_FLAG : 0);
  }

  /** Writes nothing if {@code request} has no extension. */
  public static void writeExtension(ByteWriter writer, OrderRequest request) {
    if (!request.hasExtension()) {
      return;
    }
    int lengthOffset = writer.reserveBytes(1);
    for (int tag = 0; tag < ExtensionField.COUNT; tag++) {
      long value = request.getExtensionValue(ExtensionField.fromTag(tag));
      if (value != 0) {
        writer.writeByte(tag);
        writer.writeVarLong(value);
      }
    }
    writer.getArray()[lengthOffset] = (byte) (writer.getLength() - lengthOffset - 1);
  }

  /**
   * Sets the options of {@code request}, and reads its extension if they announce one. An unknown
   * tag is an error, because it may be a term of the order.
   */
  public static void readOptions(int flaggedOptions, ByteReader reader, OrderRequest request) {
    request.setOptions(flaggedOptions & ~OPTIONS_FLAG);
    if ((flaggedOptions & OPTIONS_FLAG) != 0) {
      readExtension(reader, request);
    }
  }

  private static void readExtension(ByteReader reader, OrderRequest request) {
    int byteCount = reader.readByte();
    int endOffset = reader.getPosition() + byteCount;
    int previousTag = -1;
    while (reader.getPosition() < endOffset) {
      int tag = reader.readByte();
      if (tag <= previousTag) {
        throw new MalformedDataException("extension has tag " + tag + " after tag " + previousTag);
      }
      request.setExtensionValue(ExtensionField.fromTag(tag), reader.readVarLong());
      previousTag = tag;
    }
    if (reader.getPosition() != endOffset) {
      throw new MalformedDataException("extension's last value exceeds its byteCount " + byteCount);
    }
  }
}
