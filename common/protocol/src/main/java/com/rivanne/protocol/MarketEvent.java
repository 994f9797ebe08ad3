package com.rivanne.protocol;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;

/**
 * A reusable view of one encoded market data event. The layout is that of an element of the
 * schema's {@code MarketData.events}. Leaders write it, and gateways copy it unchanged. Not
 * thread-safe.
 */
public final class MarketEvent {
  /** The price of a snapshot's start that has a trade count. Release 0.2.0 sends 0 and no count. */
  public static final long HAS_TRADE_COUNT = 1;

  public static final int ENCODED_BYTES = 35;

  private static final int SEQUENCE_OFFSET = 0;
  private static final int PRICE_OFFSET = 8;
  private static final int QUANTITY_OFFSET = 16;
  private static final int INSTRUMENT_OFFSET = 24;
  private static final int ATTRIBUTES_OFFSET = 26;
  private static final int TIME_OFFSET = 27;
  private static final int KIND_MASK = 0b1111;
  private static final int SIDE_SHIFT = 4;
  private static final Kind[] KINDS = Kind.values();

  /** The ordinal is the code on the wire, so only append constants. */
  public enum Kind {
    /** The new total quantity at a price; 0 removes the level. */
    LEVEL,
    /** A trade, whose side is the aggressor's. */
    TRADE,
    /**
     * The reader discards its book. The quantity is the sequence of the instrument's last trade.
     */
    SNAPSHOT_START,
    SNAPSHOT_LEVEL,
    /** The reader's book is complete. */
    SNAPSHOT_END,
    /** Replaces the instrument's {@link TradingState}, which a snapshot's start has reset. */
    STATE
  }

  private byte[] bytes = {};
  private int offset;
  private int length;

  public static void appendTo(
      ByteWriter writer,
      Kind kind,
      int instrumentId,
      long sequence,
      Side side,
      long price,
      long quantity,
      long timeUs) {
    int start = writer.reserveBytes(ENCODED_BYTES);
    byte[] target = writer.getArray();
    LittleEndian.putLong(target, start + SEQUENCE_OFFSET, sequence);
    LittleEndian.putLong(target, start + PRICE_OFFSET, price);
    LittleEndian.putLong(target, start + QUANTITY_OFFSET, quantity);
    LittleEndian.putShort(target, start + INSTRUMENT_OFFSET, instrumentId);
    LittleEndian.putLong(target, start + TIME_OFFSET, timeUs);
    target[start + ATTRIBUTES_OFFSET] = (byte) (kind.ordinal() | (side.getCode() << SIDE_SHIFT));
  }

  public static void appendState(
      ByteWriter writer, int instrumentId, long sequence, TradingState state, long timeUs) {
    appendTo(
        writer,
        Kind.STATE,
        instrumentId,
        sequence,
        Side.BUY,
        state.lowerPrice(),
        state.upperPrice(),
        timeUs);
    // The phase replaces the side.
    int attributesOffset = writer.getLength() - ENCODED_BYTES + ATTRIBUTES_OFFSET;
    writer.getArray()[attributesOffset] |= (byte) (state.phase().getCode() << SIDE_SHIFT);
  }

  public MarketEvent wrap(byte[] source, int sourceOffset, int byteCount) {
    length = byteCount;
    bytes = source;
    offset = sourceOffset;
    return this;
  }

  public void copyTo(ByteWriter writer) {
    writer.writeBytes(bytes, offset, ENCODED_BYTES);
  }

  public Kind getKind() {
    return EnumCodes.getConstant(KINDS, bytes[offset + ATTRIBUTES_OFFSET] & KIND_MASK);
  }

  public int getInstrumentId() {
    return LittleEndian.getUnsignedShort(bytes, offset + INSTRUMENT_OFFSET);
  }

  /** Returns the number of a trade in its instrument, or else the book's number of changes. */
  public long getSequence() {
    return LittleEndian.getLong(bytes, offset + SEQUENCE_OFFSET);
  }

  public Side getSide() {
    return Side.fromCode((bytes[offset + ATTRIBUTES_OFFSET] >> SIDE_SHIFT) & 1);
  }

  /** Returns the price in units of 0.0001. */
  public long getPrice() {
    return LittleEndian.getLong(bytes, offset + PRICE_OFFSET);
  }

  public long getQuantity() {
    return LittleEndian.getLong(bytes, offset + QUANTITY_OFFSET);
  }

  /** Returns when the event happened, or a snapshot was read; see {@link Timestamps}. */
  public long getTimeUs() {
    return length < ENCODED_BYTES
        ? Timestamps.NONE
        : LittleEndian.getLong(bytes, offset + TIME_OFFSET);
  }

  /** Returns the content of a {@link Kind#STATE} event. */
  public TradingState getState() {
    int phaseCode = Byte.toUnsignedInt(bytes[offset + ATTRIBUTES_OFFSET]) >> SIDE_SHIFT;
    return new TradingState(TradingPhase.fromCode(phaseCode), getPrice(), getQuantity());
  }
}
