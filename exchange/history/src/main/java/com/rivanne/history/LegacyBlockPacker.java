package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.ColumnPacker;
import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdColumnWriter;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.Action;
import org.agrona.collections.Int2IntHashMap;

/**
 * Packs {@link LegacyEventRows} into the {@linkplain LegacyBlockColumn columns} of a block. {@link
 * LegacyBlockUnpacker} is its inverse. A thread's shards share one instance, which so stays in its
 * cache.
 */
final class LegacyBlockPacker {
  private static final ThreadLocal<LegacyBlockPacker> PACKERS =
      ThreadLocal.withInitial(LegacyBlockPacker::new);
  private static final int ORDER_TABLE_SIZE = 2048;
  private static final int NO_SLOT = -1;

  private final ColumnWriter[] columns = new ColumnWriter[LegacyBlockColumn.values().length];
  private final ColumnWriter kindColumn = addColumn(LegacyBlockColumn.KIND);
  private final ColumnWriter clockGapColumn = addColumn(LegacyBlockColumn.CLOCK_GAP);
  private final ColumnWriter epochChangeColumn = addColumn(LegacyBlockColumn.EPOCH_CHANGE);
  private final ColumnWriter timeChangeColumn = addColumn(LegacyBlockColumn.TIME_CHANGE);
  private final ColumnWriter instrumentSlotColumn = addColumn(LegacyBlockColumn.INSTRUMENT_SLOT);
  private final ColumnWriter instrumentIdColumn = addColumn(LegacyBlockColumn.INSTRUMENT_ID);
  private final ColumnWriter firstPriceColumn = addColumn(LegacyBlockColumn.FIRST_PRICE);
  private final ColumnWriter dayPriceColumn = addColumn(LegacyBlockColumn.DAY_PRICE);
  private final ColumnWriter immediatePriceColumn = addColumn(LegacyBlockColumn.IMMEDIATE_PRICE);
  private final ColumnWriter earlierOrderPriceColumn =
      addColumn(LegacyBlockColumn.EARLIER_ORDER_PRICE);
  private final ColumnWriter marketPriceColumn = addColumn(LegacyBlockColumn.MARKET_PRICE);
  private final ColumnWriter quantityColumn = addColumn(LegacyBlockColumn.QUANTITY);
  private final ColumnWriter fillCountColumn = addColumn(LegacyBlockColumn.FILL_COUNT);
  private final ColumnWriter orderLinkColumn = addColumn(LegacyBlockColumn.ORDER_LINK);
  private final ColumnWriter earlierOrderAgeColumn = addColumn(LegacyBlockColumn.EARLIER_ORDER_AGE);
  private final ColumnWriter earlierOrderRemainderColumn =
      addColumn(LegacyBlockColumn.EARLIER_ORDER_REMAINDER);
  private final ColumnWriter filledQuantityColumn = addColumn(LegacyBlockColumn.FILLED_QUANTITY);
  private final ColumnWriter fillSequenceSkipColumn =
      addColumn(LegacyBlockColumn.FILL_SEQUENCE_SKIP);
  private final ColumnWriter fillShortfallColumn = addColumn(LegacyBlockColumn.FILL_SHORTFALL);
  private final ColumnWriter rejectedPriceColumn = addColumn(LegacyBlockColumn.REJECTED_PRICE);
  private final ColumnWriter rejectedQuantityColumn =
      addColumn(LegacyBlockColumn.REJECTED_QUANTITY);
  private final ColumnWriter extensionColumn = new ColumnWriter();
  private final IdColumnWriter usedIds = new IdColumnWriter();
  private final IdColumnWriter earlierOrderIds = new IdColumnWriter();
  private final ColumnPacker columnPacker = new ColumnPacker();
  private final ByteWriter block = new ByteWriter();
  private final LegacyInstrumentSlots slots = new LegacyInstrumentSlots();
  private final Int2IntHashMap slotIndexByInstrument = new Int2IntHashMap(256, 0.5f, NO_SLOT);
  private final LegacyKnownOrders orders = new LegacyKnownOrders(ORDER_TABLE_SIZE);
  // Direct-mapped. An index that an earlier block left cannot match, so it is never cleared.
  private final int[] orderBySequence = new int[ORDER_TABLE_SIZE];
  private LegacyEventRows rows = new LegacyEventRows();
  private IdWords ids = rows.getIds();
  private long sequence;

  private LegacyBlockPacker() {}

  static byte[] packBlock(LegacyEventRows rows, long firstSequence, long fillCount) {
    LegacyBlockPacker packer = PACKERS.get();
    packer.splitRows(rows, firstSequence);
    return packer.drainColumns(firstSequence, fillCount);
  }

  private void splitRows(LegacyEventRows source, long firstSequence) {
    rows = source;
    ids = source.getIds();
    sequence = firstSequence;
    slots.clear();
    slotIndexByInstrument.clear();
    orders.clear();
    long epoch = 0;
    long timeUs = 0;
    int clockGap = 0;
    int row = 0;
    while (row < source.getLength()) {
      long kind = source.getWord(row, LegacyEventRows.KIND);
      if (EventKinds.getCategory(kind) == EventKinds.CLOCK) {
        clockGapColumn.addValue(clockGap);
        epochChangeColumn.addValue(source.getWord(row, LegacyEventRows.EPOCH) - epoch);
        timeChangeColumn.addValue(source.getWord(row, LegacyEventRows.TIME) - timeUs);
        epoch = source.getWord(row, LegacyEventRows.EPOCH);
        timeUs = source.getWord(row, LegacyEventRows.TIME);
        clockGap = 0;
        row += LegacyEventRows.CLOCK_ROW_WORDS;
        kind = source.getWord(row, LegacyEventRows.KIND);
      }
      clockGap++;
      kindColumn.addValue(kind);
      row = EventKinds.isNewOrder(kind) ? addNewOrder(row, kind) : addOtherEvent(row, kind);
    }
  }

  private byte[] drainColumns(long firstSequence, long fillCount) {
    block.clear();
    boolean extended = !rows.getExtensions().isEmpty();
    int version = extended ? EventFormat.EXTENDED_VERSION : EventFormat.PACKED_VERSION;
    EventFormat.writeHeader(block, version, firstSequence, fillCount);
    usedIds.drainIds(columnPacker, block);
    earlierOrderIds.drainIds(columnPacker, block);
    block.writeVarInt(orders.getCount());
    for (ColumnWriter column : columns) {
      columnPacker.packColumn(column, block);
      column.clear();
    }
    if (extended) {
      rows.getExtensions().packColumns(columnPacker, extensionColumn, block);
    }
    return block.toByteArray();
  }

  /** Returns the row after the event and its fills, as the methods below do. */
  private int addNewOrder(int row, long kind) {
    addKey(row);
    return addEnteringOrder(row, row + LegacyEventRows.NEW_ORDER_ROW_WORDS, kind, sequence++, 0);
  }

  private int addOtherEvent(int row, long kind) {
    int category = EventKinds.getCategory(kind);
    if (category == EventKinds.EXPIRED
        || category == EventKinds.PADDING
        || category == EventKinds.GAP) {
      sequence += category == EventKinds.GAP ? EventType.GAP.getSequenceCount() : 1;
      return row + LegacyEventRows.BARE_ROW_WORDS;
    }
    addKey(row);
    Action action = EventKinds.getAction(kind);
    if (category == EventKinds.REJECTED) {
      addRejection(row, action);
    } else if (action == Action.CANCEL) {
      addCancellation(row, kind);
    } else if (action == Action.MASS_CANCEL) {
      rejectedQuantityColumn.addValue(rows.getWord(row, LegacyEventRows.CANCELLED_ORDER_COUNT));
    } else {
      return addReplaceOrContinuation(row, kind);
    }
    sequence++;
    return row + LegacyEventRows.FULL_ROW_WORDS;
  }

  private void addKey(int row) {
    int instrumentId = rows.getInstrumentId(row);
    int slotIndex = slotIndexByInstrument.get(instrumentId);
    if (slotIndex == NO_SLOT) {
      slotIndex = slots.getUsedCount();
      slotIndexByInstrument.put(instrumentId, slotIndex);
      slots.addSlot(instrumentId);
      instrumentIdColumn.addValue(instrumentId);
    }
    slots.selectSlot(slotIndex);
    instrumentSlotColumn.addValue(slotIndex);
    usedIds.addId(rows.getFirm(row), rows.getWord(row, LegacyEventRows.ID), ids);
  }

  private void addRejection(int row, Action action) {
    if (action == Action.CANCEL || action == Action.REPLACE) {
      usedIds.addId(rows.getFirm(row), rows.getWord(row, LegacyEventRows.ORIGINAL_ID), ids);
    }
    if (action == Action.NEW || action == Action.REPLACE) {
      rejectedPriceColumn.addValue(rows.getWord(row, LegacyEventRows.PRICE));
      rejectedQuantityColumn.addValue(rows.getWord(row, LegacyEventRows.QUANTITY));
    }
  }

  private void addCancellation(int row, long kind) {
    filledQuantityColumn.addValue(rows.getWord(row, LegacyEventRows.FILLED_QUANTITY));
    addRestingOrder(
        row,
        EventKinds.getOrderSideCode(kind),
        rows.getWord(row, LegacyEventRows.ORIGINAL_ID),
        rows.getWord(row, LegacyEventRows.QUANTITY));
  }

  private int addReplaceOrContinuation(int row, long kind) {
    long originalId = rows.getWord(row, LegacyEventRows.ORIGINAL_ID);
    int order = findOrder(row, originalId);
    if (order == LegacyKnownOrders.NONE) {
      addEarlierOrder(row, originalId);
    } else {
      addLink(order, EventKinds.getOrderSideCode(kind));
    }
    long filledQuantity = rows.getWord(row, LegacyEventRows.FILLED_QUANTITY);
    filledQuantityColumn.addValue(filledQuantity);
    if (EventKinds.getCategory(kind) == EventKinds.REQUEST) {
      sequence++;
    }
    long orderSequence = rows.getWord(row, LegacyEventRows.ORDER_SEQUENCE);
    return addEnteringOrder(
        row, row + LegacyEventRows.FULL_ROW_WORDS, kind, orderSequence, filledQuantity);
  }

  private int addEnteringOrder(
      int row, int firstFillRow, long kind, long orderSequence, long filledQuantity) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price = rows.getWord(row, LegacyEventRows.PRICE);
    long quantity = rows.getWord(row, LegacyEventRows.QUANTITY);
    boolean canRest = EventKinds.canRest(kind);
    if (canRest) {
      addPrice(dayPriceColumn, price, sideCode);
      slots.setLastPrice(price);
    } else if (EventKinds.isMarketOrder(kind)) {
      marketPriceColumn.addValue(price);
    } else {
      addPrice(immediatePriceColumn, price, sideCode);
    }
    quantityColumn.addValue(quantity);
    long remainder = Math.max(0, quantity - filledQuantity);
    int nextRow = firstFillRow;
    while (nextRow < rows.getLength()
        && EventKinds.getCategory(rows.getWord(nextRow, LegacyEventRows.KIND)) == EventKinds.FILL) {
      remainder -= addFill(nextRow, sideCode ^ 1, remainder);
      nextRow += LegacyEventRows.FULL_ROW_WORDS;
    }
    fillCountColumn.addValue((nextRow - firstFillRow) / LegacyEventRows.FULL_ROW_WORDS);
    if (canRest) {
      addKnownOrder(row, orderSequence, rows.getWord(row, LegacyEventRows.ID), remainder);
    }
    return nextRow;
  }

  /** Returns the traded quantity. */
  private long addFill(int row, int passiveSideCode, long aggressorRemainder) {
    long quantity = rows.getWord(row, LegacyEventRows.QUANTITY);
    long remainder = rows.getWord(row, LegacyEventRows.PASSIVE_REMAINDER);
    long earlierRemainder = remainder + quantity;
    int order =
        addRestingOrder(
            row, passiveSideCode, rows.getWord(row, LegacyEventRows.ID), earlierRemainder);
    orders.setRemainder(order, remainder);
    fillShortfallColumn.addValue(Math.min(aggressorRemainder, earlierRemainder) - quantity);
    long fillSequence = rows.getWord(row, LegacyEventRows.FILL_SEQUENCE);
    fillSequenceSkipColumn.addValue(fillSequence - slots.getLastFillSequence() - 1);
    slots.setLastFill(
        fillSequence, rows.getWord(row, LegacyEventRows.PRICE), passiveSideCode, order);
    sequence += EventType.FILL.getSequenceCount();
    return quantity;
  }

  /** Links or states the order that a fill or a cancellation takes, and returns its index. */
  private int addRestingOrder(int row, int sideCode, long id, long remainder) {
    long price = rows.getWord(row, LegacyEventRows.PRICE);
    int order = findOrder(row, id);
    if (order != LegacyKnownOrders.NONE
        && orders.getPrice(order) == price
        && orders.getRemainder(order) == remainder) {
      addLink(order, sideCode);
      return order;
    }
    addEarlierOrder(row, id);
    addPrice(earlierOrderPriceColumn, price, sideCode);
    earlierOrderRemainderColumn.addValue(remainder);
    return addKnownOrder(row, rows.getWord(row, LegacyEventRows.ORDER_SEQUENCE), id, remainder);
  }

  private int findOrder(int row, long id) {
    long orderSequence = rows.getWord(row, LegacyEventRows.ORDER_SEQUENCE);
    int order = orderBySequence[(int) orderSequence & (ORDER_TABLE_SIZE - 1)];
    boolean found =
        orders.getSequence(order) == orderSequence
            && order < orders.getCount()
            && orders.getFirm(order) == rows.getFirm(row)
            && ids.areEqual(orders.getId(order), id);
    return found ? order : LegacyKnownOrders.NONE;
  }

  private void addLink(int order, int sideCode) {
    orderLinkColumn.addValue(orders.encodeLink(order, slots.getLastPassive(sideCode)));
  }

  private void addEarlierOrder(int row, long id) {
    orderLinkColumn.addValue(LegacyKnownOrders.NO_LINK);
    earlierOrderAgeColumn.addValue(sequence - rows.getWord(row, LegacyEventRows.ORDER_SEQUENCE));
    earlierOrderIds.addId(rows.getFirm(row), id, ids);
  }

  private int addKnownOrder(int row, long orderSequence, long id, long remainder) {
    long price = rows.getWord(row, LegacyEventRows.PRICE);
    int order = orders.addOrder(orderSequence, rows.getFirm(row), id, price, remainder);
    orderBySequence[(int) orderSequence & (ORDER_TABLE_SIZE - 1)] = order;
    return order;
  }

  private void addPrice(ColumnWriter column, long price, int sideCode) {
    if (slots.getLastPrice() == 0) {
      firstPriceColumn.addValue(price);
    } else {
      column.addValue(EventFormat.orientPriceChange(price - slots.getLastPrice(), sideCode));
    }
  }

  private ColumnWriter addColumn(LegacyBlockColumn column) {
    columns[column.ordinal()] = new ColumnWriter();
    return columns[column.ordinal()];
  }
}
