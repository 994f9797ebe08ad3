package com.rivanne.simulation.history;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;

/** An immutable copy of an {@link ExecutionReport}, in the units of the wire. */
public record Report(
    ReportKind kind,
    long sequence,
    long epoch,
    int firm,
    int instrumentId,
    long orderId,
    String clientOrderId,
    Side side,
    long price,
    long quantity,
    long remainingQuantity,
    long fillSequence,
    boolean aggressor,
    boolean auctionFill,
    CancelCause cancelCause,
    long timeUs) {

  public static Report copyOf(ExecutionReport report) {
    return new Report(
        report.getKind(),
        report.getSequence(),
        report.getEpoch(),
        report.getFirm(),
        report.getInstrumentId(),
        report.getOrderId(),
        report.getClientOrderId().toString(),
        report.getSide(),
        report.getPrice(),
        report.getQuantity(),
        report.getRemainingQuantity(),
        report.getFillSequence(),
        report.isAggressor(),
        report.isAuctionFill(),
        report.getCancelCause(),
        report.getTimeUs());
  }

  /** Returns true for one of the two reports of each trade. */
  public boolean isPrimaryFill() {
    return aggressor || (auctionFill && side == Side.BUY);
  }

  /** Returns the key of the request that entered or last replaced the order. */
  public Request.Key getKey() {
    return new Request.Key(firm, instrumentId, clientOrderId);
  }
}
