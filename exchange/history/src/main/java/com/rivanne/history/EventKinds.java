package com.rivanne.history;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.stream.IntStream;

/**
 * Packs the enums and flags of an event into its <i>kind</i>. In blocks of version 4, the kind of a
 * head also has its expiry, its number of fills and the slot of its instrument.
 */
final class EventKinds {
  /** An accepted request, or a cancellation by the venue. The action gives the event's type. */
  static final int REQUEST = 0;

  static final int REJECTED = 1;
  static final int EXPIRED = 2;
  static final int CONTINUATION = 3;
  static final int PADDING = 4;
  static final int GAP = 5;
  // These two occur only in version 4. The first follows a rejected cancel or replace.
  static final int ORIGINAL_ID = 6;
  static final int AUCTION_FILL = 7;
  // These two occur only in LegacyEventRows.
  static final int FILL = 6;
  static final int CLOCK = 7;

  // OrderRequest.getAttributes, and the positions of its fields.
  private static final int ATTRIBUTES_MASK = 0x7F;
  private static final int ACTION_MASK = 0b11;
  private static final int SIDE_SHIFT = 2;
  private static final int MARKET_BIT = probeAttributes(OrderType.MARKET, TimeInForce.DAY);
  private static final int IMMEDIATE_BITS =
      probeAttributes(OrderType.MARKET, TimeInForce.IOC)
          | probeAttributes(OrderType.MARKET, TimeInForce.FOK);

  private static final int OTHER_SIDE_SHIFT = 7;
  private static final int CATEGORY_SHIFT = 8;
  private static final int CATEGORY_MASK = 0b111;
  private static final int EARLIER_DAY_SHIFT = 11;
  private static final int DETAIL_SHIFT = 12;
  private static final int OPTIONS_SHIFT = 20;
  private static final int OPTIONS_MASK = 0xF;
  private static final int EXPIRY_SHIFT = 24;
  private static final int LATE_DAY_SHIFT = 28;
  private static final int FILL_COUNT_SHIFT = 44;
  private static final int SLOT_SHIFT = 54;
  private static final int BYTE_MASK = 0xFF;

  /** The difference that one more fill makes to a head's kind. */
  static final long ONE_FILL = 1L << FILL_COUNT_SHIFT;

  // What a head's category and action imply, which saves unpredictable branches.
  private static final int HAS_TERMS = 1;
  private static final int ENTERS_ORDER = 2;
  private static final int OWN_SEQUENCE_COUNT_SHIFT = 2;
  private static final int ACTION_BITS = Integer.bitCount(ACTION_MASK);
  private static final long[] TRAITS =
      IntStream.range(0, (CATEGORY_MASK + 1) << ACTION_BITS)
          .mapToLong(EventKinds::computeTraits)
          .toArray();

  private EventKinds() {}

  static long createKind(int category) {
    return (long) category << CATEGORY_SHIFT;
  }

  static long createKind(int category, Event event) {
    return createKind(category)
        | event.request.getAttributes()
        | ((long) ExtensionCodec.getFlaggedOptions(event.request) << OPTIONS_SHIFT)
        | ((long) event.lateRequestDay << LATE_DAY_SHIFT);
  }

  /** Adds the side of the order that the request names, which a cancel does not state. */
  static long addOrderSide(long kind, Side side) {
    return kind | ((((kind >>> SIDE_SHIFT) ^ side.getCode()) & 1) << OTHER_SIDE_SHIFT);
  }

  static long addCancelCause(long kind, CancelCause cause) {
    return kind | ((long) (cause.getCode() ^ CancelCause.REQUESTED.getCode()) << DETAIL_SHIFT);
  }

  static long createCancellationKind(Event event) {
    return addCancelCause(createKind(REQUEST, event), event.getCancelCause());
  }

  static long createRejectionKind(Event event) {
    return createKind(REJECTED, event)
        | ((long) event.getReason().getCode() << DETAIL_SHIFT)
        | (event.namesEarlierDay() ? 1L << EARLIER_DAY_SHIFT : 0);
  }

  static long addExpiry(long kind, CancelCause cause) {
    return kind
        | (1L << EXPIRY_SHIFT)
        | ((long) (cause.getCode() ^ CancelCause.UNFILLED.getCode()) << DETAIL_SHIFT);
  }

  static boolean hasExpiry(long kind) {
    return (kind & (1L << EXPIRY_SHIFT)) != 0;
  }

  /**
   * A bust is padding whose expiry flag adds the second sequence. The block's end has its content.
   */
  static long createBustKind() {
    return addExpiry(createKind(PADDING), CancelCause.UNFILLED);
  }

  static boolean isBust(long kind) {
    return getCategory(kind) == PADDING && hasExpiry(kind);
  }

  /** A split's transfer is padding with a detail. The block's end has its content too. */
  static long createTransferKind() {
    return createKind(PADDING) | (1L << DETAIL_SHIFT);
  }

  static boolean isTransfer(long kind) {
    return getCategory(kind) == PADDING && getDetail(kind) != 0;
  }

  static CancelCause getExpiryCause(long kind) {
    return CancelCause.fromCode(getDetail(kind) ^ CancelCause.UNFILLED.getCode());
  }

  static long addSlot(long kind, int slotIndex) {
    return kind | ((long) slotIndex << SLOT_SHIFT);
  }

  static int getSlot(long kind) {
    return (int) (kind >>> SLOT_SHIFT);
  }

  static int getFillCount(long kind) {
    return (int) (kind >>> FILL_COUNT_SHIFT) & ((1 << (SLOT_SHIFT - FILL_COUNT_SHIFT)) - 1);
  }

  /** Returns the number of a head's sequences. */
  static long countSequences(long kind) {
    long followingCount = 2L * getFillCount(kind) + ((kind >>> EXPIRY_SHIFT) & 1);
    return followingCount + (getTraits(kind) >>> OWN_SEQUENCE_COUNT_SHIFT);
  }

  /** Returns 1 if a head has a price and a quantity, and otherwise 0. */
  static int countTerms(long kind) {
    return (int) getTraits(kind) & HAS_TERMS;
  }

  /** Returns -1 if a head enters a limit order, and otherwise 0. */
  static long getLimitPriceMask(long kind) {
    return (-(getTraits(kind) & ENTERS_ORDER) & ((kind & MARKET_BIT) - 1)) >> (Long.SIZE - 1);
  }

  private static long getTraits(long kind) {
    return TRAITS[(getCategory(kind) << ACTION_BITS) | ((int) kind & ACTION_MASK)];
  }

  private static long computeTraits(int index) {
    long kind = createKind(index >>> ACTION_BITS) | (index & ACTION_MASK);
    long sequenceCount =
        switch (getCategory(kind)) {
          case CONTINUATION, ORIGINAL_ID, AUCTION_FILL -> 0;
          case GAP -> EventType.GAP.getSequenceCount();
          default -> 1;
        };
    boolean enters = isNewOrder(kind) || isReentry(kind);
    return (sequenceCount << OWN_SEQUENCE_COUNT_SHIFT)
        | (enters ? ENTERS_ORDER : 0)
        | (enters || hasPlainTerms(kind) ? HAS_TERMS : 0);
  }

  /** Returns whether this is an accepted replace or a continuation. */
  static boolean isReentry(long kind) {
    int category = getCategory(kind);
    return category == CONTINUATION
        || (category == REQUEST && (kind & ACTION_MASK) == Action.REPLACE.getCode());
  }

  /** Returns whether this is a cancellation, an auction fill or {@link #isReentry}. */
  static boolean namesOrder(long kind) {
    return isReentry(kind)
        || getCategory(kind) == AUCTION_FILL
        || (getCategory(kind) == REQUEST && (kind & ACTION_MASK) == Action.CANCEL.getCode());
  }

  /** Returns whether this is a mass cancel, an auction fill, or a rejected order or replace. */
  static boolean hasPlainTerms(long kind) {
    long action = kind & ACTION_MASK;
    return getCategory(kind) == REJECTED
        ? action == Action.NEW.getCode() || action == Action.REPLACE.getCode()
        : action == Action.MASS_CANCEL.getCode() || getCategory(kind) == AUCTION_FILL;
  }

  /** Returns 0 if {@link #canRest}, and otherwise -1. */
  static long getImmediateMask(long kind) {
    return -(kind & IMMEDIATE_BITS) >> (Long.SIZE - 1);
  }

  static int getCategory(long kind) {
    return (int) (kind >>> CATEGORY_SHIFT) & CATEGORY_MASK;
  }

  static boolean isNewOrder(long kind) {
    return (kind & (ACTION_MASK | (CATEGORY_MASK << CATEGORY_SHIFT))) == Action.NEW.getCode();
  }

  /** Returns 1 if the event's request has an extension, and otherwise 0. */
  static int countExtensions(long kind) {
    return Long.bitCount((kind >>> OPTIONS_SHIFT) & ExtensionCodec.OPTIONS_FLAG);
  }

  static Action getAction(long kind) {
    return Action.fromCode((int) kind & ACTION_MASK);
  }

  static int getOrderSideCode(long kind) {
    return (int) ((kind >>> SIDE_SHIFT) ^ (kind >>> OTHER_SIDE_SHIFT)) & 1;
  }

  static boolean isMarketOrder(long kind) {
    return (kind & MARKET_BIT) != 0;
  }

  /** Returns whether this is a limit order for the day. */
  static boolean canRest(long kind) {
    return (kind & IMMEDIATE_BITS) == 0;
  }

  static CancelCause getCancelCause(long kind) {
    return CancelCause.fromCode(getDetail(kind) ^ CancelCause.REQUESTED.getCode());
  }

  static void loadRejection(long kind, Event event) {
    event.setRejection(Reason.fromCode(getDetail(kind)), ((kind >>> EARLIER_DAY_SHIFT) & 1) != 0);
  }

  static void loadRequest(long kind, Event event) {
    event.request.setAttributes((int) kind & ATTRIBUTES_MASK);
    event.request.setOptions(
        (int) (kind >>> OPTIONS_SHIFT) & OPTIONS_MASK & ~ExtensionCodec.OPTIONS_FLAG);
    event.lateRequestDay = (char) (kind >>> LATE_DAY_SHIFT);
  }

  private static int getDetail(long kind) {
    return (int) (kind >>> DETAIL_SHIFT) & BYTE_MASK;
  }

  private static int probeAttributes(OrderType type, TimeInForce timeInForce) {
    return new OrderRequest().setOrderType(type).setTimeInForce(timeInForce).getAttributes();
  }
}
