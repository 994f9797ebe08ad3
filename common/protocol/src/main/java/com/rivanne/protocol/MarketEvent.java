package com.rivanne.protocol;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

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
  private static final int NO_AGGRESSOR = 1 << 5;
  private static final int PHASE_MASK = 0b11;
  private static final int AUCTION_TYPE_SHIFT = 6;
  // The fifth phase exceeds two bits. A reader that does not know it sees CLOSED.
  private static final int DELISTED_BITS =
      (TradingPhase.CLOSED.getCode() << SIDE_SHIFT) | (1 << AUCTION_TYPE_SHIFT);
  private static final Kind[] KINDS = Kind.values();

  /** The ordinal is the code on the wire, so only append constants. */
  public enum Kind {
    /** The new total quantity at a price; 0 removes the level. */
    LEVEL,
    /** A trade, whose side is the aggressor's if it has one. */
    TRADE,
    /**
     * The reader discards its book. The quantity is the sequence of the instrument's last trade.
     */
    SNAPSHOT_START,
    SNAPSHOT_LEVEL,
    /** The reader's book is complete. */
    SNAPSHOT_END,
    /** Replaces the instrument's {@link TradingState}, which a snapshot's start has reset. */
    STATE,
    /** The buy side of an {@link AuctionIndication}. {@link #INDICATION_SELL} follows at once. */
    INDICATION_BUY,
    /** The sell side, which completes the indication. It holds until the auction phase ends. */
    INDICATION_SELL,
    /**
     * The price of the day's opening auction, or {@link Prices#NONE}. A snapshot's start resets it.
     */
    OPENING_PRICE,
    /** The latest {@link ClosingPrice}. A snapshot's start resets it, and so does a price of 0. */
    CLOSING_PRICE,
    /** The reversal of an earlier trade, with that trade's sequence, price and quantity. */
    BUST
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
    AuctionType auctionType = state.auctionType();
    // The phase replaces the side.
    addAttributes(
        writer,
        (state.phase() == TradingPhase.DELISTED
                ? DELISTED_BITS
                : state.phase().getCode() << SIDE_SHIFT)
            | (auctionType == null ? 0 : auctionType.getCode() << AUCTION_TYPE_SHIFT));
  }

  /** {@code aggressorSide} is null for a trade of an auction. */
  public static void appendTrade(
      ByteWriter writer,
      int instrumentId,
      long fillSequence,
      @Nullable Side aggressorSide,
      long price,
      long quantity,
      long timeUs) {
    Side side = aggressorSide == null ? Side.BUY : aggressorSide;
    appendTo(writer, Kind.TRADE, instrumentId, fillSequence, side, price, quantity, timeUs);
    addAttributes(writer, aggressorSide == null ? NO_AGGRESSOR : 0);
  }

  public static void appendBust(
      ByteWriter writer,
      int instrumentId,
      long fillSequence,
      long price,
      long quantity,
      long timeUs) {
    appendTo(writer, Kind.BUST, instrumentId, fillSequence, Side.BUY, price, quantity, timeUs);
  }

  /** Appends two events, which must stay in one frame. */
  public static void appendIndication(
      ByteWriter writer,
      int instrumentId,
      long sequence,
      AuctionIndication indication,
      long timeUs) {
    appendTo(
        writer,
        Kind.INDICATION_BUY,
        instrumentId,
        sequence,
        Side.BUY,
        indication.buyPrice(),
        indication.buyQuantity(),
        timeUs);
    appendTo(
        writer,
        Kind.INDICATION_SELL,
        instrumentId,
        sequence,
        Side.SELL,
        indication.sellPrice(),
        indication.sellQuantity(),
        timeUs);
  }

  public static void appendOpeningPrice(
      ByteWriter writer, int instrumentId, long sequence, long price, long timeUs) {
    appendTo(writer, Kind.OPENING_PRICE, instrumentId, sequence, Side.BUY, price, 0, timeUs);
  }

  public static void appendClosingPrice(
      ByteWriter writer,
      int instrumentId,
      long sequence,
      @Nullable ClosingPrice closingPrice,
      long timeUs) {
    long price = closingPrice == null ? Prices.NONE : closingPrice.price();
    appendTo(writer, Kind.CLOSING_PRICE, instrumentId, sequence, Side.BUY, price, 0, timeUs);
    addAttributes(writer, closingPrice == null ? 0 : closingPrice.source().getCode() << SIDE_SHIFT);
  }

  private static void addAttributes(ByteWriter writer, int bits) {
    writer.getArray()[writer.getLength() - ENCODED_BYTES + ATTRIBUTES_OFFSET] |= (byte) bits;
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

  /** Returns the side of a trade's incoming order, or null for a trade of an auction. */
  public @Nullable Side getAggressorSide() {
    return (getAttributes() & NO_AGGRESSOR) == 0 ? getSide() : null;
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
    TradingPhase phase =
        (getAttributes() & ~KIND_MASK) == DELISTED_BITS
            ? TradingPhase.DELISTED
            : TradingPhase.fromCode((getAttributes() >> SIDE_SHIFT) & PHASE_MASK);
    AuctionType auctionType =
        phase == TradingPhase.AUCTION
            ? AuctionType.fromCode(getAttributes() >> AUCTION_TYPE_SHIFT)
            : null;
    return new TradingState(phase, auctionType, getPrice(), getQuantity());
  }

  /** Returns the content of a {@link Kind#CLOSING_PRICE} event, or null if a bust left none. */
  public @Nullable ClosingPrice getClosingPrice() {
    return getPrice() == Prices.NONE
        ? null
        : new ClosingPrice(getPrice(), ClosingPriceSource.fromCode(getAttributes() >> SIDE_SHIFT));
  }

  private int getAttributes() {
    return Byte.toUnsignedInt(bytes[offset + ATTRIBUTES_OFFSET]);
  }
}
