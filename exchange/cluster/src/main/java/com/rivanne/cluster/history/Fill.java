package com.rivanne.cluster.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Side;
import org.jspecify.annotations.Nullable;

/**
 * A reusable holder of one trade with both of its sides, of its {@link #getBust bust}, or of a
 * {@link #getTransfer transfer}. Only operators see it. Not thread-safe.
 */
public final class Fill {
  private final int[] firmBySide = new int[2];
  private final ClientOrderId[] clientOrderIdBySide = {new ClientOrderId(), new ClientOrderId()};
  private long fillNumber;
  private long epoch;
  private long timeUs;
  private int instrumentId;
  private long fillSequence;
  private long price;
  private long quantity;
  private @Nullable Side aggressorSide = Side.BUY;
  private @Nullable Bust bust;
  private @Nullable SplitTransfer transfer;

  /** Returns the number of the fill within its shard, from 1. */
  public long getFillNumber() {
    return fillNumber;
  }

  public long getEpoch() {
    return epoch;
  }

  /** Returns the time of the trade; see {@code Timestamps}. */
  public long getTimeUs() {
    return timeUs;
  }

  public void setTimeUs(long timeUs) {
    this.timeUs = timeUs;
  }

  public int getInstrumentId() {
    return instrumentId;
  }

  /** Returns the number of the fill within its instrument, from 1. */
  public long getFillSequence() {
    return fillSequence;
  }

  /** Returns the price in units of 0.0001. */
  public long getPrice() {
    return price;
  }

  public long getQuantity() {
    return quantity;
  }

  /** Returns the side of the incoming order, or null for a trade of an auction. */
  public @Nullable Side getAggressorSide() {
    return aggressorSide;
  }

  public int getFirm(Side side) {
    return firmBySide[side.getCode()];
  }

  /** Returns the ID that the order had when it traded; empty if the reader did not ask for IDs. */
  public ClientOrderId getClientOrderId(Side side) {
    return clientOrderIdBySide[side.getCode()];
  }

  public void setPosition(long fillNumber, long epoch, int instrumentId, long fillSequence) {
    this.fillNumber = fillNumber;
    this.epoch = epoch;
    this.instrumentId = instrumentId;
    this.fillSequence = fillSequence;
    bust = null;
    transfer = null;
  }

  public void setTrade(long price, long quantity, @Nullable Side aggressorSide) {
    this.price = price;
    this.quantity = quantity;
    this.aggressorSide = aggressorSide;
  }

  public void setParty(Side side, int firm, ClientOrderId clientOrderId) {
    firmBySide[side.getCode()] = firm;
    clientOrderIdBySide[side.getCode()].copyFrom(clientOrderId);
  }

  /**
   * Returns null for a trade. Otherwise this is the reversal of an earlier trade, with that trade's
   * sequence, terms and parties, but its own number, epoch and time.
   */
  public @Nullable Bust getBust() {
    return bust;
  }

  /** Returns the firm that settles as {@code side}, which a bust exchanges with the other. */
  public int getSettlingFirm(Side side) {
    return getFirm(bust == null ? side : side.getOpposite());
  }

  public void setBust(Bust value) {
    BustedFill fill = value.fill();
    setPosition(value.fillNumber(), value.epoch(), fill.instrumentId(), fill.sequence());
    setTimeUs(value.timeUs());
    setTrade(fill.price(), fill.quantity(), null);
    for (Side side : Side.values()) {
      BustedFill.Party party = fill.getParty(side);
      setParty(side, party.firm(), ClientOrderId.of(party.clientOrderId()));
    }
    bust = value;
  }

  /** Returns null unless this moves shares for a split, with no sequence, price or order IDs. */
  public @Nullable SplitTransfer getTransfer() {
    return transfer;
  }

  public void setTransfer(SplitTransfer value) {
    setPosition(value.fillNumber(), value.epoch(), value.terms().instrumentId(), 0);
    setTimeUs(value.timeUs());
    setTrade(0, value.getQuantity(), null);
    for (Side side : Side.values()) {
      setParty(side, value.getFirm(side), new ClientOrderId());
    }
    transfer = value;
  }
}
