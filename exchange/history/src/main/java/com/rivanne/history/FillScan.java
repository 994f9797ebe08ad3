package com.rivanne.history;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.SplitTransfer;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Side;

/** Collects one page of two-sided fills and their busts. Used by one thread at a time. */
final class FillScan {
  private final FillsRequest request;
  private final Fill fill = new Fill();
  private final ByteWriter rows = new ByteWriter();
  private final FillCodec codec;
  private long throughSequence;
  private long throughEpoch;

  FillScan(FillsRequest request) {
    this.request = request;
    codec = new FillCodec(request.selection().includeClientOrderIds());
    throughSequence = request.afterSequence();
  }

  /** Returns false once the page is complete. */
  boolean visitEvent(Event event) {
    if (event.getType() == EventType.BUST) {
      return visitBust(event.getBust());
    }
    if (event.sequence > request.throughSequence()) {
      return false;
    }
    if (event.getLastSequence() <= request.afterSequence()) {
      return true;
    }
    if (event.getType().isFill()
        && !request.selection().bustsOnly()
        && request
            .selection()
            .includesFill(
                event.request.getInstrumentId(), event.request.getFirm(), event.passiveFirm)) {
      fill.setPosition(
          event.fillCount, event.epoch, event.request.getInstrumentId(), event.fillSequence);
      fill.setTimeUs(event.timeUs);
      fill.setTrade(
          event.fillPrice,
          event.fillQuantity,
          event.getType() == EventType.FILL ? event.getSide() : null);
      fill.setParty(event.getSide(), event.request.getFirm(), event.request.getClientOrderId());
      fill.setParty(event.getSide().getOpposite(), event.passiveFirm, event.passiveClientOrderId);
      codec.writeFill(rows, fill);
    }
    if (event.getType() == EventType.TRANSFER && !request.selection().bustsOnly()) {
      writeTransfer(event.getTransfer());
    }
    throughSequence = event.getLastSequence();
    throughEpoch = event.epoch;
    return rows.getLength() < request.maxRowBytes();
  }

  /** Returns false once the page is complete. */
  boolean visitBust(Bust bust) {
    if (bust.reportSequence() > request.throughSequence()) {
      return false;
    }
    long lastSequence = bust.getReportSequence(Side.SELL);
    if (lastSequence > request.afterSequence()) {
      BustedFill busted = bust.fill();
      if (request
          .selection()
          .includesFill(busted.instrumentId(), busted.buyer().firm(), busted.seller().firm())) {
        fill.setBust(bust);
        codec.writeFill(rows, fill);
      }
      throughSequence = lastSequence;
      throughEpoch = bust.epoch();
    }
    return rows.getLength() < request.maxRowBytes();
  }

  /**
   * For a scan that has skipped only unselected events, of a history that ends at {@code
   * lastSequence}.
   */
  FillsPage createPageThrough(long lastSequence) {
    if (rows.getLength() < request.maxRowBytes()) {
      throughSequence =
          Math.max(throughSequence, Math.min(lastSequence, request.throughSequence()));
    }
    return createPage();
  }

  FillsPage createPage() {
    return new FillsPage(throughSequence, throughEpoch, rows.toByteArray());
  }

  private void writeTransfer(SplitTransfer transfer) {
    if (request
        .selection()
        .includesFill(
            transfer.terms().instrumentId(),
            transfer.getFirm(Side.BUY),
            transfer.getFirm(Side.SELL))) {
      fill.setTransfer(transfer);
      codec.writeFill(rows, fill);
    }
  }
}
