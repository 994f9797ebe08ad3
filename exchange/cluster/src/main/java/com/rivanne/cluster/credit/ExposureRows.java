package com.rivanne.cluster.credit;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * Writes and reads one value for each of a firm's three exposures, for ascending firms. A row is
 * the difference from the previous firm as a varint, and three signed varints. Not thread-safe.
 */
public final class ExposureRows {
  /** The index of the gross exposure. That of a net one is {@link #NET} plus its side's code. */
  public static final int GROSS = 0;

  public static final int NET = 1;
  public static final int EXPOSURE_COUNT = 3;

  private final ByteWriter rows = new ByteWriter();
  private int lastFirm;

  /** Receives rows in order of their firms. */
  @FunctionalInterface
  public interface Visitor {
    /** The next row reuses {@code values}. */
    void visitRow(int firm, long[] values);
  }

  public static void visitRows(byte[] encoded, Visitor visitor) {
    ByteReader reader = new ByteReader(encoded);
    long[] values = new long[EXPOSURE_COUNT];
    for (int firm = 0; reader.hasRemaining(); ) {
      firm += reader.readVarInt();
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        values[exposure] = reader.readSignedVarLong();
      }
      visitor.visitRow(firm, values);
    }
  }

  public void addRow(int firm, long[] values) {
    rows.writeVarInt(firm - lastFirm);
    lastFirm = firm;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      rows.writeSignedVarLong(values[exposure]);
    }
  }

  /** Returns the encoded rows, and starts again without any. */
  public byte[] takeRows() {
    byte[] encoded = rows.toByteArray();
    rows.clear();
    lastFirm = 0;
    return encoded;
  }
}
