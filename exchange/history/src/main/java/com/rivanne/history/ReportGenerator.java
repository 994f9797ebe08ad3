package com.rivanne.history;

import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.shard.ReportRows;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns events into reports, for the live feed and for pages alike. Not thread-safe.
 *
 * <p>A page scans up to 256 blocks on a worker. Within 8 blocks of the head it continues on the
 * loop, in order with the feed.
 */
final class ReportGenerator {
  // The attributes of a fill's two reports, by the ordinal of the event's side.
  private static final int[] AGGRESSIVE_FILLS =
      listAttributes(side -> createFill(side).setAggressor(true));
  private static final int[] PASSIVE_FILLS = listAttributes(side -> createFill(side.getOpposite()));
  private static final int AUCTION_BUY = createFill(Side.BUY).setAuctionFill(true).getAttributes();
  private static final int AUCTION_SELL =
      createFill(Side.SELL).setAuctionFill(true).getAttributes();

  private final int shard;
  private final ReportTarget target;
  // Packs the attributes of an order event.
  private final ExecutionReport orderEvent = new ExecutionReport();
  private long throughSequence;
  // Of the current page.
  private byte @Nullable [] heldPayload;
  private @Nullable EventDecoder previousDecoder;

  ReportGenerator(int shard, ReportTarget target, long afterSequence) {
    this.shard = shard;
    this.target = target;
    this.throughSequence = afterSequence;
  }

  /** Returns the sequence up to which the target has been offered every report. */
  long getThroughSequence() {
    return throughSequence;
  }

  /** Offers the reports of {@code range} until the target is full. */
  void emitPage(BlockRange range) {
    range.visitBlocks(this::advanceToBlock);
    byte[] last = heldPayload;
    heldPayload = null;
    if (last != null) {
      emitBlock(last);
    }
  }

  /**
   * Emits or skips the held block, whose end only {@code payload} shows, and holds that instead.
   */
  private boolean advanceToBlock(byte[] payload) {
    byte[] previous = heldPayload;
    heldPayload = payload;
    if (previous == null) {
      return true;
    }
    long endSequence = new EventDecoder(payload).getNextSequence() - 1;
    if (EventDecoder.mightHaveFirm(previous, firm -> target.mightSelectFirm(firm, endSequence))) {
      heldPayload = emitBlock(previous) ? payload : null;
    } else {
      throughSequence = Math.max(throughSequence, endSequence);
    }
    return heldPayload != null;
  }

  /** Returns whether the target can take more. */
  private boolean emitBlock(byte[] payload) {
    EventDecoder decoder = new EventDecoder(payload);
    decoder.reuseBuffers(previousDecoder);
    previousDecoder = decoder;
    while (decoder.readNextEvent()) {
      emitReports(decoder.getEvent());
      if (target.isFull()) {
        return false;
      }
    }
    return true;
  }

  /** Offers those reports of {@code event} that follow {@link #getThroughSequence}. */
  void emitReports(Event event) {
    EventType type = event.getType();
    if (type == EventType.FILL) {
      int side = event.getSide().ordinal();
      emitFill(event, AGGRESSIVE_FILLS[side], PASSIVE_FILLS[side]);
    } else if (type == EventType.AUCTION_FILL) {
      emitFill(event, AUCTION_BUY, AUCTION_SELL);
    } else if (type == EventType.BUST) {
      emitBust(event.getBust(), Side.BUY);
      emitBust(event.getBust(), Side.SELL);
    } else if (event.sequence > throughSequence) {
      if (type == EventType.ACCEPTED) {
        emitOrderEvent(event, ReportKind.ACCEPTED);
      } else if (type == EventType.CANCELLED || type == EventType.EXPIRED) {
        emitOrderEvent(event, ReportKind.CANCELLED);
      } else if (type == EventType.REPLACED) {
        emitOrderEvent(event, ReportKind.REPLACED);
      }
    }
    throughSequence = Math.max(throughSequence, event.getLastSequence());
  }

  private void emitOrderEvent(Event event, ReportKind kind) {
    ReportRows rows = target.beginReport(event.request.getFirm(), kind);
    if (rows == null) {
      return;
    }
    boolean cancelled = kind == ReportKind.CANCELLED;
    orderEvent
        .setKind(kind)
        .setSide(event.getSide())
        .setCancelCause(cancelled ? event.getCancelCause() : CancelCause.NONE);
    appendOwnReport(rows, event, orderEvent.getAttributes());
    long remaining = event.remainingQuantity;
    rows.setAmounts(
        event.orderPrice,
        cancelled ? remaining : event.request.getQuantity(),
        cancelled ? 0 : remaining,
        0);
    target.endReport(rows);
  }

  private void emitFill(Event event, int ownAttributes, int passiveAttributes) {
    ReportRows rows = beginFill(event.sequence, event.request.getFirm());
    if (rows != null) {
      appendOwnReport(rows, event, ownAttributes);
      endFill(rows, event, event.remainingQuantity);
    }
    rows = beginFill(event.sequence + 1, event.passiveFirm);
    if (rows != null) {
      rows.appendReport(
          passiveAttributes,
          event.passiveFirm,
          event.request.getInstrumentId(),
          OrderIds.createOrderId(shard, event.passiveOrderSequence),
          event.passiveClientOrderId);
      rows.setEvent(event.sequence + 1, event.epoch, event.timeUs);
      endFill(rows, event, event.passiveRemainingQuantity);
    }
  }

  private void emitBust(Bust bust, Side side) {
    BustedFill fill = bust.fill();
    BustedFill.Party party = fill.getParty(side);
    ReportRows rows = beginFill(bust.getReportSequence(side), party.firm());
    if (rows != null) {
      rows.appendReport(
          new ExecutionReport().setBust().setSide(side).getAttributes(),
          party.firm(),
          fill.instrumentId(),
          party.orderId(),
          ClientOrderId.of(party.clientOrderId()));
      rows.setEvent(bust.getReportSequence(side), bust.epoch(), bust.timeUs());
      rows.setAmounts(fill.price(), fill.quantity(), party.reportSequence(), fill.sequence());
      target.endReport(rows);
    }
  }

  private @Nullable ReportRows beginFill(long sequence, int firm) {
    return sequence > throughSequence ? target.beginReport(firm, ReportKind.FILL) : null;
  }

  private void endFill(ReportRows rows, Event event, long remainingQuantity) {
    rows.setAmounts(event.fillPrice, event.fillQuantity, remainingQuantity, event.fillSequence);
    target.endReport(rows);
  }

  private void appendOwnReport(ReportRows rows, Event event, int attributes) {
    rows.appendReport(
        attributes,
        event.request.getFirm(),
        event.request.getInstrumentId(),
        OrderIds.createOrderId(shard, event.orderSequence),
        event.getOrderClientOrderId());
    rows.setEvent(event.sequence, event.epoch, event.timeUs);
  }

  private static ExecutionReport createFill(Side side) {
    return new ExecutionReport().setKind(ReportKind.FILL).setSide(side);
  }

  private static int[] listAttributes(Function<Side, ExecutionReport> createReport) {
    return Arrays.stream(Side.values())
        .map(createReport)
        .mapToInt(ExecutionReport::getAttributes)
        .toArray();
  }
}
