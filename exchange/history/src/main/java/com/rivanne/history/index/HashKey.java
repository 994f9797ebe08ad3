package com.rivanne.history.index;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.random.RandomGenerator;

/** The 128-bit secret of a shard's {@link KeyHasher}. */
public record HashKey(long firstWord, long secondWord) {
  public static HashKey generateKey(RandomGenerator random) {
    return new HashKey(random.nextLong(), random.nextLong());
  }

  public static HashKey readFrom(ByteReader reader) {
    return new HashKey(reader.readLong(), reader.readLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(firstWord);
    writer.writeLong(secondWord);
  }
}
