package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;

/**
 * A position in the settled nets, which are ordered by epoch and then by firm. It lies just before
 * the rows of {@code firm} in {@code epoch}.
 */
public record NetsPosition(long epoch, int firm) implements Comparable<NetsPosition> {
  public static NetsPosition atStartOf(long epoch) {
    return new NetsPosition(epoch, 0);
  }

  @Override
  public int compareTo(NetsPosition other) {
    int order = Long.compare(epoch, other.epoch);
    return order != 0 ? order : Integer.compare(firm, other.firm);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(epoch);
    writer.writeVarInt(firm);
  }

  public static NetsPosition readFrom(ByteReader reader) {
    long epoch = reader.readVarLong();
    if (epoch < 0) {
      throw new MalformedDataException("epoch " + epoch + " is negative");
    }
    return new NetsPosition(epoch, reader.readVarInt());
  }
}
