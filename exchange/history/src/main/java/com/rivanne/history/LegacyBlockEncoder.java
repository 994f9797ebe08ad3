package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import org.agrona.collections.Int2IntHashMap;

/**
 * Encodes blocks of version 1. Replaying entries of cluster version 1 must give the bytes that
 * other replicas have stored for them.
 */
final class LegacyBlockEncoder implements BlockEncoder {
  private static final int NO_SLOT = -1;

  private final ByteWriter block = new ByteWriter();
  private final LegacyInstrumentSlots slots = new LegacyInstrumentSlots();
  private final Int2IntHashMap slotIndexByInstrument = new Int2IntHashMap(NO_SLOT);
  private long epoch;
  private long timeUs;

  @Override
  public byte[] copyBlock() {
    return block.toByteArray();
  }

  @Override
  public int getVersion() {
    return EventFormat.VARINT_VERSION;
  }

  @Override
  public void startBlock(long firstSequence, long fillCount) {
    block.clear();
    slots.clear();
    slotIndexByInstrument.clear();
    epoch = 0;
    timeUs = 0;
    EventFormat.writeHeader(block, EventFormat.VARINT_VERSION, firstSequence, fillCount);
  }

  @Override
  public void writeEvent(Event event) {
    if (event.epoch != epoch) {
      block.writeByte(EventFormat.EPOCH_TAG);
      block.writeVarLong(event.epoch - epoch);
      epoch = event.epoch;
    }
    if (event.timeUs != timeUs) {
      block.writeByte(EventFormat.TIME_TAG);
      block.writeVarLong(event.timeUs - timeUs);
      timeUs = event.timeUs;
    }
    if (event.lateRequestDay != 0) {
      block.writeByte(EventFormat.LATE_REQUEST_TAG);
      block.writeVarInt(event.lateRequestDay);
    }
    switch (event.getType()) {
      case ACCEPTED -> writeRequest(event.request);
      case FILL -> writeFillFields(event);
      case AUCTION_FILL, BUST, TRANSFER ->
          throw new IllegalStateException("a varint block has no " + event.getType());
      case GAP -> block.writeByte(EventFormat.GAP_TAG);
      case PADDING -> block.writeByte(EventFormat.PADDING_TAG);
      case EXPIRED ->
          block.writeByte(
              switch (event.getCancelCause()) {
                case SELF_TRADE -> EventFormat.SELF_TRADE_TAG;
                case PRICE_BAND -> EventFormat.PRICE_BAND_TAG;
                default -> EventFormat.EXPIRED_TAG;
              });
      case REPLACED -> writeRequestWithOrder(event);
      case CANCELLED -> {
        if (event.getCancelCause() != CancelCause.REQUESTED) {
          block.writeByte(EventFormat.UNSOLICITED_CANCEL_TAG);
          block.writeByte(event.getCancelCause().getCode());
        }
        writeRequestWithOrder(event);
      }
      case MASS_CANCELLED -> {
        writeRequest(event.request);
        block.writeVarInt(event.cancelledOrderCount);
      }
      case CONTINUATION -> {
        block.writeByte(EventFormat.CONTINUATION_TAG);
        writeRequestWithOrder(event);
      }
      case REJECTED -> {
        block.writeByte(
            event.namesEarlierDay() ? EventFormat.EARLIER_ORIGINAL_TAG : EventFormat.REJECTED_TAG);
        block.writeByte(event.getReason().getCode());
        writeRequest(event.request);
      }
    }
  }

  private void writeRequest(OrderRequest request) {
    request.writeAttributes(block, 0);
    writeInstrument(request.getInstrumentId());
    EventFormat.writeFirm(block, request.getFirm());
    request.getClientOrderId().writeTo(block);
    if (request.hasOriginalId()) {
      request.getOriginalClientOrderId().writeTo(block);
    }
    if (request.hasTerms()) {
      if (request.getOrderType() == OrderType.LIMIT) {
        writePrice(request.getPrice());
      } else {
        EventFormat.writeAmount(block, request.getPrice());
      }
      EventFormat.writeAmount(block, request.getQuantity());
    }
  }

  private void writeInstrument(int instrumentId) {
    int index = slotIndexByInstrument.get(instrumentId);
    if (index == NO_SLOT) {
      slotIndexByInstrument.put(instrumentId, slots.getUsedCount());
      block.writeVarInt(slots.getUsedCount());
      block.writeVarInt(instrumentId);
      slots.addSlot(instrumentId);
    } else {
      block.writeVarInt(index);
      slots.selectSlot(index);
    }
  }

  private void writeRequestWithOrder(Event event) {
    writeRequest(event.request);
    block.writeVarLong(((event.sequence - event.orderSequence) << 1) | event.getSide().getCode());
    EventFormat.writeAmount(block, event.filledQuantity);
    if (event.getType() == EventType.CANCELLED) {
      writePrice(event.orderPrice);
      EventFormat.writeAmount(block, event.remainingQuantity);
    }
  }

  private void writeFillFields(Event event) {
    int tagOffset = block.reserveBytes(1);
    int tag = EventFormat.FILL_TAG;
    if (event.fillSequence != slots.getLastFillSequence() + 1) {
      tag |= EventFormat.HAS_FILL_SEQUENCE;
      block.writeVarLong(event.fillSequence);
    }
    slots.setLastFillSequence(event.fillSequence);
    if (event.fillPrice != slots.getLastPrice()) {
      tag |= EventFormat.HAS_PRICE;
      writePrice(event.fillPrice);
    }
    if (event.remainingQuantity != 0) {
      tag |= EventFormat.HAS_QUANTITY;
      EventFormat.writeAmount(block, event.fillQuantity);
    }
    if (event.passiveRemainingQuantity != 0) {
      tag |= EventFormat.HAS_PASSIVE_REMAINDER;
      EventFormat.writeAmount(block, event.passiveRemainingQuantity);
    }
    block.writeVarLong(event.sequence - event.passiveOrderSequence);
    EventFormat.writeFirm(block, event.passiveFirm);
    event.passiveClientOrderId.writeTo(block);
    block.getArray()[tagOffset] = (byte) tag;
  }

  private void writePrice(long price) {
    EventFormat.writeAmount(block, price - slots.getLastPrice());
    slots.setLastPrice(price);
  }
}
