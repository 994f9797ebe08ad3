package com.rivanne.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.ColumnPacker;
import com.rivanne.history.column.ColumnWriter;
import com.rivanne.history.column.IdColumnWriter;
import com.rivanne.history.column.IdWords;
import com.rivanne.protocol.Action;
import org.agrona.collections.Int2IntHashMap;

/**
 * Packs {@link EventRows} into the {@linkplain BlockColumn columns} of a block. {@link
 * BlockUnpacker} is its inverse. A thread's shards share one instance, which so stays in its cache.
 */
final class BlockPacker {
  private static final ThreadLocal<BlockPacker> PACKERS = ThreadLocal.withInitial(BlockPacker::new);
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
  private final ColumnWriter extensionColumn = new ColumnWriter();
  private final IdColumnWriter usedIds = new IdColumnWriter();
  private final IdColumnWriter earlierOrderIds = new IdColumnWriter();
  private final ColumnPacker columnPacker = new ColumnPacker();
  private final ByteWriter block = new ByteWriter();
  private final InstrumentSlots slots = new InstrumentSlots();
  private final Int2IntHashMap slotIndexByInstrument = new Int2IntHashMap(256, 0.5f, NO_SLOT);
  private final KnownOrders orders = new KnownOrders(ORDER_TABLE_SIZE);
  // Direct-mapped. An index that an earlier block left cannot match, so it is never cleared.
  private final int[] orderBySequence = new int[ORDER_TABLE_SIZE];
  private EventRows rows = new EventRows();
  private IdWords ids = rows.getIds();
  private long sequence;

  private BlockPacker() {}

  static byte[] packBlock(EventRows rows, long firstSequence, long fillCount) {
    BlockPacker packer = PACKERS.get();
    packer.splitRows(rows, firstSequence);
    return packer.drainColumns(firstSequence, fillCount);
  }

  private void splitRows(EventRows source, long firstSequence) {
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
      long kind = source.getWord(row, EventRows.KIND);
      if (EventKinds.getCategory(kind) == EventKinds.CLOCK) {
        clockGapColumn.addValue(clockGap);
        epochChangeColumn.addValue(source.getWord(row, EventRows.EPOCH) - epoch);
        timeChangeColumn.addValue(source.getWord(row, EventRows.TIME) - timeUs);
        epoch = source.getWord(row, EventRows.EPOCH);
        timeUs = source.getWord(row, EventRows.TIME);
        clockGap = 0;
        row += EventRows.CLOCK_ROW_WORDS;
        kind = source.getWord(row, EventRows.KIND);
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
    return addEnteringOrder(row, row + EventRows.NEW_ORDER_ROW_WORDS, kind, sequence++, 0);
  }

  private int addOtherEvent(int row, long kind) {
    if (kind == EventKinds.AUCTION_FILL_KIND) {
      return addAuctionFill(row);
    }
    int category = EventKinds.getCategory(kind);
    if (category == EventKinds.EXPIRED
        || category == EventKinds.PADDING
        || category == EventKinds.GAP) {
      sequence += category == EventKinds.GAP ? EventType.GAP.getSequenceCount() : 1;
      return row + EventRows.BARE_ROW_WORDS;
    }
    addKey(row);
    Action action = EventKinds.getAction(kind);
    if (category == EventKinds.REJECTED) {
      addRejection(row, action);
    } else if (action == Action.CANCEL) {
      addCancellation(row, kind);
    } else if (action == Action.MASS_CANCEL) {
      rejectedQuantityColumn.addValue(rows.getWord(row, EventRows.CANCELLED_ORDER_COUNT));
    } else {
      return addReplaceOrContinuation(row, kind);
    }
    sequence++;
    return row + EventRows.FULL_ROW_WORDS;
  }

  /** States both orders, since they are rarely in the block, and leaves the known orders alone. */
  private int addAuctionFill(int buyerRow) {
    int sellerRow = buyerRow + EventRows.FULL_ROW_WORDS;
    addInstrument(buyerRow);
    long price = rows.getWord(sellerRow, EventRows.PRICE);
    addPrice(earlierOrderPriceColumn, price, 0);
    slots.setLastPrice(price);
    quantityColumn.addValue(rows.getWord(sellerRow, EventRows.QUANTITY));
    long fillSequence = rows.getWord(sellerRow, EventRows.FILL_SEQUENCE);
    fillSequenceSkipColumn.addValue(fillSequence - slots.getLastFillSequence() - 1);
    slots.setLastFillSequence(fillSequence);
    for (int row = buyerRow; row <= sellerRow; row += EventRows.FULL_ROW_WORDS) {
      earlierOrderAgeColumn.addValue(sequence - rows.getWord(row, EventRows.ORDER_SEQUENCE));
      earlierOrderIds.addId(rows.getFirm(row), rows.getWord(row, EventRows.ID), ids);
      earlierOrderRemainderColumn.addValue(rows.getWord(row, EventRows.PASSIVE_REMAINDER));
    }
    sequence += EventType.AUCTION_FILL.getSequenceCount();
    return buyerRow + EventRows.AUCTION_FILL_WORDS;
  }

  private void addKey(int row) {
    addInstrument(row);
    usedIds.addId(rows.getFirm(row), rows.getWord(row, EventRows.ID), ids);
  }

  private void addInstrument(int row) {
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
  }

  private void addRejection(int row, Action action) {
    if (action == Action.CANCEL || action == Action.REPLACE) {
      usedIds.addId(rows.getFirm(row), rows.getWord(row, EventRows.ORIGINAL_ID), ids);
    }
    if (action == Action.NEW || action == Action.REPLACE) {
      rejectedPriceColumn.addValue(rows.getWord(row, EventRows.PRICE));
      rejectedQuantityColumn.addValue(rows.getWord(row, EventRows.QUANTITY));
    }
  }

  private void addCancellation(int row, long kind) {
    filledQuantityColumn.addValue(rows.getWord(row, EventRows.FILLED_QUANTITY));
    addRestingOrder(
        row,
        EventKinds.getOrderSideCode(kind),
        rows.getWord(row, EventRows.ORIGINAL_ID),
        rows.getWord(row, EventRows.QUANTITY));
  }

  private int addReplaceOrContinuation(int row, long kind) {
    long originalId = rows.getWord(row, EventRows.ORIGINAL_ID);
    int order = findOrder(row, originalId);
    if (order == KnownOrders.NONE) {
      addEarlierOrder(row, originalId);
    } else {
      addLink(order, EventKinds.getOrderSideCode(kind));
    }
    long filledQuantity = rows.getWord(row, EventRows.FILLED_QUANTITY);
    filledQuantityColumn.addValue(filledQuantity);
    if (EventKinds.getCategory(kind) == EventKinds.REQUEST) {
      sequence++;
    }
    long orderSequence = rows.getWord(row, EventRows.ORDER_SEQUENCE);
    return addEnteringOrder(
        row, row + EventRows.FULL_ROW_WORDS, kind, orderSequence, filledQuantity);
  }

  private int addEnteringOrder(
      int row, int firstFillRow, long kind, long orderSequence, long filledQuantity) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    long price = rows.getWord(row, EventRows.PRICE);
    long quantity = rows.getWord(row, EventRows.QUANTITY);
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
        && rows.getWord(nextRow, EventRows.KIND) == EventKinds.FILL_KIND) {
      remainder -= addFill(nextRow, sideCode ^ 1, remainder);
      nextRow += EventRows.FULL_ROW_WORDS;
    }
    fillCountColumn.addValue((nextRow - firstFillRow) / EventRows.FULL_ROW_WORDS);
    if (canRest) {
      addKnownOrder(row, orderSequence, rows.getWord(row, EventRows.ID), remainder);
    }
    return nextRow;
  }

  /** Returns the traded quantity. */
  private long addFill(int row, int passiveSideCode, long aggressorRemainder) {
    long quantity = rows.getWord(row, EventRows.QUANTITY);
    long remainder = rows.getWord(row, EventRows.PASSIVE_REMAINDER);
    long earlierRemainder = remainder + quantity;
    int order =
        addRestingOrder(row, passiveSideCode, rows.getWord(row, EventRows.ID), earlierRemainder);
    orders.setRemainder(order, remainder);
    fillShortfallColumn.addValue(Math.min(aggressorRemainder, earlierRemainder) - quantity);
    long fillSequence = rows.getWord(row, EventRows.FILL_SEQUENCE);
    fillSequenceSkipColumn.addValue(fillSequence - slots.getLastFillSequence() - 1);
    slots.setLastFill(fillSequence, rows.getWord(row, EventRows.PRICE), passiveSideCode, order);
    sequence += EventType.FILL.getSequenceCount();
    return quantity;
  }

  /** Links or states the order that a fill or a cancellation takes, and returns its index. */
  private int addRestingOrder(int row, int sideCode, long id, long remainder) {
    long price = rows.getWord(row, EventRows.PRICE);
    int order = findOrder(row, id);
    if (order != KnownOrders.NONE
        && orders.getPrice(order) == price
        && orders.getRemainder(order) == remainder) {
      addLink(order, sideCode);
      return order;
    }
    addEarlierOrder(row, id);
    addPrice(earlierOrderPriceColumn, price, sideCode);
    earlierOrderRemainderColumn.addValue(remainder);
    return addKnownOrder(row, rows.getWord(row, EventRows.ORDER_SEQUENCE), id, remainder);
  }

  private int findOrder(int row, long id) {
    long orderSequence = rows.getWord(row, EventRows.ORDER_SEQUENCE);
    int order = orderBySequence[(int) orderSequence & (ORDER_TABLE_SIZE - 1)];
    boolean found =
        orders.getSequence(order) == orderSequence
            && order < orders.getCount()
            && orders.getFirm(order) == rows.getFirm(row)
            && ids.areEqual(orders.getId(order), id);
    return found ? order : KnownOrders.NONE;
  }

  private void addLink(int order, int sideCode) {
    orderLinkColumn.addValue(orders.encodeLink(order, slots.getLastPassive(sideCode)));
  }

  private void addEarlierOrder(int row, long id) {
    orderLinkColumn.addValue(KnownOrders.NO_LINK);
    earlierOrderAgeColumn.addValue(sequence - rows.getWord(row, EventRows.ORDER_SEQUENCE));
    earlierOrderIds.addId(rows.getFirm(row), id, ids);
  }

  private int addKnownOrder(int row, long orderSequence, long id, long remainder) {
    long price = rows.getWord(row, EventRows.PRICE);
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

  private ColumnWriter addColumn(BlockColumn column) {
    columns[column.ordinal()] = new ColumnWriter();
    return columns[column.ordinal()];
  }
}
