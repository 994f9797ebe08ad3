package com.rivanne.cluster;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.HexFormat;

/** A SHA-256 value that covers an epoch and, through the chain, every epoch before it. */
public record EpochHash(long word0, long word1, long word2, long word3) {
  /** The hash of a ledger that has settled no fill. */
  public static final EpochHash INITIAL = new EpochHash(0, 0, 0, 0);

  public void writeTo(ByteWriter writer) {
    writer.writeLong(word0);
    writer.writeLong(word1);
    writer.writeLong(word2);
    writer.writeLong(word3);
  }

  public static EpochHash readFrom(ByteReader reader) {
    return new EpochHash(
        reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong());
  }

  /** Returns the 64 hexadecimal digits. */
  @Override
  public String toString() {
    ByteWriter bytes = new ByteWriter();
    writeTo(bytes);
    return HexFormat.of().formatHex(bytes.toByteArray());
  }
}
