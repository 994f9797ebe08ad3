package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/** The epochs after {@code afterEpoch} through {@code throughEpoch}. Ordered by start, then end. */
record EpochSpan(long afterEpoch, long throughEpoch) implements Comparable<EpochSpan> {
  @Override
  public int compareTo(EpochSpan other) {
    int order = Long.compare(afterEpoch, other.afterEpoch);
    return order != 0 ? order : Long.compare(throughEpoch, other.throughEpoch);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(afterEpoch);
    writer.writeVarLong(throughEpoch);
  }

  static EpochSpan readFrom(ByteReader reader) {
    return new EpochSpan(reader.readVarLong(), reader.readVarLong());
  }
}
