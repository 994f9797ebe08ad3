package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.NetChange;
import java.math.BigInteger;

/**
 * Decodes the output of {@link NetsWriter} without allocating. Reusable and not thread-safe.
 *
 * <pre>{@code
 * reader.wrap(slice.rows());
 * while (reader.nextFirm()) {
 *   while (reader.nextRow()) {
 *     print(reader.getFirm(), reader.getAsset(), reader.getChange());
 *   }
 * }
 * }</pre>
 *
 * <p>Firms ascend. A firm's cash comes first, then its instruments by shard and ID. No change is
 * zero.
 */
public final class NetsReader {
  /** The asset of a cash row, whose change is in units of 0.0001. */
  public static final int CASH = NetChange.CASH;

  private static final int AMOUNT_BITS = 128;
  private static final long CONTINUATION_FLAGS = 0x8080_8080_8080_8080L;

  private final ByteReader reader = new ByteReader();
  private int groupOffset;
  private int positionsOffset;
  private int groupEndOffset;
  private boolean cashPending;
  private int firm;
  private int asset;
  private long changeHigh;
  private long changeLow;

  public NetsReader wrap(byte[] rows) {
    return wrap(rows, 0, rows.length);
  }

  public NetsReader wrap(byte[] rows, int offset, int length) {
    reader.wrap(rows, offset, length);
    groupEndOffset = offset;
    cashPending = false;
    return this;
  }

  /**
   * Moves to the next firm, skipping unread rows in constant time. Until {@link #nextRow} is
   * called, the change is that firm's cash, which may be zero.
   */
  public boolean nextFirm() {
    reader.skipBytes(groupEndOffset - reader.getPosition());
    if (!reader.hasRemaining()) {
      return false;
    }
    groupOffset = groupEndOffset;
    firm = readKeyAndChange();
    asset = CASH;
    cashPending = (changeHigh | changeLow) != 0;
    int positionBytes = reader.readCount();
    positionsOffset = reader.getPosition();
    groupEndOffset = positionsOffset + positionBytes;
    return true;
  }

  /** Moves back to the start of the current firm. */
  public void rewindFirm() {
    int endOffset = reader.getPosition() + reader.getRemaining();
    wrap(reader.getArray(), groupOffset, endOffset - groupOffset).nextFirm();
  }

  /** Moves to the current firm's next row. */
  public boolean nextRow() {
    if (cashPending) {
      cashPending = false;
      return true;
    }
    if (reader.getPosition() >= groupEndOffset) {
      return false;
    }
    asset = readKeyAndChange();
    return true;
  }

  public int getFirm() {
    return firm;
  }

  /** Returns {@link #CASH} or an instrument ID. */
  public int getAsset() {
    return asset;
  }

  /** Returns the upper 64 bits of the change in two's complement. */
  public long getChangeHigh() {
    return changeHigh;
  }

  /** Returns the lower 64 bits of the change in two's complement. */
  public long getChangeLow() {
    return changeLow;
  }

  /** Returns the change as a new object. */
  public BigInteger getChange() {
    return NetChange.joinHalves(changeHigh, changeLow);
  }

  /** Returns the offset in the wrapped array at which the current firm's group starts. */
  public int getGroupOffset() {
    return groupOffset;
  }

  /** Returns the offset of the current firm's positions, which extend to the end of its group. */
  public int getPositionsOffset() {
    return positionsOffset;
  }

  public int getGroupEndOffset() {
    return groupEndOffset;
  }

  /** Reads a firm or an asset, which it returns, and the change that follows. */
  private int readKeyAndChange() {
    if (!hasShortVarints(2)) {
      int key = reader.readVarInt();
      readChange();
      return key;
    }
    int key = ByteReader.toInt(reader.readVarLongPair());
    changeLow = (reader.getSecondValue() >>> 1) ^ -(reader.getSecondValue() & 1);
    changeHigh = Int128.extendSign(changeLow);
    return key;
  }

  private void readChange() {
    if (hasShortVarints(1)) {
      changeLow = reader.readSignedVarLong();
      changeHigh = changeLow >> (Long.SIZE - 1);
    } else {
      readWideChange();
    }
  }

  /** Returns whether the next {@code count} varints are known to end within eight bytes. */
  private boolean hasShortVarints(int count) {
    byte[] bytes = reader.getArray();
    return reader.getPosition() <= bytes.length - Long.BYTES
        && Long.bitCount(~LittleEndian.getLong(bytes, reader.getPosition()) & CONTINUATION_FLAGS)
            >= count;
  }

  private void readWideChange() {
    long zigzagHigh = 0;
    long zigzagLow = 0;
    for (int shift = 0; shift < AMOUNT_BITS; shift += 7) {
      int next = reader.readByte();
      long bits = next & 0x7F;
      if (shift >= Long.SIZE) {
        zigzagHigh |= bits << (shift - Long.SIZE);
      } else {
        zigzagLow |= bits << shift;
        zigzagHigh = (bits >>> 1) >>> (Long.SIZE - 1 - shift);
      }
      if (next < 0x80) {
        long sign = -(zigzagLow & 1);
        changeLow = ((zigzagLow >>> 1) | (zigzagHigh << 63)) ^ sign;
        changeHigh = (zigzagHigh >>> 1) ^ sign;
        return;
      }
    }
    throw new MalformedDataException("an amount of firm " + firm + " exceeds 128 bits");
  }
}
