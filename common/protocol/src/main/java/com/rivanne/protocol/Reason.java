package com.rivanne.protocol;

import org.jspecify.annotations.Nullable;

/**
 * The cause of a result. Each reason implies its {@link ResultStatus}, so one byte holds both.
 * Codes are stored on disk and never change. The range of a code gives its status: 0 accepted, 1 to
 * 63 rejected or {@linkplain #isUndecidable undecidable}, 64 to 95 busy, 96 to 111 unavailable, 112
 * to 127 unknown.
 */
public enum Reason {
  /** The request was accepted. */
  NONE(0, ResultStatus.ACCEPTED),

  /** A limit price is missing, out of range, or has more than four decimals. */
  INVALID_PRICE(1, ResultStatus.REJECTED),
  PRICE_OFF_TICK(2, ResultStatus.REJECTED),
  /** The quantity is missing, out of range, or not whole. */
  INVALID_QUANTITY(3, ResultStatus.REJECTED),
  /** Price times quantity exceeds {@link Limits#MAX_NOTIONAL}. */
  NOTIONAL_TOO_LARGE(4, ResultStatus.REJECTED),
  /** Type, time in force, price and post-only contradict each other. */
  CONFLICTING_OPTIONS(5, ResultStatus.REJECTED),
  POST_ONLY_WOULD_TRADE(6, ResultStatus.REJECTED),
  /** The client order ID was used by a request with other content. */
  DUPLICATE_CLIENT_ORDER_ID(7, ResultStatus.REJECTED),
  /** A cancel of this client order ID arrived first and used the ID up. */
  CANCELLED_BEFORE_ARRIVAL(8, ResultStatus.REJECTED),
  /** The shard has never seen the original client order ID. */
  UNKNOWN_ORDER(9, ResultStatus.REJECTED),
  /** The original client order ID is not the most recent ID of a live order. */
  ORDER_NOT_LIVE(10, ResultStatus.REJECTED),
  /** The request's side differs from that of the order that it names. */
  SIDE_MISMATCH(11, ResultStatus.REJECTED),
  /** The limit on resting orders is reached. */
  BOOK_FULL(12, ResultStatus.REJECTED),
  UNKNOWN_INSTRUMENT(13, ResultStatus.REJECTED),
  UNKNOWN_FIRM(14, ResultStatus.REJECTED),
  /** The credential may not act for the firm. */
  NOT_AUTHORIZED(15, ResultStatus.REJECTED),
  /**
   * The request was first sent on an archived day. Only the archive shows whether it was applied.
   */
  TRADING_DAY_ARCHIVED(16, ResultStatus.UNKNOWN),
  /** The request carries a trading day that has not begun. */
  TRADING_DAY_NOT_OPEN(40, ResultStatus.REJECTED),
  /** The request names no trading day, and may repeat a request of an earlier one. */
  TRADING_DAY_REQUIRED(41, ResultStatus.UNKNOWN),
  INSTRUMENT_HALTED(17, ResultStatus.REJECTED),
  /** The operator has applied the kill switch to the firm. */
  FIRM_BLOCKED(18, ResultStatus.REJECTED),
  /** The quantity exceeds the limit that the operator has set for the firm. */
  FIRM_QUANTITY_LIMIT(19, ResultStatus.REJECTED),
  /** Price times quantity exceeds the limit that the operator has set for the firm. */
  FIRM_VALUE_LIMIT(20, ResultStatus.REJECTED),
  /** The limit price is through the price band, or the order would trade outside it. */
  PRICE_BAND(21, ResultStatus.REJECTED),
  /** The live order with the original client order ID does not have the expected order ID. */
  ORDER_ID_MISMATCH(22, ResultStatus.REJECTED),
  /** The instrument is in {@link TradingPhase#CLOSED}. */
  MARKET_CLOSED(23, ResultStatus.REJECTED),
  /** The instrument's phase does not accept the time in force, or post-only. */
  NOT_ALLOWED_IN_PHASE(24, ResultStatus.REJECTED),
  /** A market order in an auction cannot be valued, because there is no reference price. */
  NO_REFERENCE_PRICE(25, ResultStatus.REJECTED),
  /** The order would take the firm's gross or net exposure over its credit limit. */
  CREDIT_LIMIT(26, ResultStatus.REJECTED),
  /** The instrument is in {@link TradingPhase#DELISTED}. */
  INSTRUMENT_DELISTED(30, ResultStatus.REJECTED),

  /** Settlement trails matching by more than 100 epochs. */
  SETTLEMENT_LAG(64, ResultStatus.BUSY),
  SHARD_QUEUE_FULL(65, ResultStatus.BUSY),
  GATEWAY_QUEUE_FULL(66, ResultStatus.BUSY),
  /** The client library holds its maximum of pending requests. */
  CLIENT_QUEUE_FULL(67, ResultStatus.BUSY),
  /** The firm exceeds the order rate that the operator has set for it, or a limit of its shard. */
  RATE_LIMITED(68, ResultStatus.BUSY),
  /** Applying the request would break the send order of its stream. */
  OUT_OF_ORDER(69, ResultStatus.BUSY),
  /** The shard or the ledger lacks disk space, or a replica lacks heap for more IDs or orders. */
  DISK_FULL(70, ResultStatus.BUSY),
  /** The order exceeds what the firm may add on the shard before the next count of its exposure. */
  CREDIT_PENDING(71, ResultStatus.BUSY),

  /** The shard has no reachable leader, or has not yet opened an added firm or instrument. */
  NO_LEADER(96, ResultStatus.UNAVAILABLE),
  /** The client library reached no gateway, and never sent the request. */
  NO_GATEWAY(97, ResultStatus.UNAVAILABLE),

  /** No final result arrived for an attempt that may have reached the shard. */
  TIMEOUT(112, ResultStatus.UNKNOWN),
  /** The client library's result of a mass cancel that some shards executed and others rejected. */
  PARTIALLY_EXECUTED(113, ResultStatus.UNKNOWN);

  private static final @Nullable Reason[] BY_CODE = new Reason[128];

  static {
    for (Reason reason : values()) {
      BY_CODE[reason.code] = reason;
    }
  }

  private final int code;
  private final ResultStatus status;

  Reason(int code, ResultStatus status) {
    this.code = code;
    this.status = status;
  }

  /** Returns the constant for {@code code}, or throws {@code MalformedDataException}. */
  public static Reason fromCode(int code) {
    return EnumCodes.getConstant(BY_CODE, code);
  }

  public int getCode() {
    return code;
  }

  public ResultStatus getStatus() {
    return status;
  }

  /**
   * Returns whether the status is unknown, and an unchanged retry cannot resolve it: only an
   * archive shows whether an earlier attempt was applied, or the shards have decided differently.
   */
  public boolean isUndecidable() {
    return this == TRADING_DAY_ARCHIVED
        || this == TRADING_DAY_REQUIRED
        || this == PARTIALLY_EXECUTED;
  }

  /** Returns whether the status is final or the request is undecidable. */
  public boolean endsRetries() {
    return status.isFinal() || isUndecidable();
  }

  /** Returns the lower-case name that command output uses, which is empty for {@link #NONE}. */
  public String getLabel() {
    return this == NONE ? "" : EnumCodes.getLabel(this);
  }
}
