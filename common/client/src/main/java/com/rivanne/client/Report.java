package com.rivanne.client;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.Timestamps;
import java.math.BigDecimal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One event of an order. {@link ExecutionReport} documents the fields.
 *
 * @param auctionFill whether this is a fill of an auction, which has no aggressor
 * @param time null for an event from before cluster version 2
 */
public record Report(
    ReportKind kind,
    long epoch,
    int firm,
    String instrument,
    long orderId,
    String clientOrderId,
    Side side,
    BigDecimal price,
    long quantity,
    long remainingQuantity,
    long fillSequence,
    boolean aggressor,
    CancelCause cancelCause,
    @Nullable Instant time,
    boolean auctionFill) {

  /** Creates any report but a fill of an auction. */
  public Report(
      ReportKind kind,
      long epoch,
      int firm,
      String instrument,
      long orderId,
      String clientOrderId,
      Side side,
      BigDecimal price,
      long quantity,
      long remainingQuantity,
      long fillSequence,
      boolean aggressor,
      CancelCause cancelCause,
      @Nullable Instant time) {
    this(
        kind,
        epoch,
        firm,
        instrument,
        orderId,
        clientOrderId,
        side,
        price,
        quantity,
        remainingQuantity,
        fillSequence,
        aggressor,
        cancelCause,
        time,
        false);
  }

  public Report withTime(@Nullable Instant value) {
    return new Report(
        kind,
        epoch,
        firm,
        instrument,
        orderId,
        clientOrderId,
        side,
        price,
        quantity,
        remainingQuantity,
        fillSequence,
        aggressor,
        cancelCause,
        value,
        auctionFill);
  }

  static Report copyOf(ExecutionReport source, ReferenceData referenceData) {
    return new Report(
        source.getKind(),
        source.getEpoch(),
        source.getFirm(),
        referenceData.getSymbol(source.getInstrumentId()),
        source.getOrderId(),
        source.getClientOrderId().toString(),
        source.getSide(),
        Prices.toDecimal(source.getPrice()),
        source.getQuantity(),
        source.getRemainingQuantity(),
        source.getFillSequence(),
        source.isAggressor(),
        source.getCancelCause(),
        Timestamps.toInstant(source.getTimeUs()),
        source.isAuctionFill());
  }
}
