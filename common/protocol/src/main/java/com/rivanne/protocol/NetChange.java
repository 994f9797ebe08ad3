package com.rivanne.protocol;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/** A reusable holder of one firm's settled change of one asset in one epoch. Not thread-safe. */
public final class NetChange {
  /** The asset whose changes are money, in units of 0.0001. Any other asset is an instrument ID. */
  public static final int CASH = -1;

  /** The name of {@link #CASH} in nets and statements. No instrument may have it. */
  public static final String CASH_SYMBOL = "CASH";

  private long epoch;
  private int firm;
  private int asset;
  private long changeHigh;
  private long changeLow;

  /** Sets every field. The change is a signed 128-bit integer, given in two halves. */
  public NetChange setFields(long epoch, int firm, int asset, long changeHigh, long changeLow) {
    this.epoch = epoch;
    this.firm = firm;
    this.asset = asset;
    this.changeHigh = changeHigh;
    this.changeLow = changeLow;
    return this;
  }

  public long getEpoch() {
    return epoch;
  }

  public int getFirm() {
    return firm;
  }

  public int getAsset() {
    return asset;
  }

  public long getChangeHigh() {
    return changeHigh;
  }

  public long getChangeLow() {
    return changeLow;
  }

  /** Returns the whole change. Allocates. */
  public BigInteger getChange() {
    return joinHalves(changeHigh, changeLow);
  }

  /** Returns the signed 128-bit integer with these halves. */
  public static BigInteger joinHalves(long high, long low) {
    return new BigInteger(ByteBuffer.allocate(2 * Long.BYTES).putLong(high).putLong(low).array());
  }
}
