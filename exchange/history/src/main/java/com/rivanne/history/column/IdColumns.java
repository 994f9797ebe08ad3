package com.rivanne.history.column;

import com.rivanne.codec.ByteReader;

/** The readers of the parts of one list that {@link IdColumnWriter} packed. Not thread-safe. */
public record IdColumns(
    ColumnReader firms,
    ColumnReader firstNumbers,
    ColumnReader numberChanges,
    ColumnReader prefixLengths,
    ColumnReader suffixLengths,
    ByteReader suffixes) {
  /** Consumes one list of {@code source}. */
  public static IdColumns readFrom(ByteReader source) {
    return new IdColumns(
        new ColumnReader(source),
        new ColumnReader(source),
        new ColumnReader(source),
        new ColumnReader(source),
        new ColumnReader(source),
        readSuffixes(source));
  }

  /** Returns the ID that follows {@code number} by a value of {@link #numberChanges}. */
  static long addChange(long number, long zigzag) {
    return (number + ((zigzag >>> 1) ^ -(zigzag & 1))) & Long.MAX_VALUE;
  }

  static ByteReader readSuffixes(ByteReader source) {
    int byteCount = source.readVarInt();
    return new ByteReader(source.getArray(), source.skipBytes(byteCount), byteCount);
  }
}
