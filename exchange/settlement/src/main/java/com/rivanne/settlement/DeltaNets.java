package com.rivanne.settlement;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;

/**
 * The nets of one delta as a shard sends them, read in place. A row is the change of one firm's
 * position in one instrument, and the cash that it paid or received for that. Immutable.
 *
 * <pre>
 * nets   = layout bucketCount:varint bucketEndIndex:varint* row* padding:8 bytes
 * layout = maxFirm:varint maxInstrumentId:varint quantityBytes:byte cashBytes:byte split:boolean
 * row    = key quantity cash     little-endian, and as wide as in every other row
 * </pre>
 *
 * <p>A key is the firm above the instrument ID. Rows are grouped into at most 64 buckets of
 * consecutive firms, and ordered by instrument within a bucket. So the ledger's workers each read a
 * range of firms from all deltas, without a pass over the whole epoch.
 */
final class DeltaNets {
  private static final int MAX_BUCKET_COUNT_BITS = 6;

  private final byte[] bytes;
  private final Layout layout;
  private final int[] startIndexesByBucket;
  private final int rowsOffset;

  /**
   * The bounds of a delta's values, which determine its buckets and the widths of its fields.
   *
   * @param split whether a firm may have several rows for one instrument, which are then adjacent
   *     among its rows
   */
  record Layout(int maxFirm, int maxInstrumentId, int quantityBytes, int cashBytes, boolean split) {
    /** A bucket has 2 to the power of this many firms. */
    int getBucketBits() {
      return Math.max(0, countBits(maxFirm) - MAX_BUCKET_COUNT_BITS);
    }

    int getInstrumentBits() {
      return countBits(maxInstrumentId);
    }

    int getKeyBytes() {
      return Math.ceilDiv(countBits(maxFirm | 1) + getInstrumentBits(), Byte.SIZE);
    }

    int getRowBytes() {
      return getKeyBytes() + quantityBytes + cashBytes;
    }

    /** Returns the width of signed values whose zigzag encodings have only {@code zigzagBits}. */
    static int countSignedBytes(long zigzagBits) {
      return Math.ceilDiv(countBits(zigzagBits | 1), Byte.SIZE);
    }

    private static int countBits(long value) {
      return Long.SIZE - Long.numberOfLeadingZeros(value);
    }
  }

  DeltaNets(byte[] bytes) {
    this.bytes = bytes;
    ByteReader reader = new ByteReader(bytes);
    layout =
        new Layout(
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readByte(),
            reader.readByte(),
            reader.readBoolean());
    startIndexesByBucket = new int[reader.readCount() + 1];
    for (int bucket = 1; bucket < startIndexesByBucket.length; bucket++) {
      startIndexesByBucket[bucket] = reader.readVarInt();
    }
    rowsOffset = reader.getPosition();
  }

  /** Returns the encoding of nets whose rows, at its end and before the padding, are still zero. */
  static byte[] createEncoding(Layout layout, int[] endIndexesByBucket) {
    ByteWriter header = new ByteWriter();
    header.writeVarInt(layout.maxFirm());
    header.writeVarInt(layout.maxInstrumentId());
    header.writeByte(layout.quantityBytes());
    header.writeByte(layout.cashBytes());
    header.writeBoolean(layout.split());
    header.writeVarInt(endIndexesByBucket.length);
    for (int endIndex : endIndexesByBucket) {
      header.writeVarInt(endIndex);
    }
    int rowCount = endIndexesByBucket[endIndexesByBucket.length - 1];
    int rowBytes = Math.multiplyExact(rowCount, layout.getRowBytes());
    byte[] encoding = new byte[header.getLength() + rowBytes + Long.BYTES];
    System.arraycopy(header.getArray(), 0, encoding, 0, header.getLength());
    return encoding;
  }

  Layout getLayout() {
    return layout;
  }

  /** Returns the number of rows before {@code firm}, at which a bucket must start. */
  int countRowsBefore(int firm) {
    int bucket = firm >>> layout.getBucketBits();
    return startIndexesByBucket[Math.min(bucket, startIndexesByBucket.length - 1)];
  }

  /**
   * Reads the rows of the firms from {@code startFirm} to before {@code endFirm}. Adds each one's
   * cash at {@code firm - startFirm}, and counts a change of position at the next index.
   */
  void sumRows(int startFirm, int endFirm, Int128Sums cash, int[] positionCounts) {
    int keyBytes = layout.getKeyBytes();
    int instrumentBits = layout.getInstrumentBits();
    int quantityBytes = layout.quantityBytes();
    int cashBytes = layout.cashBytes();
    int rowBytes = layout.getRowBytes();
    int endOffset = getOffset(endFirm);
    for (int offset = getOffset(startFirm); offset < endOffset; offset += rowBytes) {
      int index = (int) (readUnsigned(offset, keyBytes) >>> instrumentBits) - startFirm;
      long quantity = readUnsigned(offset + keyBytes, quantityBytes);
      positionCounts[index + 1] += (int) (-quantity >>> (Long.SIZE - 1));
      cash.addValue(index, readSigned(offset + keyBytes + quantityBytes, cashBytes));
    }
  }

  /**
   * Copies each change of position that {@link #sumRows} has counted to the index in {@code
   * positions} that {@code targetIndexes} has instead of its count, and advances that.
   */
  void scatterPositions(int startFirm, int endFirm, int[] targetIndexes, long[] positions) {
    int keyBytes = layout.getKeyBytes();
    int instrumentBits = layout.getInstrumentBits();
    int quantityBytes = layout.quantityBytes();
    int rowBytes = layout.getRowBytes();
    int endOffset = getOffset(endFirm);
    for (int offset = getOffset(startFirm); offset < endOffset; offset += rowBytes) {
      long key = readUnsigned(offset, keyBytes);
      long quantity = readSigned(offset + keyBytes, quantityBytes);
      if (quantity != 0) {
        int instrumentId = (int) key & ((1 << instrumentBits) - 1);
        positions[targetIndexes[(int) (key >>> instrumentBits) - startFirm + 1]++] =
            FirmRows.joinPosition(instrumentId, Zigzag.encodeValue(quantity));
      }
    }
  }

  private int getOffset(int firm) {
    return rowsOffset + countRowsBefore(firm) * layout.getRowBytes();
  }

  private long readUnsigned(int offset, int byteCount) {
    return LittleEndian.getLong(bytes, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * byteCount));
  }

  private long readSigned(int offset, int byteCount) {
    int unusedBits = Long.SIZE - Byte.SIZE * byteCount;
    return LittleEndian.getLong(bytes, offset) << unusedBits >> unusedBits;
  }
}
