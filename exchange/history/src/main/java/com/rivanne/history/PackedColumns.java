package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.column.ColumnReader;
import com.rivanne.protocol.OrderRequest;

/**
 * Reads the {@linkplain BlockColumn columns} of a packed block, and decodes the values that are
 * relative to an instrument's slot. Not thread-safe.
 */
final class PackedColumns {
  private static final int COLUMN_COUNT = BlockColumn.values().length;

  private final ColumnReader[] columns = new ColumnReader[COLUMN_COUNT];
  private final ExtensionReader extensions = new ExtensionReader();
  private final InstrumentSlots slots;
  private final KnownOrders orders;

  PackedColumns(InstrumentSlots slots, KnownOrders orders) {
    this.slots = slots;
    this.orders = orders;
  }

  /** {@code block} is positioned at its first column. */
  void openColumns(ByteReader block) {
    for (int index = 0; index < COLUMN_COUNT; index++) {
      columns[index] = new ColumnReader(block);
    }
    extensions.openColumns(block);
  }

  /** Gives {@code request} the block's extension at {@code index}, which must rise in each call. */
  void readExtensionAt(int index, OrderRequest request) {
    extensions.readExtensionAt(index, request);
  }

  boolean hasValue(BlockColumn column) {
    return columns[column.ordinal()].hasValue();
  }

  long readValue(BlockColumn column) {
    return columns[column.ordinal()].readValue();
  }

  long readValueAt(BlockColumn column, int index) {
    return columns[column.ordinal()].readValueAt(index);
  }

  /** Selects the slot of the next request's instrument. */
  void readInstrument() {
    int slotIndex = (int) readValue(BlockColumn.INSTRUMENT_SLOT);
    if (slotIndex == slots.getUsedCount()) {
      slots.addSlot((int) readValue(BlockColumn.INSTRUMENT_ID));
    }
    slots.selectSlot(slotIndex);
  }

  /** Returns the linked order, or {@link KnownOrders#NONE}. */
  int readLink(int sideCode) {
    int link = (int) readValue(BlockColumn.ORDER_LINK);
    return link == KnownOrders.NO_LINK
        ? KnownOrders.NONE
        : orders.decodeLink(link, slots.getLastPassive(sideCode));
  }

  /** Reads the price of an order that enters the book. */
  long readOrderPrice(long kind) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    if (EventKinds.canRest(kind)) {
      slots.setLastPrice(readPrice(BlockColumn.DAY_PRICE, sideCode));
      return slots.getLastPrice();
    }
    return EventKinds.isMarketOrder(kind)
        ? readValue(BlockColumn.MARKET_PRICE)
        : readPrice(BlockColumn.IMMEDIATE_PRICE, sideCode);
  }

  /** Selects the slot of an auction fill's instrument, and reads the fill's price. */
  long readAuctionPrice() {
    readInstrument();
    slots.setLastPrice(readPrice(BlockColumn.EARLIER_ORDER_PRICE, 0));
    return slots.getLastPrice();
  }

  long readPrice(BlockColumn column, int sideCode) {
    return slots.getLastPrice() == 0
        ? readValue(BlockColumn.FIRST_PRICE)
        : slots.getLastPrice() + EventFormat.orientPriceChange(readValue(column), sideCode);
  }
}
