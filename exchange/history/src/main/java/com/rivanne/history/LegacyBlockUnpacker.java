package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.column.IdColumnReader;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;

/** Decodes the events that {@link LegacyBlockPacker} packed. Not thread-safe. */
final class LegacyBlockUnpacker implements EventDecoder.Body {
  private final Event event;
  private final IdWords ids = new IdWords();
  private final IdColumnReader usedIds;
  private final IdColumnReader earlierOrderIds;
  private final LegacyPackedColumns columns;
  private final LegacyInstrumentSlots slots = new LegacyInstrumentSlots();
  private final LegacyKnownOrders orders;
  // The kinds to read before the clock next changes, or a negative number if it never does.
  private long clockGap;
  // Of the order that is entering the book.
  private long pendingFillCount;
  private long ownId;
  private boolean canRest;
  private int extensionCount;

  /** {@code block} is positioned after its header. */
  LegacyBlockUnpacker(ByteReader block, Event event) {
    this.event = event;
    usedIds = new IdColumnReader(block, ids);
    earlierOrderIds = new IdColumnReader(block, ids);
    orders = new LegacyKnownOrders(block.readVarInt());
    columns = new LegacyPackedColumns(slots, orders);
    columns.openColumns(block);
    readClockGap();
  }

  @Override
  public boolean readEvent(long sequence) {
    if (pendingFillCount == 0 && !columns.hasValue(LegacyBlockColumn.KIND)) {
      return false;
    }
    event.sequence = sequence;
    event.lateRequestDay = 0;
    if (pendingFillCount > 0) {
      readFill();
      event.setType(EventType.FILL);
      return true;
    }
    if (clockGap == 0) {
      event.epoch += columns.readValue(LegacyBlockColumn.EPOCH_CHANGE);
      event.timeUs += columns.readValue(LegacyBlockColumn.TIME_CHANGE);
      readClockGap();
    }
    clockGap--;
    event.setType(readBody(columns.readValue(LegacyBlockColumn.KIND)));
    return true;
  }

  private void readClockGap() {
    clockGap =
        columns.hasValue(LegacyBlockColumn.CLOCK_GAP)
            ? columns.readValue(LegacyBlockColumn.CLOCK_GAP)
            : -1;
  }

  private EventType readBody(long kind) {
    int category = EventKinds.getCategory(kind);
    return switch (category) {
      case EventKinds.REQUEST -> readAcceptedRequest(kind);
      case EventKinds.REJECTED -> {
        readRejection(kind);
        yield EventType.REJECTED;
      }
      case EventKinds.CONTINUATION -> {
        readKey(kind);
        readReplaceOrContinuation(kind);
        yield EventType.CONTINUATION;
      }
      case EventKinds.EXPIRED -> {
        event.setCancelCause(EventKinds.getCancelCause(kind));
        yield EventType.EXPIRED;
      }
      case EventKinds.PADDING, EventKinds.GAP -> {
        event.clearResult();
        yield category == EventKinds.GAP ? EventType.GAP : EventType.PADDING;
      }
      default ->
          throw new MalformedDataException(
              "unknown event kind " + kind + " at sequence " + event.sequence);
    };
  }

  private EventType readAcceptedRequest(long kind) {
    readKey(kind);
    Action action = event.request.getAction();
    if (action == Action.NEW) {
      readEnteringOrder(kind, event.sequence, 0);
      return EventType.ACCEPTED;
    }
    if (action == Action.CANCEL) {
      readCancellation(kind);
      return EventType.CANCELLED;
    }
    if (action == Action.REPLACE) {
      readReplaceOrContinuation(kind);
      event.setCancelCause(CancelCause.REQUESTED);
      return EventType.REPLACED;
    }
    event.clearResult();
    event.cancelledOrderCount = (int) columns.readValue(LegacyBlockColumn.REJECTED_QUANTITY);
    return EventType.MASS_CANCELLED;
  }

  /** Sets the request's attributes and key, and clears its other fields. */
  private void readKey(long kind) {
    EventKinds.loadRequest(kind, event);
    if (EventKinds.countExtensions(kind) > 0) {
      columns.readExtensionAt(extensionCount++, event.request);
    }
    columns.readInstrument();
    ownId = usedIds.readId();
    OrderRequest request = event.request;
    ids.loadId(ownId, request.getClientOrderId());
    request.getOriginalClientOrderId().clear();
    request.setInstrumentId(slots.getInstrumentId()).setFirm(usedIds.getFirm());
    request.setPrice(Prices.NONE).setQuantity(0);
  }

  private void readRejection(long kind) {
    readKey(kind);
    EventKinds.loadRejection(kind, event);
    OrderRequest request = event.request;
    if (request.hasOriginalId()) {
      ids.loadId(usedIds.readId(), request.getOriginalClientOrderId());
    }
    if (request.hasTerms()) {
      request.setPrice(columns.readValue(LegacyBlockColumn.REJECTED_PRICE));
      request.setQuantity(columns.readValue(LegacyBlockColumn.REJECTED_QUANTITY));
    }
  }

  private void readCancellation(long kind) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    int order = readRestingOrder(sideCode);
    ids.loadId(orders.getId(order), event.request.getOriginalClientOrderId());
    event.setCancelCause(EventKinds.getCancelCause(kind));
    event.setOrder(
        orders.getSequence(order),
        Side.fromCode(sideCode),
        orders.getPrice(order),
        columns.readValue(LegacyBlockColumn.FILLED_QUANTITY),
        orders.getRemainder(order));
  }

  private void readReplaceOrContinuation(long kind) {
    int order = columns.readLink(EventKinds.getOrderSideCode(kind));
    boolean linked = order != LegacyKnownOrders.NONE;
    long orderSequence = linked ? orders.getSequence(order) : readEarlierSequence();
    long originalId = linked ? orders.getId(order) : earlierOrderIds.readId();
    ids.loadId(originalId, event.request.getOriginalClientOrderId());
    readEnteringOrder(kind, orderSequence, columns.readValue(LegacyBlockColumn.FILLED_QUANTITY));
  }

  private void readEnteringOrder(long kind, long orderSequence, long filledQuantity) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price = columns.readOrderPrice(kind);
    canRest = EventKinds.canRest(kind);
    event.request.setPrice(price).setQuantity(columns.readValue(LegacyBlockColumn.QUANTITY));
    event.setEnteringOrder(orderSequence, Side.fromCode(sideCode), filledQuantity);
    pendingFillCount = columns.readValue(LegacyBlockColumn.FILL_COUNT);
    addOrderAfterFills();
  }

  private void readFill() {
    int passiveSideCode = event.getSide().getCode() ^ 1;
    int order = readRestingOrder(passiveSideCode);
    long earlierRemainder = orders.getRemainder(order);
    long maxQuantity = Math.min(event.remainingQuantity, earlierRemainder);
    event.addFill(maxQuantity - columns.readValue(LegacyBlockColumn.FILL_SHORTFALL));
    event.fillSequence =
        slots.getLastFillSequence() + 1 + columns.readValue(LegacyBlockColumn.FILL_SEQUENCE_SKIP);
    event.fillPrice = orders.getPrice(order);
    event.passiveOrderSequence = orders.getSequence(order);
    event.passiveFirm = orders.getFirm(order);
    event.passiveRemainingQuantity = earlierRemainder - event.fillQuantity;
    ids.loadId(orders.getId(order), event.passiveClientOrderId);
    orders.setRemainder(order, event.passiveRemainingQuantity);
    slots.setLastFill(event.fillSequence, event.fillPrice, passiveSideCode, order);
    pendingFillCount--;
    addOrderAfterFills();
  }

  private void addOrderAfterFills() {
    if (canRest && pendingFillCount == 0) {
      int firm = event.request.getFirm();
      orders.addOrder(event.orderSequence, firm, ownId, event.orderPrice, event.remainingQuantity);
    }
  }

  private int readRestingOrder(int sideCode) {
    int order = columns.readLink(sideCode);
    if (order != LegacyKnownOrders.NONE) {
      return order;
    }
    long id = earlierOrderIds.readId();
    return orders.addOrder(
        readEarlierSequence(),
        earlierOrderIds.getFirm(),
        id,
        columns.readPrice(LegacyBlockColumn.EARLIER_ORDER_PRICE, sideCode),
        columns.readValue(LegacyBlockColumn.EARLIER_ORDER_REMAINDER));
  }

  private long readEarlierSequence() {
    return event.sequence - columns.readValue(LegacyBlockColumn.EARLIER_ORDER_AGE);
  }
}
