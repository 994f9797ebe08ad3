package com.rivanne.protocol;

/** A reusable holder of one trade between two resting orders. Not thread-safe. */
public final class MatchedTrade {
  private final Party buyer = new Party();
  private final Party seller = new Party();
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

  /** Sets all but the parties. {@code newSequence} counts within the instrument. */
  public MatchedTrade setTerms(
      int newInstrumentId, long newSequence, long newPrice, long newQuantity) {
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
}
