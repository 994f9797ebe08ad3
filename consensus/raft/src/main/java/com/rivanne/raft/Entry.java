package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;

/**
 * A log entry, whose payload is {@code length} bytes of {@code array} from {@code offset}.
 *
 * <p>The array is usually borrowed from a page of the log or a receive buffer, and both are reused.
 * Nobody may change it, and a method that keeps an entry beyond its own return must keep a {@link
 * #copy}.
 */
public record Entry(long term, EntryType type, byte[] array, int offset, int length) {
  private static final EntryType[] TYPES = EntryType.values();

  public Entry(long term, EntryType type, byte[] payload) {
    this(term, type, payload, 0, payload.length);
  }

  /** Returns an entry that borrows the array of {@code reader}. */
  public static Entry readFrom(ByteReader reader) {
    long term = reader.readVarLong();
    EntryType type = reader.readEnum(TYPES);
    int length = reader.readVarInt();
    return new Entry(term, type, reader.getArray(), reader.skipBytes(length), length);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(term);
    writer.writeByte(type.ordinal());
    writer.writeVarInt(length);
    writer.writeBytes(array, offset, length);
  }

  /** Returns an equivalent entry that owns its array. */
  public Entry copy() {
    return new Entry(term, type, copyPayload());
  }

  public byte[] copyPayload() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }
}
