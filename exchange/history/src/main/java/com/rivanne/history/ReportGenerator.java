package com.rivanne.history;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.ReportKind;

/** Turns events into reports, for the live feed and for pages alike. Not thread-safe. */
final class ReportGenerator {
  private final int shard;
  private final ReportSink sink;
  private final ExecutionReport report = new ExecutionReport();
  private long throughSequence;

  ReportGenerator(int shard, ReportSink sink, long afterSequence) {
    this.shard = shard;
    this.sink = sink;
    this.throughSequence = afterSequence;
  }

  /** Returns the sequence up to which the sink has been offered every report. */
  long getThroughSequence() {
    return throughSequence;
  }

  /** Offers the reports of {@code range} until the sink is full. */
  void emitPage(BlockRange range) {
    range.visitEvents(
        event -> {
          emitReports(event);
          return !sink.isFull();
        });
  }

  /** Offers those reports of {@code event} that follow {@link #getThroughSequence}. */
  void emitReports(Event event) {
    if (event.sequence > throughSequence) {
      long totalQuantity = event.request.getQuantity();
      long remaining = event.remainingQuantity;
      switch (event.getType()) {
        case ACCEPTED -> emitOwnReport(event, ReportKind.ACCEPTED, totalQuantity, remaining);
        case REPLACED -> emitOwnReport(event, ReportKind.REPLACED, totalQuantity, remaining);
        case CANCELLED, EXPIRED -> emitOwnReport(event, ReportKind.CANCELLED, remaining, 0);
        case FILL, AUCTION_FILL ->
            emitOwnReport(event, ReportKind.FILL, event.fillQuantity, remaining);
        case MASS_CANCELLED, REJECTED, CONTINUATION, GAP, PADDING -> {}
      }
    }
    if (event.getLastSequence() > throughSequence) {
      if (event.getType().isFill()) {
        emitPassiveFill(event);
      }
      throughSequence = event.getLastSequence();
    }
  }

  private void emitOwnReport(Event event, ReportKind kind, long quantity, long openQuantity) {
    if (!sink.isSelected(event.request.getFirm(), kind)) {
      return;
    }
    boolean isFill = kind == ReportKind.FILL;
    boolean isAuctionFill = event.getType() == EventType.AUCTION_FILL;
    report.getClientOrderId().copyFrom(event.getOrderClientOrderId());
    sink.onReport(
        report
            .setKind(kind)
            .setSequence(event.sequence)
            .setEpoch(event.epoch)
            .setTimeUs(event.timeUs)
            .setFirm(event.request.getFirm())
            .setInstrumentId(event.request.getInstrumentId())
            .setOrderId(OrderIds.createOrderId(shard, event.orderSequence))
            .setSide(event.getSide())
            .setPrice(isFill ? event.fillPrice : event.orderPrice)
            .setQuantity(quantity)
            .setRemainingQuantity(openQuantity)
            .setFillSequence(isFill ? event.fillSequence : 0)
            .setCancelCause(
                kind == ReportKind.CANCELLED ? event.getCancelCause() : CancelCause.NONE)
            .setAuctionFill(isAuctionFill)
            .setAggressor(isFill && !isAuctionFill));
  }

  private void emitPassiveFill(Event event) {
    if (!sink.isSelected(event.passiveFirm, ReportKind.FILL)) {
      return;
    }
    report.getClientOrderId().copyFrom(event.passiveClientOrderId);
    sink.onReport(
        report
            .setKind(ReportKind.FILL)
            .setSequence(event.getLastSequence())
            .setEpoch(event.epoch)
            .setTimeUs(event.timeUs)
            .setFirm(event.passiveFirm)
            .setInstrumentId(event.request.getInstrumentId())
            .setOrderId(OrderIds.createOrderId(shard, event.passiveOrderSequence))
            .setSide(event.getSide().getOpposite())
            .setPrice(event.fillPrice)
            .setQuantity(event.fillQuantity)
            .setRemainingQuantity(event.passiveRemainingQuantity)
            .setFillSequence(event.fillSequence)
            .setCancelCause(CancelCause.NONE)
            .setAuctionFill(event.getType() == EventType.AUCTION_FILL)
            .setAggressor(false));
  }
}
