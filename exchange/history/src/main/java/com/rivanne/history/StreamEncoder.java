package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.history.bits.AdaptiveCode;
import com.rivanne.history.bits.BitWriter;
import com.rivanne.history.bits.IdEncoder;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import org.jspecify.annotations.Nullable;

/**
 * Writes each event to the bit streams of a block as it is recorded, so that closing the block only
 * copies them. {@link StreamDecoder} is its inverse. Not thread-safe.
 *
 * <p>An order's sequence alone decides whether it is linked. The order must therefore be as the
 * earlier events have left it, which the block's checksum lets the decoder verify.
 */
final class StreamEncoder implements BlockEncoder {
  private final BitWriter usedIds = new BitWriter();
  private final BitWriter bits = new BitWriter();
  private final IdEncoder ids = new IdEncoder();
  private final StreamContext context = new StreamContext();
  private final InstrumentSlots slots = context.slots;
  private final ByteWriter header = new ByteWriter();
  private long firstSequence;
  private long earlierFillCount;
  private long epoch;
  private long timeUs;
  // The last result of copyBlock, which several readers may need before the next event.
  private byte @Nullable [] copiedBlock;
  private int copiedBitCount;

  @Override
  public void startBlock(long sequence, long fillCount) {
    firstSequence = sequence;
    earlierFillCount = fillCount;
    epoch = 0;
    timeUs = 0;
    copiedBlock = null;
    usedIds.clear();
    bits.clear();
    ids.reset();
    context.reset(sequence);
  }

  @Override
  public byte[] copyBlock() {
    if (copiedBlock == null || copiedBitCount != bits.getBitCount()) {
      copiedBlock = joinStreams();
      copiedBitCount = bits.getBitCount();
    }
    return copiedBlock;
  }

  @Override
  public void writeEvent(Event event) {
    switch (event.getType()) {
      case ACCEPTED -> writeAccepted(event);
      case FILL -> writeFill(event);
      case CANCELLED -> writeCancelled(event);
      case REPLACED -> writeReplace(EventKinds.REQUEST, event);
      case CONTINUATION -> writeReplace(EventKinds.CONTINUATION, event);
      case REJECTED -> writeRejected(event);
      case MASS_CANCELLED -> {
        writeRequest(EventKinds.createKind(EventKinds.REQUEST, event), event);
        context.cancelledOrderCount.writeValue(bits, event.cancelledOrderCount);
      }
      case EXPIRED -> {
        long kind = EventKinds.createKind(EventKinds.EXPIRED);
        startEvent(EventKinds.addCancelCause(kind, event.getCancelCause()), event);
      }
      case PADDING -> startEvent(EventKinds.createKind(EventKinds.PADDING), event);
      case GAP -> {
        startEvent(EventKinds.createKind(EventKinds.GAP), event);
        context.firstLinkableSequence = event.getLastSequence() + 1;
      }
    }
  }

  void writeAccepted(Event event) {
    long kind = EventKinds.createKind(EventKinds.REQUEST, event);
    writeRequest(kind, event);
    writeTerms(kind, event.request);
  }

  void writeFill(Event event) {
    bits.ensureWritable();
    long shortfall = Math.min(event.remainingQuantity, event.passiveRemainingQuantity);
    long skip = event.fillSequence - slots.getLastFillSequence() - 1;
    if ((shortfall | skip) != 0) {
      writeKind(EventKinds.createKind(EventKinds.FILL));
      context.fillSequenceSkip.writeValue(bits, skip);
      context.fillShortfall.writeValue(bits, shortfall);
    } else {
      bits.writeBits(1, 1);
    }
    int sideCode = event.getSideCode() ^ 1;
    long orderSequence = event.passiveOrderSequence;
    long remainder = event.passiveRemainingQuantity + event.fillQuantity;
    if (writeLink(event.sequence, orderSequence, sideCode)) {
      context.addLink(event.passiveFirm, event.passiveClientOrderId, event.fillPrice, remainder);
    } else {
      ids.writeNamedId(bits, event.passiveFirm, event.passiveClientOrderId);
      writeEarlierTerms(sideCode, event.fillPrice, remainder);
    }
    slots.setLastFill(event.fillSequence, event.fillPrice, sideCode, orderSequence);
  }

  void writeCancelled(Event event) {
    long kind = EventKinds.createKind(EventKinds.REQUEST, event);
    kind = EventKinds.addOrderSide(kind, event.getSide());
    writeRequest(EventKinds.addCancelCause(kind, event.getCancelCause()), event);
    if (!writeOriginalOrder(event, event.orderPrice, event.remainingQuantity)) {
      writeEarlierTerms(event.getSideCode(), event.orderPrice, event.remainingQuantity);
    }
  }

  private void writeReplace(int category, Event event) {
    long kind = EventKinds.addOrderSide(EventKinds.createKind(category, event), event.getSide());
    writeRequest(kind, event);
    writeOriginalOrder(event, 0, 0);
    writeTerms(kind, event.request);
  }

  private void writeRejected(Event event) {
    long kind = EventKinds.createKind(EventKinds.REJECTED, event);
    writeRequest(EventKinds.addRejection(kind, event.getReason(), event.namesEarlierDay()), event);
    OrderRequest request = event.request;
    if (request.hasOriginalId()) {
      ids.writeUsedId(usedIds, request.getFirm(), request.getOriginalClientOrderId());
    }
    if (request.hasTerms()) {
      context.rejectedPrice.writeValue(bits, request.getPrice());
      context.quantity.writeValue(bits, request.getQuantity());
    }
  }

  private void startEvent(long kind, Event event) {
    bits.ensureWritable();
    if (event.timeUs != timeUs || event.epoch != epoch) {
      writeClock(event);
    }
    writeKind(kind);
  }

  private void writeClock(Event event) {
    writeKind(EventKinds.createKind(EventKinds.CLOCK));
    context.epochChange.writeValue(bits, event.epoch - epoch);
    context.timeChange.writeValue(bits, event.timeUs - timeUs);
    epoch = event.epoch;
    timeUs = event.timeUs;
  }

  private void writeKind(long kind) {
    bits.writeBits(0, 1);
    context.kinds.writeKey(bits, kind);
  }

  private void writeRequest(long kind, Event event) {
    OrderRequest request = event.request;
    startEvent(kind, event);
    long instrumentId = Integer.toUnsignedLong(request.getInstrumentId());
    context.selectInstrument(context.instruments.writeKey(bits, instrumentId));
    usedIds.ensureWritable();
    ids.writeUsedId(usedIds, request.getFirm(), request.getClientOrderId());
    if (request.hasExtension()) {
      writeExtension(request);
    }
  }

  private void writeExtension(OrderRequest request) {
    long mask = 0;
    for (int tag = 0; tag < ExtensionField.COUNT; tag++) {
      mask |= request.getExtensionValue(ExtensionField.fromTag(tag)) == 0 ? 0 : 1L << tag;
    }
    context.extensionMask.writeValue(bits, mask);
    for (; mask != 0; mask &= mask - 1) {
      int tag = Long.numberOfTrailingZeros(mask);
      long value = request.getExtensionValue(ExtensionField.fromTag(tag));
      context.extensionChanges[tag].writeSignedValue(bits, value - context.lastExtension[tag]);
      context.lastExtension[tag] = value;
      bits.ensureWritable();
    }
  }

  /** Writes the order that the request names, and returns whether it is linked. */
  private boolean writeOriginalOrder(Event event, long price, long remainder) {
    int firm = event.request.getFirm();
    ClientOrderId originalId = event.request.getOriginalClientOrderId();
    context.filledQuantity.writeValue(bits, event.filledQuantity);
    boolean linked = writeLink(event.sequence, event.orderSequence, event.getSideCode());
    if (linked) {
      context.addLink(firm, originalId, price, remainder);
    } else {
      ids.writeOriginalId(bits, firm, originalId);
    }
    return linked;
  }

  /** Identifies an order, and returns whether the block has stated it. */
  private boolean writeLink(long sequence, long orderSequence, int sideCode) {
    if (orderSequence == slots.getLastPassive(sideCode)) {
      bits.writeBits(1, 1);
      return true;
    }
    boolean linked = orderSequence >= context.firstLinkableSequence;
    bits.writeBits(linked ? 2 : 0, 2);
    (linked ? context.linkedOrderAge : context.earlierOrderAge)
        .writeValue(bits, sequence - orderSequence);
    return linked;
  }

  private void writeEarlierTerms(int sideCode, long price, long remainder) {
    writePrice(context.earlierOrderPrice, price, sideCode);
    context.quantity.writeValue(bits, remainder);
  }

  private void writeTerms(long kind, OrderRequest request) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price = request.getPrice();
    if (EventKinds.canRest(kind)) {
      writePrice(context.dayPrice, price, sideCode);
      slots.setLastPrice(price);
    } else if (EventKinds.isMarketOrder(kind)) {
      context.marketPrice.writeValue(bits, price);
    } else {
      writePrice(context.immediatePrice, price, sideCode);
    }
    context.quantity.writeValue(bits, request.getQuantity());
  }

  private void writePrice(AdaptiveCode code, long price, int sideCode) {
    long lastPrice = slots.getLastPrice();
    if (lastPrice == 0) {
      writeFirstPrice(price);
    } else {
      code.writeSignedValue(bits, EventFormat.orientPriceChange(price - lastPrice, sideCode));
    }
  }

  private void writeFirstPrice(long price) {
    context.firstPrice.writeSignedValue(bits, price - context.lastFirstPrice);
    context.lastFirstPrice = price;
    slots.setLastPrice(price);
  }

  private byte[] joinStreams() {
    header.clear();
    EventFormat.writeHeader(header, EventFormat.STREAM_VERSION, firstSequence, earlierFillCount);
    header.writeVarInt(usedIds.getBitCount());
    header.writeVarInt(bits.getBitCount());
    int eventsOffset = header.getLength() + usedIds.getByteCount();
    int checksumOffset = eventsOffset + bits.getByteCount();
    byte[] block = new byte[checksumOffset + Long.BYTES];
    System.arraycopy(header.getArray(), 0, block, 0, header.getLength());
    usedIds.copyTo(block, header.getLength());
    bits.copyTo(block, eventsOffset);
    LittleEndian.putLong(block, checksumOffset, context.linkChecksum);
    return block;
  }
}
