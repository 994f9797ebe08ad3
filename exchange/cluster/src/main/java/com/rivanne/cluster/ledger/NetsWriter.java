package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteWriter;
import java.util.Arrays;

/**
 * Encodes net changes by firm. Pages, rollups and the hashes of epochs use this encoding:
 *
 * <pre>
 * rows     = group*
 * group    = firm:varint cash:amount positionBytes:varint position*
 * position = instrumentId:varint change:amount
 * amount   = a signed 128-bit integer as a zigzag varint
 * </pre>
 *
 * <p>No value depends on an earlier one, so groups and positions are merged and filtered by copying
 * their bytes. {@link NetsReader} decodes the output.
 */
public final class NetsWriter {
  private NetsWriter() {}

  /** Starts a group. The caller appends exactly {@code positionBytes} bytes of positions. */
  public static void writeGroupHeader(
      ByteWriter rows, int firm, long cashHigh, long cashLow, int positionBytes) {
    rows.writeVarInt(firm);
    writeAmount(rows, cashHigh, cashLow);
    rows.writeVarInt(positionBytes);
  }

  /**
   * Starts a group whose positions are not encoded yet. The caller appends them, and then passes
   * the result to {@link #finishGroup}.
   */
  public static int startGroup(ByteWriter rows, int firm, long cash) {
    rows.writeVarLongPair(firm, (cash << 1) ^ Int128.extendSign(cash));
    return rows.reserveBytes(1) + 1;
  }

  /** Writes the length of the positions before them, and moves them if it needs several bytes. */
  public static void finishGroup(ByteWriter rows, int positionsOffset) {
    int positionBytes = rows.getLength() - positionsOffset;
    if (positionBytes <= Byte.MAX_VALUE) {
      rows.getArray()[positionsOffset - 1] = (byte) positionBytes;
      return;
    }
    byte[] positions = Arrays.copyOfRange(rows.getArray(), positionsOffset, rows.getLength());
    rows.truncate(positionsOffset - 1);
    rows.writeByteArray(positions);
  }

  public static void writePosition(
      ByteWriter positions, int instrumentId, long changeHigh, long changeLow) {
    positions.writeVarInt(instrumentId);
    writeAmount(positions, changeHigh, changeLow);
  }

  /** Writes a position whose change fits 64 bits, and is already in zigzag encoding. */
  public static void writeZigzagPosition(
      ByteWriter positions, int instrumentId, long zigzagChange) {
    positions.writeVarLongPair(instrumentId, zigzagChange);
  }

  private static void writeAmount(ByteWriter writer, long high, long low) {
    long sign = Int128.extendSign(high);
    long zigzagHigh = ((high << 1) | (low >>> 63)) ^ sign;
    long zigzagLow = (low << 1) ^ sign;
    while (zigzagHigh != 0) {
      writer.writeByte((int) zigzagLow | 0x80);
      zigzagLow = (zigzagLow >>> 7) | (zigzagHigh << 57);
      zigzagHigh >>>= 7;
    }
    writer.writeVarLong(zigzagLow);
  }
}
