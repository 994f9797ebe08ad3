package com.rivanne.protocol;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable holder of one request of any {@link Action}. Not thread-safe. Setters do not check the
 * venue's limits, because the shard decides every rejection.
 */
public final class OrderRequest {
  private static final int ACTION_MASK = 0b11;
  private static final int SIDE_SHIFT = 2;
  private static final int SELL = 1 << SIDE_SHIFT;
  private static final int ORDER_TYPE_SHIFT = 3;
  private static final int MARKET = 1 << ORDER_TYPE_SHIFT;
  private static final int TIME_IN_FORCE_SHIFT = 4;
  static final int TIME_IN_FORCE_MASK = 0b11 << TIME_IN_FORCE_SHIFT;
  private static final int FILL_OR_KILL = TimeInForce.FOK.getCode() << TIME_IN_FORCE_SHIFT;
  private static final int POST_ONLY = 1 << 6;
  private static final int ATTRIBUTES_MASK = 0x7F;

  // Options are the attributes that most requests lack. They take a byte only if one is set.
  private static final int OPTIONS_SHIFT = 8;
  private static final int OPTIONS_MASK = 0b111;
  private static final int SELF_TRADE_MASK = 0b11 << OPTIONS_SHIFT;
  private static final int ONE_SIDE = 0b100 << OPTIONS_SHIFT;
  // Marks an options byte. An attributes byte with these bits therefore always follows one.
  private static final int OPTIONS_PREFIX = TIME_IN_FORCE_MASK;
  private static final int MAX_INLINE_TIME_IN_FORCE = TIME_IN_FORCE_MASK >> TIME_IN_FORCE_SHIFT;

  private static final int HAS_EXTENSION = ExtensionCodec.OPTIONS_FLAG << OPTIONS_SHIFT;
  private static final long[] EMPTY_EXTENSION = new long[ExtensionField.COUNT];

  private static final int DAY_SOURCE_SHIFT = 16;
  private static final int CALLER_SOURCE = DaySource.CALLER.getCode();
  private static final int TRANSACT_TIME_SOURCE = DaySource.TRANSACT_TIME.getCode();
  private static final int DAY_SOURCE_COUNT = DaySource.values().length;
  private static final int DAY_MASK = (1 << DAY_SOURCE_SHIFT) - 1;

  private final ClientOrderId clientOrderId = new ClientOrderId();
  private final ClientOrderId originalClientOrderId = new ClientOrderId();
  private int firm;
  private int instrumentId;
  private int dayStamp;
  // Packed, because storing an enum constant in a field costs a garbage collector's write barrier.
  private int attributes;
  private long price;
  private long quantity;
  // Indexed by tag, and valid only with HAS_EXTENSION. Allocated for the first extension.
  private long[] extension = {};

  /** Returns the holder of the request's own ID, which the caller may modify. */
  public ClientOrderId getClientOrderId() {
    return clientOrderId;
  }

  /** Returns the holder of the ID that a cancel or a replace names; empty for a new order. */
  public ClientOrderId getOriginalClientOrderId() {
    return originalClientOrderId;
  }

  public int getFirm() {
    return firm;
  }

  public OrderRequest setFirm(int value) {
    firm = value;
    return this;
  }

  /** Returns the instrument's 0-based index in the venue's list. */
  public int getInstrumentId() {
    return instrumentId;
  }

  public OrderRequest setInstrumentId(int value) {
    instrumentId = value;
    return this;
  }

  /** Returns the trading day on which the request was first sent, or 0 if none is set yet. */
  public int getTradingDay() {
    return dayStamp & DAY_MASK;
  }

  public DaySource getDaySource() {
    return DaySource.fromCode(dayStamp >>> DAY_SOURCE_SHIFT);
  }

  /** Returns whether the day's source is {@link DaySource#CALLER}. */
  public boolean isDatedByCaller() {
    return dayStamp >>> DAY_SOURCE_SHIFT == CALLER_SOURCE;
  }

  /** Returns whether the day's source is {@link DaySource#TRANSACT_TIME}. */
  public boolean isDatedByTransactTime() {
    return dayStamp >>> DAY_SOURCE_SHIFT == TRANSACT_TIME_SOURCE;
  }

  /** Names the day on which the request was first sent. With 0, the session supplies the day. */
  public OrderRequest setTradingDay(int day) {
    return setTradingDay(day, day == 0 ? DaySource.SESSION : DaySource.CALLER);
  }

  public OrderRequest setTradingDay(int day, DaySource source) {
    if ((day & ~DAY_MASK) != 0) {
      throw new IllegalArgumentException("day " + day + " is outside 0.." + DAY_MASK);
    }
    dayStamp = day | (source.getCode() << DAY_SOURCE_SHIFT);
    return this;
  }

  /** Packs the trading day (bits 0 to 15) and its source (16 and 17). */
  public int getDayStamp() {
    return dayStamp;
  }

  /** Unpacks the output of {@link #getDayStamp()}. */
  public OrderRequest setDayStamp(int value) {
    if (value >>> DAY_SOURCE_SHIFT >= DAY_SOURCE_COUNT) {
      throw new MalformedDataException("unknown DaySource code " + (value >>> DAY_SOURCE_SHIFT));
    }
    dayStamp = value;
    return this;
  }

  public Action getAction() {
    int code = attributes & ACTION_MASK;
    return code == 0 ? Action.NEW : Action.fromCode(code);
  }

  public OrderRequest setAction(Action value) {
    return setBits(ACTION_MASK, value.getCode());
  }

  /** Returns whether this is a cancel or a replace, which names an order. */
  public boolean hasOriginalId() {
    return countOriginalIds() != 0;
  }

  /** Returns whether this is a new order or a replace, which has a price and a quantity. */
  public boolean hasTerms() {
    // Both kinds of cancel have an odd code.
    return (attributes & 1) == 0;
  }

  /** Returns whether the request can trade or rest, and so is subject to back-pressure. */
  public boolean mayEnterOrder() {
    return hasTerms() && !isResolveOnly();
  }

  /** Returns {@link #hasOriginalId} as 0 or 1, without a branch. */
  public int countOriginalIds() {
    return countOriginalIds(attributes);
  }

  /** As above, for the output of {@link #getAttributes}. Ignores higher bits. */
  public static int countOriginalIds(int attributes) {
    // Only the codes of a cancel and a replace have two different bits.
    return (attributes ^ (attributes >> 1)) & 1;
  }

  /** Returns {@link #hasTerms} as 0 or 1, without a branch. */
  public int countTerms() {
    return countTerms(attributes);
  }

  /** As above, for the output of {@link #getAttributes}. Ignores higher bits. */
  public static int countTerms(int attributes) {
    return ~attributes & 1;
  }

  /** Returns whether the terms are those of a limit order for the day, which can rest. */
  public boolean canRest() {
    return (attributes & (MARKET | TIME_IN_FORCE_MASK)) == 0;
  }

  /** Returns {@link #canRest} as 0 or 1, without a branch. */
  public int countRestingTerms() {
    return ((attributes & (MARKET | TIME_IN_FORCE_MASK)) - 1) >>> 31;
  }

  /** Returns whether the time in force is {@code at_open} or {@code at_close}. */
  public boolean isAuctionOnly() {
    return (attributes & TIME_IN_FORCE_MASK) == TIME_IN_FORCE_MASK;
  }

  public boolean isFillOrKill() {
    return (attributes & TIME_IN_FORCE_MASK) == FILL_OR_KILL;
  }

  public Side getSide() {
    return Side.fromCode(getSideCode());
  }

  public int getSideCode() {
    return (attributes & SELL) >> SIDE_SHIFT;
  }

  public int getOrderTypeCode() {
    return (attributes & MARKET) >> ORDER_TYPE_SHIFT;
  }

  public OrderRequest setSide(Side value) {
    return setBits(SELL, value.getCode() * SELL);
  }

  public OrderType getOrderType() {
    return (attributes & MARKET) == 0 ? OrderType.LIMIT : OrderType.MARKET;
  }

  public OrderRequest setOrderType(OrderType value) {
    return setBits(MARKET, value.getCode() * MARKET);
  }

  public TimeInForce getTimeInForce() {
    return TimeInForce.fromCode(getTimeInForceCode());
  }

  public OrderRequest setTimeInForce(TimeInForce value) {
    return setTimeInForceCode(value.getCode());
  }

  int getTimeInForceCode() {
    int inlineCode = (attributes & TIME_IN_FORCE_MASK) >> TIME_IN_FORCE_SHIFT;
    long excess = getExtensionValue(ExtensionField.TIME_IN_FORCE_EXCESS);
    if (excess != 0 && (inlineCode < MAX_INLINE_TIME_IN_FORCE || excess != (char) excess)) {
      throw new MalformedDataException("time in force " + inlineCode + " has excess " + excess);
    }
    return inlineCode + (int) excess;
  }

  OrderRequest setTimeInForceCode(int code) {
    int inlineCode = Math.min(code, MAX_INLINE_TIME_IN_FORCE);
    return setBits(TIME_IN_FORCE_MASK, inlineCode << TIME_IN_FORCE_SHIFT)
        .setExtensionValue(ExtensionField.TIME_IN_FORCE_EXCESS, code - inlineCode);
  }

  public boolean isPostOnly() {
    return (attributes & POST_ONLY) != 0;
  }

  public OrderRequest setPostOnly(boolean value) {
    return setBits(POST_ONLY, value ? POST_ONLY : 0);
  }

  public SelfTradePrevention getSelfTradePrevention() {
    int code = (attributes & SELF_TRADE_MASK) >> OPTIONS_SHIFT;
    return code == 0 ? SelfTradePrevention.NONE : SelfTradePrevention.fromCode(code);
  }

  public OrderRequest setSelfTradePrevention(SelfTradePrevention value) {
    return setBits(SELF_TRADE_MASK, value.getCode() << OPTIONS_SHIFT);
  }

  /** Returns the side to which a cancel or mass cancel is restricted, or null for both sides. */
  public @Nullable Side getCancelSide() {
    return (attributes & ONE_SIDE) == 0 ? null : getSide();
  }

  public OrderRequest setCancelSide(@Nullable Side value) {
    return setBits(ONE_SIDE | SELL, value == null ? 0 : ONE_SIDE | (value.getCode() * SELL));
  }

  /** Returns the limit price in units of 0.0001, or {@link Prices#NONE}. */
  public long getPrice() {
    return price;
  }

  public OrderRequest setPrice(long value) {
    price = value;
    return this;
  }

  /** Returns the quantity; for a replace, the new total with earlier fills included. */
  public long getQuantity() {
    return quantity;
  }

  public OrderRequest setQuantity(long value) {
    quantity = value;
    return this;
  }

  /** Returns {@link ExtensionField#TRANSACT_TIME}, or {@link Timestamps#NONE}. */
  public long getTransactTimeUs() {
    return getExtensionValue(ExtensionField.TRANSACT_TIME);
  }

  public OrderRequest setTransactTimeUs(long value) {
    return setExtensionValue(ExtensionField.TRANSACT_TIME, value);
  }

  /** Returns {@link ExtensionField#EXPECTED_ORDER_ID}, or {@link OrderIds#NONE}. */
  public long getExpectedOrderId() {
    return getExtensionValue(ExtensionField.EXPECTED_ORDER_ID);
  }

  public OrderRequest setExpectedOrderId(long value) {
    return setExtensionValue(ExtensionField.EXPECTED_ORDER_ID, value);
  }

  /**
   * Returns whether the request never executes. It gets its first result if it has one, and
   * otherwise uses its ID up with {@link Reason#CANCELLED_BEFORE_ARRIVAL}.
   */
  public boolean isResolveOnly() {
    return getExtensionValue(ExtensionField.RESOLVE_ONLY) != 0;
  }

  public OrderRequest setResolveOnly(boolean value) {
    return setExtensionValue(ExtensionField.RESOLVE_ONLY, value ? 1 : 0);
  }

  /** Returns whether any {@link ExtensionField} is set. */
  public boolean hasExtension() {
    return (attributes & HAS_EXTENSION) != 0;
  }

  /** Returns whether {@link #getOptions} is not 0, or any {@link ExtensionField} is set. */
  public boolean hasOptionsOrExtension() {
    return attributes > ATTRIBUTES_MASK;
  }

  public long getExtensionValue(ExtensionField field) {
    return hasExtension() ? extension[field.ordinal()] : 0;
  }

  public OrderRequest setExtensionValue(ExtensionField field, long value) {
    if (value != getExtensionValue(field)) {
      if (!hasExtension()) {
        loadExtension(EMPTY_EXTENSION, 0);
      }
      extension[field.ordinal()] = value;
      boolean isEmpty = value == 0 && Arrays.equals(extension, EMPTY_EXTENSION);
      setBits(HAS_EXTENSION, isEmpty ? 0 : HAS_EXTENSION);
    }
    return this;
  }

  /** Copies the extension, which must exist, to {@link ExtensionField#COUNT} words of an array. */
  public void storeExtension(long[] target, int offset) {
    System.arraycopy(extension, 0, target, offset, ExtensionField.COUNT);
  }

  /** Takes the extension that {@link #storeExtension} has written. */
  public void loadExtension(long[] source, int offset) {
    if (extension.length == 0) {
      extension = new long[ExtensionField.COUNT];
    }
    System.arraycopy(source, offset, extension, 0, ExtensionField.COUNT);
    attributes |= HAS_EXTENSION;
  }

  /**
   * Compares the extension, which must exist, with one that {@link #storeExtension} has written.
   */
  public boolean matchesExtension(long[] source, int offset) {
    return Arrays.equals(
        extension, 0, ExtensionField.COUNT, source, offset, offset + ExtensionField.COUNT);
  }

  public OrderRequest copyFrom(OrderRequest source) {
    clientOrderId.copyFrom(source.clientOrderId);
    originalClientOrderId.copyFrom(source.originalClientOrderId);
    firm = source.firm;
    instrumentId = source.instrumentId;
    dayStamp = source.dayStamp;
    attributes = source.attributes;
    price = source.price;
    quantity = source.quantity;
    if (hasExtension()) {
      loadExtension(source.extension, 0);
    }
    return this;
  }

  /**
   * Packs five fields into 7 bits: action (bits 0 and 1), side (2), order type (3), time in force
   * (4 and 5) and post-only (6).
   */
  public int getAttributes() {
    return attributes & ATTRIBUTES_MASK;
  }

  /**
   * Unpacks the output of {@link #getAttributes()}, ignoring higher bits. Clears the options and
   * the extension.
   */
  public OrderRequest setAttributes(int value) {
    attributes = value & ATTRIBUTES_MASK;
    return this;
  }

  /** Packs self-trade prevention (bits 0 and 1), and whether it has a cancel side (2). */
  public int getOptions() {
    return (attributes >> OPTIONS_SHIFT) & OPTIONS_MASK;
  }

  /** Unpacks the output of {@link #getOptions()}. */
  public OrderRequest setOptions(int value) {
    if ((value & ~OPTIONS_MASK) != 0) {
      throw new MalformedDataException("unknown bits in options " + value);
    }
    return setBits(OPTIONS_MASK << OPTIONS_SHIFT, value << OPTIONS_SHIFT);
  }

  /**
   * Writes the attributes as one byte. If that is not enough, a byte for the options precedes it,
   * and the extension follows.
   *
   * @param flag 0 or 0x80, which becomes bit 7 of the first byte
   */
  public void writeAttributes(ByteWriter writer, int flag) {
    if (attributes <= ATTRIBUTES_MASK && (attributes & OPTIONS_PREFIX) != OPTIONS_PREFIX) {
      writer.writeByte(attributes | flag);
    } else {
      writer.writeByte(OPTIONS_PREFIX | ExtensionCodec.getFlaggedOptions(this) | flag);
      writer.writeByte(getAttributes());
      ExtensionCodec.writeExtension(writer, this);
    }
  }

  /** Reads the output of {@link #writeAttributes}, whose first byte the caller has read. */
  public OrderRequest readAttributes(int firstByte, ByteReader reader) {
    if ((firstByte & OPTIONS_PREFIX) != OPTIONS_PREFIX) {
      attributes = firstByte & ATTRIBUTES_MASK;
      return this;
    }
    setAttributes(reader.readByte());
    ExtensionCodec.readOptions(firstByte & ATTRIBUTES_MASK & ~OPTIONS_PREFIX, reader, this);
    return this;
  }

  /** Resets the fields that the action ignores, so that equivalent requests have equal content. */
  public OrderRequest clearIgnoredFields() {
    if (!hasOriginalId()) {
      originalClientOrderId.clear();
    }
    if (hasTerms()) {
      attributes &= ~ONE_SIDE;
    } else {
      boolean keepsSide = getCancelSide() != null;
      attributes &= ACTION_MASK | HAS_EXTENSION | (keepsSide ? ONE_SIDE | SELL : 0);
      price = Prices.NONE;
      quantity = 0;
    }
    for (int tag = 0; hasExtension() && tag < ExtensionField.COUNT; tag++) {
      ExtensionField field = ExtensionField.fromTag(tag);
      if (!field.appliesTo(this)) {
        setExtensionValue(field, 0);
      }
    }
    return this;
  }

  @Override
  public String toString() {
    return ("%s firm=%s instrument=%s id=%s original=%s %s %s %s postOnly=%s options=%s price=%s"
            + " quantity=%s%s")
        .formatted(
            getAction(),
            firm,
            instrumentId,
            clientOrderId,
            originalClientOrderId,
            getSide(),
            getOrderType(),
            getTimeInForce(),
            isPostOnly(),
            getOptions(),
            price,
            quantity,
            hasExtension() ? " extension=" + Arrays.toString(extension) : "");
  }

  private OrderRequest setBits(int mask, int bits) {
    attributes = (attributes & ~mask) | bits;
    return this;
  }
}
