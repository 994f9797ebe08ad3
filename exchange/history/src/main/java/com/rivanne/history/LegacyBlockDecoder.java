package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;

/** Decodes the events that {@link LegacyBlockEncoder} wrote. Not thread-safe. */
final class LegacyBlockDecoder implements EventDecoder.Body {
  private final ByteReader block;
  private final Event event;
  private final LegacyInstrumentSlots slots = new LegacyInstrumentSlots();

  /** {@code block} is positioned after its header. */
  LegacyBlockDecoder(ByteReader block, Event event) {
    this.block = block;
    this.event = event;
  }

  @Override
  public boolean readEvent(long sequence) {
    if (!block.hasRemaining()) {
      return false;
    }
    int tag = block.readByte();
    if (tag == EventFormat.EPOCH_TAG) {
      event.epoch += block.readVarLong();
      tag = block.readByte();
    }
    if (tag == EventFormat.TIME_TAG) {
      event.timeUs += block.readVarLong();
      tag = block.readByte();
    }
    event.lateRequestDay = 0;
    if (tag == EventFormat.LATE_REQUEST_TAG) {
      event.lateRequestDay = block.readVarInt();
      tag = block.readByte();
    }
    event.sequence = sequence;
    event.setType(readBody(tag));
    return true;
  }

  private EventType readBody(int tag) {
    if (tag < EventFormat.REJECTED_TAG) {
      return readAcceptedRequest(tag);
    }
    if (tag >= EventFormat.FILL_TAG) {
      readFill(tag);
      return EventType.FILL;
    }
    return switch (tag) {
      case EventFormat.GAP_TAG, EventFormat.PADDING_TAG -> {
        event.clearResult();
        yield tag == EventFormat.GAP_TAG ? EventType.GAP : EventType.PADDING;
      }
      case EventFormat.EXPIRED_TAG, EventFormat.SELF_TRADE_TAG -> {
        event.setCancelCause(
            tag == EventFormat.EXPIRED_TAG ? CancelCause.UNFILLED : CancelCause.SELF_TRADE);
        yield EventType.EXPIRED;
      }
      case EventFormat.PRICE_BAND_TAG -> {
        event.setCancelCause(CancelCause.PRICE_BAND);
        yield EventType.EXPIRED;
      }
      case EventFormat.UNSOLICITED_CANCEL_TAG -> {
        event.setCancelCause(CancelCause.fromCode(block.readByte()));
        readRequest(block.readByte());
        readOrder();
        yield EventType.CANCELLED;
      }
      case EventFormat.REJECTED_TAG, EventFormat.EARLIER_ORIGINAL_TAG -> {
        event.setRejection(
            Reason.fromCode(block.readByte()), tag == EventFormat.EARLIER_ORIGINAL_TAG);
        readRequest(block.readByte());
        yield EventType.REJECTED;
      }
      case EventFormat.CONTINUATION_TAG -> {
        readRequest(block.readByte());
        readOrder();
        yield EventType.CONTINUATION;
      }
      default ->
          throw new MalformedDataException(
              "unknown event tag " + tag + " at sequence " + event.sequence);
    };
  }

  private EventType readAcceptedRequest(int attributes) {
    readRequest(attributes);
    Action action = event.request.getAction();
    if (action == Action.NEW) {
      event.setEnteringOrder(event.sequence, event.request.getSide(), 0);
      return EventType.ACCEPTED;
    }
    if (action == Action.MASS_CANCEL) {
      event.clearResult();
      event.cancelledOrderCount = block.readVarInt();
      return EventType.MASS_CANCELLED;
    }
    readOrder();
    event.setCancelCause(CancelCause.REQUESTED);
    return action == Action.CANCEL ? EventType.CANCELLED : EventType.REPLACED;
  }

  private void readRequest(int attributes) {
    OrderRequest request = event.request.readAttributes(attributes, block);
    int slotIndex = block.readVarInt();
    if (slotIndex == slots.getUsedCount()) {
      slots.addSlot(block.readVarInt());
    } else {
      slots.selectSlot(slotIndex);
    }
    request.setInstrumentId(slots.getInstrumentId()).setFirm(EventFormat.readFirm(block));
    request.getClientOrderId().readFrom(block);
    if (!request.hasOriginalId()) {
      request.getOriginalClientOrderId().clear();
    } else {
      request.getOriginalClientOrderId().readFrom(block);
    }
    if (!request.hasTerms()) {
      request.setPrice(Prices.NONE).setQuantity(0);
    } else {
      request.setPrice(
          request.getOrderType() == OrderType.LIMIT ? readPrice() : EventFormat.readAmount(block));
      request.setQuantity(EventFormat.readAmount(block));
    }
  }

  private void readOrder() {
    long distanceAndSide = block.readVarLong();
    long orderSequence = event.sequence - (distanceAndSide >>> 1);
    Side side = Side.fromCode((int) (distanceAndSide & 1));
    long filledQuantity = EventFormat.readAmount(block);
    if (event.request.getAction() == Action.CANCEL) {
      event.setOrder(
          orderSequence, side, readPrice(), filledQuantity, EventFormat.readAmount(block));
    } else {
      event.setEnteringOrder(orderSequence, side, filledQuantity);
    }
  }

  private void readFill(int tag) {
    slots.setLastFillSequence(
        (tag & EventFormat.HAS_FILL_SEQUENCE) != 0
            ? block.readVarLong()
            : slots.getLastFillSequence() + 1);
    event.fillSequence = slots.getLastFillSequence();
    event.fillPrice = (tag & EventFormat.HAS_PRICE) != 0 ? readPrice() : slots.getLastPrice();
    event.addFill(
        (tag & EventFormat.HAS_QUANTITY) != 0
            ? EventFormat.readAmount(block)
            : event.remainingQuantity);
    event.passiveRemainingQuantity =
        (tag & EventFormat.HAS_PASSIVE_REMAINDER) != 0 ? EventFormat.readAmount(block) : 0;
    event.passiveOrderSequence = event.sequence - block.readVarLong();
    event.passiveFirm = EventFormat.readFirm(block);
    event.passiveClientOrderId.readFrom(block);
  }

  private long readPrice() {
    slots.setLastPrice(slots.getLastPrice() + EventFormat.readAmount(block));
    return slots.getLastPrice();
  }
}
