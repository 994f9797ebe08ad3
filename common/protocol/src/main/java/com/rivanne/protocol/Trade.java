package com.rivanne.protocol;

import org.jspecify.annotations.Nullable;

/** A reusable holder of one trade between a buy and a sell order. Not thread-safe. */
public final class Trade {
  private static final int NO_AGGRESSOR = -1;

  private final Party buyer = new Party();
  private final Party seller = new Party();
  // Indexed by the code of the side. Sides are unpredictable, so no branch selects a party.
  private final Party[] parties = {buyer, seller};
  private int aggressorSideCode = NO_AGGRESSOR;
  private int instrumentId;
  private long sequence;
  private long price;
  private long quantity;

  /** One of the two orders, as the trade leaves it. */
  public static final class Party {
    private final ClientOrderId clientOrderId = new ClientOrderId();
    private int firm;
    private long orderId;
    private long remainingQuantity;

    /** Returns the holder of the order's latest ID, which the caller may modify. */
    public ClientOrderId getClientOrderId() {
      return clientOrderId;
    }

    public int getFirm() {
      return firm;
    }

    public long getOrderId() {
      return orderId;
    }

    public long getRemainingQuantity() {
      return remainingQuantity;
    }

    public Party setOrder(int newFirm, long newOrderId, long newRemainingQuantity) {
      firm = newFirm;
      orderId = newOrderId;
      remainingQuantity = newRemainingQuantity;
      return this;
    }
  }

  /**
   * Sets all but the parties and the aggressor. {@code newSequence} counts within the instrument.
   */
  public Trade setTerms(int newInstrumentId, long newSequence, long newPrice, long newQuantity) {
    instrumentId = newInstrumentId;
    sequence = newSequence;
    price = newPrice;
    quantity = newQuantity;
    return this;
  }

  public int getInstrumentId() {
    return instrumentId;
  }

  public long getSequence() {
    return sequence;
  }

  public long getPrice() {
    return price;
  }

  public long getQuantity() {
    return quantity;
  }

  public Party getBuyer() {
    return buyer;
  }

  public Party getSeller() {
    return seller;
  }

  /** Returns the side of the incoming order, or null if both orders were resting. */
  public @Nullable Side getAggressorSide() {
    return aggressorSideCode == NO_AGGRESSOR ? null : Side.fromCode(aggressorSideCode);
  }

  public Trade setAggressorSide(@Nullable Side side) {
    aggressorSideCode = side == null ? NO_AGGRESSOR : side.getCode();
    return this;
  }

  /**
   * Returns the aggressor's counterparty. Throws IllegalStateException if there is no aggressor.
   */
  public Party getPassiveParty() {
    if (aggressorSideCode == NO_AGGRESSOR) {
      throw new IllegalStateException("trade " + sequence + " has no aggressor");
    }
    return parties[aggressorSideCode ^ 1];
  }
}
