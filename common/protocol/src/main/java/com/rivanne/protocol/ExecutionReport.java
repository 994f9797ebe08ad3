package com.rivanne.protocol;

/**
 * A reusable holder of one event of one firm's order. It never names the counterparty. Not
 * thread-safe.
 */
public final class ExecutionReport {
  private static final int KIND_MASK = 0b111;
  private static final int FILL_CODE = ReportKind.FILL.getCode();
  // A bust has the code of a fill with this bit, so that one test finds both in their topic.
  private static final int BUST_FLAG = 0b100;
  private static final int BUST_CODE = FILL_CODE | BUST_FLAG;
  private static final int SIDE_SHIFT = 3;
  private static final int AGGRESSOR = 1 << 4;
  private static final int CANCEL_CAUSE_SHIFT = 5;
  // A fill has no cancel cause, so this bit is free.
  private static final int AUCTION = 1 << CANCEL_CAUSE_SHIFT;
  // The ninth cause exceeds three bits. A reader that does not know it sees UNFILLED.
  private static final int PRICE_BAND_BITS =
      (CancelCause.UNFILLED.getCode() << CANCEL_CAUSE_SHIFT) | AGGRESSOR;
  private static final int PRICE_BAND_CODE = CancelCause.PRICE_BAND.getCode();
  // A reader that does not know the tenth sees MASS_CANCEL.
  private static final int INSTRUMENT_CHANGED_BITS =
      (CancelCause.MASS_CANCEL.getCode() << CANCEL_CAUSE_SHIFT) | AGGRESSOR;

  private final ClientOrderId clientOrderId = new ClientOrderId();
  // Enums are held as codes, because G1 follows a reference store with a memory fence.
  private int kindCode = ReportKind.ACCEPTED.getCode();
  private long sequence;
  private long epoch;
  private long timeUs;
  private int firm;
  private int instrumentId;
  private long orderId;
  private int sideCode = Side.BUY.getCode();
  private long price;
  private long quantity;
  private long remainingQuantity;
  private long fillSequence;
  private boolean aggressor;
  private boolean auctionFill;
  private int cancelCauseCode = CancelCause.NONE.getCode();

  /** Returns the holder of the order's most recent client order ID. */
  public ClientOrderId getClientOrderId() {
    return clientOrderId;
  }

  /** Returns whether {@code attributes}, from {@link #getAttributes}, are those of a fill. */
  public static boolean isFill(int attributes) {
    return (attributes & KIND_MASK) == FILL_CODE;
  }

  public boolean isFill() {
    return kindCode == FILL_CODE;
  }

  /** Returns whether {@code attributes} are those of a fill or of its bust. */
  public static boolean isFillOrBust(int attributes) {
    return (attributes & FILL_CODE) == FILL_CODE;
  }

  /**
   * Returns whether this reverses an earlier fill. It has that fill's order, side, price, quantity
   * and fill sequence, and the epoch and time of the reversal. It does not change the order.
   */
  public boolean isBust() {
    return kindCode == BUST_CODE;
  }

  public ExecutionReport setBust() {
    kindCode = BUST_CODE;
    return this;
  }

  /**
   * Returns the sequence of the report that a bust reverses, which replaces the remaining quantity.
   */
  public long getBustedReportSequence() {
    return remainingQuantity;
  }

  /** Returns the kind of the event or, for a bust, of the event that it reverses. */
  public ReportKind getKind() {
    return ReportKind.fromCode(kindCode & ~BUST_FLAG);
  }

  public ExecutionReport setKind(ReportKind value) {
    kindCode = value.getCode();
    return this;
  }

  /** Returns the report sequence, which rises within a shard and identifies the report there. */
  public long getSequence() {
    return sequence;
  }

  public ExecutionReport setSequence(long value) {
    sequence = value;
    return this;
  }

  /** Returns the epoch that was open when the event happened. A fill settles in this epoch. */
  public long getEpoch() {
    return epoch;
  }

  public ExecutionReport setEpoch(long value) {
    epoch = value;
    return this;
  }

  /** Returns when the event happened; see {@link Timestamps}. */
  public long getTimeUs() {
    return timeUs;
  }

  public ExecutionReport setTimeUs(long value) {
    timeUs = value;
    return this;
  }

  public int getFirm() {
    return firm;
  }

  public ExecutionReport setFirm(int value) {
    firm = value;
    return this;
  }

  public int getInstrumentId() {
    return instrumentId;
  }

  public ExecutionReport setInstrumentId(int value) {
    instrumentId = value;
    return this;
  }

  public long getOrderId() {
    return orderId;
  }

  public ExecutionReport setOrderId(long value) {
    orderId = value;
    return this;
  }

  public Side getSide() {
    return Side.fromCode(sideCode);
  }

  public int getSideCode() {
    return sideCode;
  }

  public ExecutionReport setSide(Side value) {
    sideCode = value.getCode();
    return this;
  }

  /** Returns the trade price of a fill, or else the order's limit price, in units of 0.0001. */
  public long getPrice() {
    return price;
  }

  public ExecutionReport setPrice(long value) {
    price = value;
    return this;
  }

  /**
   * Returns the traded quantity of a fill, the quantity removed by a cancellation, or else the
   * order's total.
   */
  public long getQuantity() {
    return quantity;
  }

  public ExecutionReport setQuantity(long value) {
    quantity = value;
    return this;
  }

  /** Returns the order's open quantity after this event; 0 once the order has ended. */
  public long getRemainingQuantity() {
    return remainingQuantity;
  }

  public ExecutionReport setRemainingQuantity(long value) {
    remainingQuantity = value;
    return this;
  }

  /** Returns the number of a fill within its instrument, from 1; 0 for other kinds. */
  public long getFillSequence() {
    return fillSequence;
  }

  public ExecutionReport setFillSequence(long value) {
    fillSequence = value;
    return this;
  }

  /** Returns whether this is a fill in which the order took liquidity. */
  public boolean isAggressor() {
    return aggressor;
  }

  public ExecutionReport setAggressor(boolean value) {
    aggressor = value;
    return this;
  }

  /** Returns whether this is a fill of an auction, in which neither order is the aggressor. */
  public boolean isAuctionFill() {
    return auctionFill;
  }

  /** As above, for the output of {@link #getAttributes}. */
  public static boolean isAuctionFill(int attributes) {
    return (attributes & (KIND_MASK | AUCTION)) == (FILL_CODE | AUCTION);
  }

  public ExecutionReport setAuctionFill(boolean value) {
    auctionFill = value;
    return this;
  }

  /**
   * Returns true for exactly one of the two reports of each trade: that of the aggressor, or in an
   * auction that of the buyer.
   */
  public boolean isPrimaryFill() {
    return aggressor || (auctionFill && sideCode == 0);
  }

  public CancelCause getCancelCause() {
    return CancelCause.fromCode(cancelCauseCode);
  }

  public ExecutionReport setCancelCause(CancelCause value) {
    cancelCauseCode = value.getCode();
    return this;
  }

  /**
   * Packs the kind (bits 0 to 2), side (3), aggressor flag (4), and the cancel cause (5 to 7) or a
   * fill's auction flag (5).
   */
  public int getAttributes() {
    return kindCode
        | (sideCode << SIDE_SHIFT)
        | (aggressor ? AGGRESSOR : 0)
        | (auctionFill ? AUCTION : 0)
        | (cancelCauseCode < PRICE_BAND_CODE
            ? cancelCauseCode << CANCEL_CAUSE_SHIFT
            : cancelCauseCode == PRICE_BAND_CODE ? PRICE_BAND_BITS : INSTRUMENT_CHANGED_BITS);
  }

  /** Unpacks the output of {@link #getAttributes()}. */
  public ExecutionReport setAttributes(int value) {
    sideCode = (value >> SIDE_SHIFT) & 1;
    aggressor = (value & AGGRESSOR) != 0;
    auctionFill = isAuctionFill(value);
    cancelCauseCode = auctionFill ? 0 : value >> CANCEL_CAUSE_SHIFT;
    if ((value & -AGGRESSOR) == PRICE_BAND_BITS) {
      aggressor = false;
      cancelCauseCode = PRICE_BAND_CODE;
    } else if ((value & -AGGRESSOR) == INSTRUMENT_CHANGED_BITS) {
      aggressor = false;
      cancelCauseCode = CancelCause.INSTRUMENT_CHANGED.getCode();
    }
    // This field has unassigned codes, for which fromCode throws.
    kindCode =
        isFillOrBust(value) ? value & KIND_MASK : ReportKind.fromCode(value & KIND_MASK).getCode();
    return this;
  }

  public ExecutionReport copyFrom(ExecutionReport source) {
    clientOrderId.copyFrom(source.clientOrderId);
    kindCode = source.kindCode;
    sequence = source.sequence;
    epoch = source.epoch;
    timeUs = source.timeUs;
    firm = source.firm;
    instrumentId = source.instrumentId;
    orderId = source.orderId;
    sideCode = source.sideCode;
    price = source.price;
    quantity = source.quantity;
    remainingQuantity = source.remainingQuantity;
    fillSequence = source.fillSequence;
    aggressor = source.aggressor;
    auctionFill = source.auctionFill;
    cancelCauseCode = source.cancelCauseCode;
    return this;
  }

  @Override
  public String toString() {
    return ("%s sequence=%s epoch=%s firm=%s instrument=%s orderId=%s id=%s %s price=%s quantity=%s"
            + " remaining=%s fillSequence=%s aggressor=%s auctionFill=%s cancelCause=%s timeUs=%s")
        .formatted(
            isBust() ? "BUST" : getKind(),
            sequence,
            epoch,
            firm,
            instrumentId,
            orderId,
            clientOrderId,
            getSide(),
            price,
            quantity,
            remainingQuantity,
            fillSequence,
            aggressor,
            auctionFill,
            getCancelCause(),
            timeUs);
  }
}
