package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.column.ColumnReader;
import com.rivanne.history.column.IdColumnReader;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import java.util.function.Predicate;

/** Decodes the events that {@link BlockPacker} packed. Not thread-safe. */
final class BlockUnpacker implements EventDecoder.Body {
  private static final int COLUMN_COUNT = BlockColumn.values().length;

  private final Event event;
  private final IdWords ids = new IdWords();
  private final IdColumnReader usedIds;
  private final IdColumnReader earlierOrderIds;
  private final ColumnReader[] columns = new ColumnReader[COLUMN_COUNT];
  private final InstrumentSlots slots = new InstrumentSlots();
  private final KnownOrders orders;
  // The kinds to read before the clock next changes, or a negative number if it never does.
  private long clockGap;
  // Of the order that is entering the book.
  private long pendingFillCount;
  private long ownId;
  private boolean canRest;

  /** {@code block} is positioned after its header. */
  BlockUnpacker(ByteReader block, Event event) {
    this.event = event;
    usedIds = new IdColumnReader(block, ids);
    earlierOrderIds = new IdColumnReader(block, ids);
    orders = new KnownOrders(block.readVarInt());
    for (int index = 0; index < COLUMN_COUNT; index++) {
      columns[index] = new ColumnReader(block);
    }
    readClockGap();
  }

  /** Tests the IDs of {@code firm} that the block's requests have, or that rejected ones name. */
  static boolean listsId(ByteReader block, int firm, Predicate<ClientOrderId> condition) {
    IdWords words = new IdWords();
    ClientOrderId id = new ClientOrderId();
    IdColumnReader listedIds = new IdColumnReader(block, words);
    while (listedIds.hasId()) {
      long listedId = listedIds.readId();
      if (listedIds.getFirm() == firm) {
        words.loadId(listedId, id);
        if (condition.test(id)) {
          return true;
        }
      }
    }
    return false;
  }

  @Override
  public boolean readEvent(long sequence) {
    if (pendingFillCount == 0 && !columns[BlockColumn.KIND.ordinal()].hasValue()) {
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
      event.epoch += readValue(BlockColumn.EPOCH_CHANGE);
      event.timeUs += readValue(BlockColumn.TIME_CHANGE);
      readClockGap();
    }
    clockGap--;
    event.setType(readBody(readValue(BlockColumn.KIND)));
    return true;
  }

  private void readClockGap() {
    ColumnReader gaps = columns[BlockColumn.CLOCK_GAP.ordinal()];
    clockGap = gaps.hasValue() ? gaps.readValue() : -1;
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
    event.cancelledOrderCount = (int) readValue(BlockColumn.REJECTED_QUANTITY);
    return EventType.MASS_CANCELLED;
  }

  /** Sets the request's attributes and key, and clears its other fields. */
  private void readKey(long kind) {
    EventKinds.loadRequest(kind, event);
    int slotIndex = (int) readValue(BlockColumn.INSTRUMENT_SLOT);
    if (slotIndex == slots.getUsedCount()) {
      slots.addSlot((int) readValue(BlockColumn.INSTRUMENT_ID));
    }
    slots.selectSlot(slotIndex);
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
      request.setPrice(readValue(BlockColumn.REJECTED_PRICE));
      request.setQuantity(readValue(BlockColumn.REJECTED_QUANTITY));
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
        readValue(BlockColumn.FILLED_QUANTITY),
        orders.getRemainder(order));
  }

  private void readReplaceOrContinuation(long kind) {
    int order = readLink(EventKinds.getOrderSideCode(kind));
    boolean linked = order != KnownOrders.NONE;
    long orderSequence = linked ? orders.getSequence(order) : readEarlierSequence();
    long originalId = linked ? orders.getId(order) : earlierOrderIds.readId();
    ids.loadId(originalId, event.request.getOriginalClientOrderId());
    readEnteringOrder(kind, orderSequence, readValue(BlockColumn.FILLED_QUANTITY));
  }

  private void readEnteringOrder(long kind, long orderSequence, long filledQuantity) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price;
    canRest = EventKinds.canRest(kind);
    if (canRest) {
      price = readPrice(BlockColumn.DAY_PRICE, sideCode);
      slots.setLastPrice(price);
    } else if (EventKinds.isMarketOrder(kind)) {
      price = readValue(BlockColumn.MARKET_PRICE);
    } else {
      price = readPrice(BlockColumn.IMMEDIATE_PRICE, sideCode);
    }
    event.request.setPrice(price).setQuantity(readValue(BlockColumn.QUANTITY));
    event.setEnteringOrder(orderSequence, Side.fromCode(sideCode), filledQuantity);
    pendingFillCount = readValue(BlockColumn.FILL_COUNT);
    addOrderAfterFills();
  }

  private void readFill() {
    int passiveSideCode = event.getSide().getCode() ^ 1;
    int order = readRestingOrder(passiveSideCode);
    long earlierRemainder = orders.getRemainder(order);
    long maxQuantity = Math.min(event.remainingQuantity, earlierRemainder);
    event.addFill(maxQuantity - readValue(BlockColumn.FILL_SHORTFALL));
    event.fillSequence =
        slots.getLastFillSequence() + 1 + readValue(BlockColumn.FILL_SEQUENCE_SKIP);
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
    int order = readLink(sideCode);
    if (order != KnownOrders.NONE) {
      return order;
    }
    long id = earlierOrderIds.readId();
    return orders.addOrder(
        readEarlierSequence(),
        earlierOrderIds.getFirm(),
        id,
        readPrice(BlockColumn.EARLIER_ORDER_PRICE, sideCode),
        readValue(BlockColumn.EARLIER_ORDER_REMAINDER));
  }

  private int readLink(int sideCode) {
    int link = (int) readValue(BlockColumn.ORDER_LINK);
    return link == KnownOrders.NO_LINK
        ? KnownOrders.NONE
        : orders.decodeLink(link, slots.getLastPassive(sideCode));
  }

  private long readEarlierSequence() {
    return event.sequence - readValue(BlockColumn.EARLIER_ORDER_AGE);
  }

  private long readPrice(BlockColumn column, int sideCode) {
    return slots.getLastPrice() == 0
        ? readValue(BlockColumn.FIRST_PRICE)
        : slots.getLastPrice() + EventFormat.orientPriceChange(readValue(column), sideCode);
  }

  private long readValue(BlockColumn column) {
    return columns[column.ordinal()].readValue();
  }
}
