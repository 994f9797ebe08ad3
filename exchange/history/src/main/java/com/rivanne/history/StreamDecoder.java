package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.bits.AdaptiveCode;
import com.rivanne.history.bits.BitReader;
import com.rivanne.history.bits.IdDecoder;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.Arrays;
import java.util.function.Predicate;

/** Decodes the events that {@link StreamEncoder} wrote. Not thread-safe. */
final class StreamDecoder implements EventDecoder.Body {
  private static final int INITIAL_SEQUENCE_COUNT = 1024;
  private static final int INITIAL_ORDER_COUNT = 600;

  private final Event event;
  private final BitReader usedIds;
  private final BitReader bits;
  private final long expectedChecksum;
  private final IdDecoder ids = new IdDecoder();
  private final StreamContext context = new StreamContext();
  private final InstrumentSlots slots = context.slots;
  private final KnownOrders orders = new KnownOrders(INITIAL_ORDER_COUNT);
  // Indexed by the sequences from the first linkable one.
  private int[] orderBySequence = new int[INITIAL_SEQUENCE_COUNT];
  private int enteringOrder;
  private long ownId;
  // Of the order for which readLink has returned KnownOrders.NONE.
  private long earlierOrderSequence;
  private int usedIdCount;

  /** {@code block} is positioned after its header. */
  StreamDecoder(ByteReader block, long firstSequence, Event event) {
    this.event = event;
    int idBitCount = block.readVarInt();
    int eventBitCount = block.readVarInt();
    usedIds = new BitReader(block, idBitCount);
    bits = new BitReader(block, eventBitCount);
    expectedChecksum = block.readLong();
    context.firstLinkableSequence = firstSequence;
  }

  /**
   * Returns how many used IDs there are through the first or else the last one of {@code firm} that
   * satisfies {@code condition}, or 0. {@code block} is positioned after its header, and stays so.
   */
  static int countIdsThroughMatch(
      ByteReader block, int firm, Predicate<ClientOrderId> condition, boolean firstMatch) {
    int position = block.getPosition();
    int idBitCount = block.readVarInt();
    block.readVarInt();
    BitReader usedIds = new BitReader(block, idBitCount);
    block.setPosition(position);
    IdDecoder ids = new IdDecoder();
    ClientOrderId id = new ClientOrderId();
    int matchCount = 0;
    for (int count = 1; usedIds.hasRemaining(); count++) {
      ids.readUsedId(usedIds);
      if (ids.getFirm() == firm && condition.test(ids.loadId(id))) {
        if (firstMatch) {
          return count;
        }
        matchCount = count;
      }
    }
    return matchCount;
  }

  /** Returns the number of used IDs that the events so far have. */
  int getUsedIdCount() {
    return usedIdCount;
  }

  @Override
  public boolean readEvent(long sequence) {
    if (!bits.hasRemaining()) {
      if (context.linkChecksum != expectedChecksum) {
        throw new MalformedDataException(
            "the block before sequence " + sequence + " links an order that had other fields");
      }
      return false;
    }
    event.sequence = sequence;
    event.lateRequestDay = 0;
    if (bits.readBits(1) != 0) {
      readFill(0, 0);
      return true;
    }
    long kind = readKind();
    if (EventKinds.getCategory(kind) == EventKinds.CLOCK) {
      event.epoch += context.epochChange.readValue(bits);
      event.timeUs += context.timeChange.readValue(bits);
      bits.readBits(1);
      kind = readKind();
    }
    if (EventKinds.isNewOrder(kind)) {
      readAccepted(kind);
    } else {
      event.setType(readOtherEvent(kind));
    }
    return true;
  }

  private long readKind() {
    return context.kinds.getKey(context.kinds.readIndex(bits));
  }

  private void readAccepted(long kind) {
    readRequest(kind);
    readTerms(kind, event.sequence, 0);
    enteringOrder =
        orders.addOrder(
            event.sequence, ids.getFirm(), ownId, event.orderPrice, event.remainingQuantity);
    int offset = Math.toIntExact(event.sequence - context.firstLinkableSequence);
    if (offset >= orderBySequence.length) {
      orderBySequence = Arrays.copyOf(orderBySequence, 2 * offset);
    }
    orderBySequence[offset] = enteringOrder;
    event.setType(EventType.ACCEPTED);
  }

  private EventType readOtherEvent(long kind) {
    int category = EventKinds.getCategory(kind);
    return switch (category) {
      case EventKinds.REQUEST -> readAcceptedChange(kind);
      case EventKinds.FILL -> {
        readFill(context.fillSequenceSkip.readValue(bits), context.fillShortfall.readValue(bits));
        yield EventType.FILL;
      }
      case EventKinds.REJECTED -> {
        readRejected(kind);
        yield EventType.REJECTED;
      }
      case EventKinds.CONTINUATION -> {
        readRequest(kind);
        readReplace(kind);
        yield EventType.CONTINUATION;
      }
      case EventKinds.EXPIRED -> {
        event.setCancelCause(EventKinds.getCancelCause(kind));
        yield EventType.EXPIRED;
      }
      case EventKinds.PADDING -> {
        event.clearResult();
        yield EventType.PADDING;
      }
      case EventKinds.GAP -> {
        event.clearResult();
        context.firstLinkableSequence = event.sequence + EventType.GAP.getSequenceCount();
        yield EventType.GAP;
      }
      default ->
          throw new MalformedDataException(
              "unknown event kind " + kind + " at sequence " + event.sequence);
    };
  }

  private EventType readAcceptedChange(long kind) {
    readRequest(kind);
    Action action = event.request.getAction();
    if (action == Action.CANCEL) {
      readCancelled(kind);
      return EventType.CANCELLED;
    }
    if (action == Action.REPLACE) {
      readReplace(kind);
      event.setCancelCause(CancelCause.REQUESTED);
      return EventType.REPLACED;
    }
    event.clearResult();
    event.cancelledOrderCount = (int) context.cancelledOrderCount.readValue(bits);
    return EventType.MASS_CANCELLED;
  }

  private void readFill(long skip, long shortfall) {
    int sideCode = event.getSideCode() ^ 1;
    int order = readLink(sideCode);
    if (order == KnownOrders.NONE) {
      ids.readNamedId(bits);
      order = readEarlierTerms(sideCode, event.passiveClientOrderId);
    } else {
      loadLinkedOrder(order, event.passiveClientOrderId);
    }
    long remainder = orders.getRemainder(order);
    event.addFill(Math.min(event.remainingQuantity, remainder) - shortfall);
    event.fillSequence = slots.getLastFillSequence() + 1 + skip;
    event.fillPrice = orders.getPrice(order);
    event.passiveOrderSequence = orders.getSequence(order);
    event.passiveFirm = orders.getFirm(order);
    event.passiveRemainingQuantity = remainder - event.fillQuantity;
    event.setType(EventType.FILL);
    orders.setRemainder(order, event.passiveRemainingQuantity);
    orders.setRemainder(enteringOrder, event.remainingQuantity);
    slots.setLastFill(event.fillSequence, event.fillPrice, sideCode, order);
  }

  private void readCancelled(long kind) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    ClientOrderId originalId = event.request.getOriginalClientOrderId();
    long filledQuantity = context.filledQuantity.readValue(bits);
    int order = readLink(sideCode);
    if (order == KnownOrders.NONE) {
      ids.readOriginalId(bits, event.request.getFirm());
      order = readEarlierTerms(sideCode, originalId);
    } else {
      loadLinkedOrder(order, originalId);
    }
    event.setCancelCause(EventKinds.getCancelCause(kind));
    event.setOrder(
        orders.getSequence(order),
        Side.fromCode(sideCode),
        orders.getPrice(order),
        filledQuantity,
        orders.getRemainder(order));
  }

  /** Also reads a continuation. */
  private void readReplace(long kind) {
    int firm = event.request.getFirm();
    ClientOrderId originalId = event.request.getOriginalClientOrderId();
    long filledQuantity = context.filledQuantity.readValue(bits);
    enteringOrder = readLink(EventKinds.getOrderSideCode(kind));
    if (enteringOrder == KnownOrders.NONE) {
      ids.readOriginalId(bits, firm);
      ids.loadId(originalId);
      enteringOrder = orders.addOrder(earlierOrderSequence, firm, ownId, 0, 0);
    } else {
      ids.loadRetainedId(orders.getId(enteringOrder), originalId);
      context.addLink(orders.getFirm(enteringOrder), originalId, 0, 0);
    }
    readTerms(kind, orders.getSequence(enteringOrder), filledQuantity);
    orders.replaceOrder(enteringOrder, ownId, event.orderPrice, event.remainingQuantity);
  }

  private void readRejected(long kind) {
    readRequest(kind);
    EventKinds.loadRejection(kind, event);
    OrderRequest request = event.request;
    if (request.hasOriginalId()) {
      readUsedId(request.getOriginalClientOrderId());
    }
    if (request.hasTerms()) {
      request.setPrice(context.rejectedPrice.readValue(bits));
      request.setQuantity(context.quantity.readValue(bits));
    }
  }

  /** Sets the request's attributes, key and extension, and clears its other fields. */
  private void readRequest(long kind) {
    OrderRequest request = event.request;
    EventKinds.loadRequest(kind, event);
    context.selectInstrument(context.instruments.readIndex(bits));
    readUsedId(request.getClientOrderId());
    ownId = ids.retainId();
    request.getOriginalClientOrderId().clear();
    request.setInstrumentId(slots.getInstrumentId()).setFirm(ids.getFirm());
    request.setPrice(Prices.NONE).setQuantity(0);
    if (EventKinds.countExtensions(kind) > 0) {
      readExtension(request);
    }
  }

  private void readUsedId(ClientOrderId target) {
    ids.readUsedId(usedIds);
    ids.loadId(target);
    usedIdCount++;
  }

  private void readExtension(OrderRequest request) {
    for (long mask = context.extensionMask.readValue(bits); mask != 0; mask &= mask - 1) {
      int tag = Long.numberOfTrailingZeros(mask);
      ExtensionField field = ExtensionField.fromTag(tag);
      context.lastExtension[tag] += context.extensionChanges[tag].readSignedValue(bits);
      request.setExtensionValue(field, context.lastExtension[tag]);
    }
  }

  /** Returns the linked order, or else sets {@link #earlierOrderSequence} and returns NONE. */
  private int readLink(int sideCode) {
    if (bits.readBits(1) != 0) {
      return (int) slots.getLastPassive(sideCode);
    }
    if (bits.readBits(1) != 0) {
      long orderSequence = event.sequence - context.linkedOrderAge.readValue(bits);
      return orderBySequence[(int) (orderSequence - context.firstLinkableSequence)];
    }
    earlierOrderSequence = event.sequence - context.earlierOrderAge.readValue(bits);
    return KnownOrders.NONE;
  }

  private void loadLinkedOrder(int order, ClientOrderId id) {
    ids.loadRetainedId(orders.getId(order), id);
    context.addLink(orders.getFirm(order), id, orders.getPrice(order), orders.getRemainder(order));
  }

  /** Adds the order whose ID has just been read, copies that to {@code id}, and returns it. */
  private int readEarlierTerms(int sideCode, ClientOrderId id) {
    ids.loadId(id);
    return orders.addOrder(
        earlierOrderSequence,
        ids.getFirm(),
        ids.retainId(),
        readPrice(context.earlierOrderPrice, sideCode),
        context.quantity.readValue(bits));
  }

  private void readTerms(long kind, long orderSequence, long filledQuantity) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price;
    if (EventKinds.canRest(kind)) {
      price = readPrice(context.dayPrice, sideCode);
      slots.setLastPrice(price);
    } else if (EventKinds.isMarketOrder(kind)) {
      price = context.marketPrice.readValue(bits);
    } else {
      price = readPrice(context.immediatePrice, sideCode);
    }
    event.request.setPrice(price).setQuantity(context.quantity.readValue(bits));
    event.setEnteringOrder(orderSequence, Side.fromCode(sideCode), filledQuantity);
  }

  private long readPrice(AdaptiveCode code, int sideCode) {
    if (slots.getLastPrice() == 0) {
      context.lastFirstPrice += context.firstPrice.readSignedValue(bits);
      slots.setLastPrice(context.lastFirstPrice);
      return context.lastFirstPrice;
    }
    return slots.getLastPrice()
        + EventFormat.orientPriceChange(code.readSignedValue(bits), sideCode);
  }
}
