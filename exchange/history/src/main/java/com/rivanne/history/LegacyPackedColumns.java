package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.column.ColumnReader;
import com.rivanne.protocol.OrderRequest;

/**
 * Reads the {@linkplain LegacyBlockColumn columns} of a packed block, and decodes the values that
 * are relative to an instrument's slot. Not thread-safe.
 */
final class LegacyPackedColumns {
  private static final int COLUMN_COUNT = LegacyBlockColumn.values().length;

  private final ColumnReader[] columns = new ColumnReader[COLUMN_COUNT];
  private final ExtensionReader extensions = new ExtensionReader();
  private final LegacyInstrumentSlots slots;
  private final LegacyKnownOrders orders;

  LegacyPackedColumns(LegacyInstrumentSlots slots, LegacyKnownOrders orders) {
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

  boolean hasValue(LegacyBlockColumn column) {
    return columns[column.ordinal()].hasValue();
  }

  long readValue(LegacyBlockColumn column) {
    return columns[column.ordinal()].readValue();
  }

  long readValueAt(LegacyBlockColumn column, int index) {
    return columns[column.ordinal()].readValueAt(index);
  }

  /** Selects the slot of the next request's instrument. */
  void readInstrument() {
    int slotIndex = (int) readValue(LegacyBlockColumn.INSTRUMENT_SLOT);
    if (slotIndex == slots.getUsedCount()) {
      slots.addSlot((int) readValue(LegacyBlockColumn.INSTRUMENT_ID));
    }
    slots.selectSlot(slotIndex);
  }

  /** Returns the linked order, or {@link LegacyKnownOrders#NONE}. */
  int readLink(int sideCode) {
    int link = (int) readValue(LegacyBlockColumn.ORDER_LINK);
    return link == LegacyKnownOrders.NO_LINK
        ? LegacyKnownOrders.NONE
        : orders.decodeLink(link, slots.getLastPassive(sideCode));
  }

  /** Reads the price of an order that enters the book. */
  long readOrderPrice(long kind) {
    int sideCode = EventKinds.getOrderSideCode(kind);
    if (EventKinds.canRest(kind)) {
      slots.setLastPrice(readPrice(LegacyBlockColumn.DAY_PRICE, sideCode));
      return slots.getLastPrice();
    }
    return EventKinds.isMarketOrder(kind)
        ? readValue(LegacyBlockColumn.MARKET_PRICE)
        : readPrice(LegacyBlockColumn.IMMEDIATE_PRICE, sideCode);
  }

  long readPrice(LegacyBlockColumn column, int sideCode) {
    return slots.getLastPrice() == 0
        ? readValue(LegacyBlockColumn.FIRST_PRICE)
        : slots.getLastPrice() + EventFormat.orientPriceChange(readValue(column), sideCode);
  }
}
