package com.rivanne.history;

import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdColumnWriter;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The open block, as {@linkplain BlockColumn columns} of plain words that {@link BlockPacker} packs.
 * {@link BlockUnpacker} is its inverse. Not thread-safe.
 */
final class PackedBlockEncoder implements BlockEncoder {
  private static final int ORDER_TABLE_SIZE = 2048;
  private static final int NO_SLOT = -1;

  private final ColumnWriter[] columns = new ColumnWriter[BlockColumn.values().length];
  private final ColumnWriter kindColumn = addColumn(BlockColumn.KIND);
  private final ColumnWriter clockGapColumn = addColumn(BlockColumn.CLOCK_GAP);
  private final ColumnWriter epochChangeColumn = addColumn(BlockColumn.EPOCH_CHANGE);
  private final ColumnWriter timeChangeColumn = addColumn(BlockColumn.TIME_CHANGE);
  private final ColumnWriter instrumentSlotColumn = addColumn(BlockColumn.INSTRUMENT_SLOT);
  private final ColumnWriter instrumentIdColumn = addColumn(BlockColumn.INSTRUMENT_ID);
  private final ColumnWriter firstPriceColumn = addColumn(BlockColumn.FIRST_PRICE);
  private final ColumnWriter dayPriceColumn = addColumn(BlockColumn.DAY_PRICE);
  private final ColumnWriter immediatePriceColumn = addColumn(BlockColumn.IMMEDIATE_PRICE);
  private final ColumnWriter earlierOrderPriceColumn = addColumn(BlockColumn.EARLIER_ORDER_PRICE);
  private final ColumnWriter marketPriceColumn = addColumn(BlockColumn.MARKET_PRICE);
  private final ColumnWriter quantityColumn = addColumn(BlockColumn.QUANTITY);
  private final ColumnWriter fillCountColumn = addColumn(BlockColumn.FILL_COUNT);
  private final ColumnWriter orderLinkColumn = addColumn(BlockColumn.ORDER_LINK);
  private final ColumnWriter earlierOrderAgeColumn = addColumn(BlockColumn.EARLIER_ORDER_AGE);
  private final ColumnWriter earlierOrderRemainderColumn =
      addColumn(BlockColumn.EARLIER_ORDER_REMAINDER);
  private final ColumnWriter filledQuantityColumn = addColumn(BlockColumn.FILLED_QUANTITY);
  private final ColumnWriter fillSequenceSkipColumn = addColumn(BlockColumn.FILL_SEQUENCE_SKIP);
  private final ColumnWriter fillShortfallColumn = addColumn(BlockColumn.FILL_SHORTFALL);
  private final ColumnWriter rejectedPriceColumn = addColumn(BlockColumn.REJECTED_PRICE);
  private final ColumnWriter rejectedQuantityColumn = addColumn(BlockColumn.REJECTED_QUANTITY);
  private final IdWords ids = new IdWords();
  private final IdColumnWriter usedIds = new IdColumnWriter(ids);
  private final IdColumnWriter earlierOrderIds = new IdColumnWriter(ids);
  private final InstrumentSlots slots = new InstrumentSlots();
  private final Int2IntHashMap slotIndexByInstrument = new Int2IntHashMap(256, 0.5f, NO_SLOT);
  private final KnownOrders orders = new KnownOrders(1);
  // Direct-mapped, and valid where this block has set a bit of usedOrderSlots. The bits stay in
  // the CPU cache, and answer for most earlier orders.
  private final char[] orderBySequence = new char[ORDER_TABLE_SIZE];
  private final long[] usedOrderSlots = new long[ORDER_TABLE_SIZE / Long.SIZE];
  private long firstSequence;
  private long earlierFillCount;
  private long epoch;
  private long timeUs;
  // The number of kinds before the last change of the clock.
  private int clockKindCount;

  // The order that last entered the book. If it can rest, it becomes a known order after its fills.
  private boolean enteringOrderPending;
  private long enteringSequence;
  private int enteringFirm;
  private long enteringId;
  private long enteringPrice;
  private long enteringRemainder;
  private int passiveSideCode;

  // The last result of copyBlock, which several readers may want before the next event.
  private byte @Nullable [] packedBlock;
  private boolean changedSincePacking;

  @Override
  public void startBlock(long sequence, long fillCount) {
    firstSequence = sequence;
    earlierFillCount = fillCount;
    epoch = 0;
    timeUs = 0;
    clockKindCount = 0;
    enteringOrderPending = false;
    packedBlock = null;
    for (ColumnWriter column : columns) {
      column.clear();
    }
    ids.clear();
    usedIds.clear();
    earlierOrderIds.clear();
    slots.clear();
    slotIndexByInstrument.clear();
    orders.clear();
    Arrays.fill(usedOrderSlots, 0);
  }

  @Override
  public byte[] copyBlock() {
    if (packedBlock == null || changedSincePacking) {
      int orderCount = orders.getCount() + (enteringOrderPending ? 1 : 0);
      packedBlock =
          BlockPacker.startBlock(firstSequence, earlierFillCount)
              .finishBlock(usedIds, earlierOrderIds, orderCount, columns);
      changedSincePacking = false;
    }
    return packedBlock;
  }

  @Override
  public boolean mightHaveRequest(int firm, ClientOrderId id) {
    return usedIds.containsId(firm, id);
  }

  @Override
  public void writeEvent(Event event) {
    changedSincePacking = true;
    EventType type = event.getType();
    if (type == EventType.FILL) {
      addFill(event);
      return;
    }
    if (enteringOrderPending) {
      addKnownOrder(enteringSequence, enteringFirm, enteringId, enteringPrice, enteringRemainder);
      enteringOrderPending = false;
    }
    if (event.timeUs != timeUs || event.epoch != epoch) {
      addClockChange(event);
    }
    kindColumn.addValue(
        type == EventType.ACCEPTED ? addNewOrder(event) : addOtherEvent(type, event));
  }

  private void addClockChange(Event event) {
    clockGapColumn.addValue((long) kindColumn.getCount() - clockKindCount);
    epochChangeColumn.addValue(event.epoch - epoch);
    timeChangeColumn.addValue(event.timeUs - timeUs);
    clockKindCount = kindColumn.getCount();
    epoch = event.epoch;
    timeUs = event.timeUs;
  }

  /** Returns the event's kind. */
  private long addNewOrder(Event event) {
    long kind = EventKinds.createKind(EventKinds.REQUEST, event);
    addEnteringOrder(event.request, kind, addKey(event.request), event.sequence, 0);
    return kind;
  }

  /** Returns the event's kind, as the four methods below do. */
  private long addOtherEvent(EventType type, Event event) {
    return switch (type) {
      case CANCELLED -> addCancellation(event);
      case REPLACED -> addReplaceOrContinuation(EventKinds.REQUEST, event);
      case CONTINUATION -> addReplaceOrContinuation(EventKinds.CONTINUATION, event);
      case REJECTED -> addRejection(event);
      case MASS_CANCELLED -> addMassCancel(event);
      case EXPIRED ->
          EventKinds.addCancelCause(EventKinds.createKind(EventKinds.EXPIRED), event.getCancelCause());
      case PADDING -> EventKinds.createKind(EventKinds.PADDING);
      case GAP -> EventKinds.createKind(EventKinds.GAP);
      case ACCEPTED, FILL -> throw new IllegalArgumentException("type is " + type);
    };
  }

  private long addCancellation(Event event) {
    OrderRequest request = event.request;
    addKey(request);
    filledQuantityColumn.addValue(event.filledQuantity);
    addRestingOrder(
        event.sequence,
        event.orderSequence,
        request.getFirm(),
        request.getOriginalClientOrderId(),
        event.getSide().getCode(),
        event.orderPrice,
        event.remainingQuantity);
    long kind = EventKinds.createKind(EventKinds.REQUEST, event);
    return EventKinds.addOrderSide(
        EventKinds.addCancelCause(kind, event.getCancelCause()), event.getSide());
  }

  private long addReplaceOrContinuation(int category, Event event) {
    OrderRequest request = event.request;
    long id = addKey(request);
    ClientOrderId originalId = request.getOriginalClientOrderId();
    int order = findOrder(event.orderSequence, request.getFirm(), originalId);
    if (order == KnownOrders.NONE) {
      addEarlierOrder(event.sequence - event.orderSequence, request.getFirm(), originalId);
    } else {
      addLink(order, event.getSide().getCode());
    }
    filledQuantityColumn.addValue(event.filledQuantity);
    long kind = EventKinds.addOrderSide(EventKinds.createKind(category, event), event.getSide());
    addEnteringOrder(request, kind, id, event.orderSequence, event.filledQuantity);
    return kind;
  }

  private long addRejection(Event event) {
    OrderRequest request = event.request;
    addKey(request);
    if (request.hasOriginalId()) {
      usedIds.addId(request.getFirm(), request.getOriginalClientOrderId());
    }
    if (request.hasTerms()) {
      rejectedPriceColumn.addValue(request.getPrice());
      rejectedQuantityColumn.addValue(request.getQuantity());
    }
    long kind = EventKinds.createKind(EventKinds.REJECTED, event);
    return EventKinds.addRejection(kind, event.getReason(), event.namesEarlierDay());
  }

  private long addMassCancel(Event event) {
    addKey(event.request);
    rejectedQuantityColumn.addValue(event.cancelledOrderCount);
    return EventKinds.createKind(EventKinds.REQUEST, event);
  }

  /** Selects the request's instrument, and returns the word of its ID. */
  private long addKey(OrderRequest request) {
    int instrumentId = request.getInstrumentId();
    int slotIndex = slotIndexByInstrument.get(instrumentId);
    if (slotIndex == NO_SLOT) {
      slotIndex = slots.getUsedCount();
      slotIndexByInstrument.put(instrumentId, slotIndex);
      slots.addSlot(instrumentId);
      instrumentIdColumn.addValue(instrumentId);
    }
    slots.selectSlot(slotIndex);
    instrumentSlotColumn.addValue(slotIndex);
    return usedIds.addId(request.getFirm(), request.getClientOrderId());
  }

  private void addEnteringOrder(
      OrderRequest request, long kind, long id, long orderSequence, long filledQuantity) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price = request.getPrice();
    if (EventKinds.canRest(kind)) {
      addPrice(dayPriceColumn, price, sideCode);
      slots.setLastPrice(price);
      enteringOrderPending = true;
      enteringSequence = orderSequence;
      enteringFirm = request.getFirm();
      enteringId = id;
      enteringPrice = price;
    } else if (EventKinds.isMarketOrder(kind)) {
      marketPriceColumn.addValue(price);
    } else {
      addPrice(immediatePriceColumn, price, sideCode);
    }
    quantityColumn.addValue(request.getQuantity());
    fillCountColumn.addValue(0);
    enteringRemainder = Math.max(0, request.getQuantity() - filledQuantity);
    passiveSideCode = sideCode ^ 1;
  }

  private void addFill(Event event) {
    long quantity = event.fillQuantity;
    long earlierRemainder = event.passiveRemainingQuantity + quantity;
    int order =
        addRestingOrder(
            event.sequence,
            event.passiveOrderSequence,
            event.passiveFirm,
            event.passiveClientOrderId,
            passiveSideCode,
            event.fillPrice,
            earlierRemainder);
    orders.setRemainder(order, event.passiveRemainingQuantity);
    fillCountColumn.incrementLastValue();
    fillShortfallColumn.addValue(Math.min(enteringRemainder, earlierRemainder) - quantity);
    fillSequenceSkipColumn.addValue(event.fillSequence - slots.getLastFillSequence() - 1);
    slots.setLastFill(event.fillSequence, event.fillPrice, passiveSideCode, order);
    enteringRemainder -= quantity;
  }

  /** Links or states the order that a fill or a cancellation takes, and returns its index. */
  private int addRestingOrder(
      long sequence, long orderSequence, int firm, ClientOrderId id, int sideCode, long price, long remainder) {
    int order = findOrder(orderSequence, firm, id);
    if (order != KnownOrders.NONE
        && orders.getPrice(order) == price
        && orders.getRemainder(order) == remainder) {
      addLink(order, sideCode);
      return order;
    }
    long idWord = addEarlierOrder(sequence - orderSequence, firm, id);
    addPrice(earlierOrderPriceColumn, price, sideCode);
    earlierOrderRemainderColumn.addValue(remainder);
    return addKnownOrder(orderSequence, firm, idWord, price, remainder);
  }

  private int findOrder(long orderSequence, int firm, ClientOrderId id) {
    int slot = (int) orderSequence & (ORDER_TABLE_SIZE - 1);
    if ((usedOrderSlots[slot / Long.SIZE] & (1L << slot)) == 0) {
      return KnownOrders.NONE;
    }
    int order = orderBySequence[slot];
    boolean found =
        orders.getSequence(order) == orderSequence
            && orders.getFirm(order) == firm
            && ids.isWordOf(orders.getId(order), id);
    return found ? order : KnownOrders.NONE;
  }

  private void addLink(int order, int sideCode) {
    orderLinkColumn.addValue(orders.encodeLink(order, slots.getLastPassive(sideCode)));
  }

  /** Returns the word of {@code id}. */
  private long addEarlierOrder(long age, int firm, ClientOrderId id) {
    orderLinkColumn.addValue(KnownOrders.NO_LINK);
    earlierOrderAgeColumn.addValue(age);
    return earlierOrderIds.addId(firm, id);
  }

  private int addKnownOrder(long orderSequence, int firm, long id, long price, long remainder) {
    int order = orders.addOrder(orderSequence, firm, id, price, remainder);
    int slot = (int) orderSequence & (ORDER_TABLE_SIZE - 1);
    orderBySequence[slot] = (char) order;
    usedOrderSlots[slot / Long.SIZE] |= 1L << slot;
    return order;
  }

  private void addPrice(ColumnWriter column, long price, int sideCode) {
    if (slots.getLastPrice() == 0) {
      firstPriceColumn.addValue(price);
    } else {
      column.addValue(EventFormat.orientPriceChange(price - slots.getLastPrice(), sideCode));
    }
  }

  private ColumnWriter addColumn(BlockColumn column) {
    columns[column.ordinal()] = new ColumnWriter();
    return columns[column.ordinal()];
  }
}
