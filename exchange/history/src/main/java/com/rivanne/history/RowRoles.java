package com.rivanne.history;

import com.rivanne.protocol.Action;

/**
 * What a row of {@link EventRows} contributes to a block, as flags that a table gives for its kind.
 * {@link RowSplitter} computes with these instead of branching on the kind.
 */
final class RowRoles {
  // The lowest bits are the ordinal of the column that gets the row's price.
  private static final int PRICE_COLUMN_MASK = 0x1F;

  // The bit indexes of the flags.
  static final int EVENT = 5;
  static final int USED_ID = 6;
  static final int ENTERING = 7;
  static final int RESTING = 8;
  static final int REFERENCE = 9;
  static final int FILL = 10;

  /** A reference that neither compares nor states the order's price and remainder. */
  static final int REPLACED = 11;

  /** The row's price becomes the instrument's reference price. */
  static final int SETS_PRICE = 12;

  /** The code of the order's side. */
  static final int SIDE = 13;

  /** The price column of a row that stores no price. */
  static final int NO_COLUMN = BlockColumn.values().length;

  private static final char[] ROLES_BY_KIND = createTable();

  private RowRoles() {}

  static int getRoles(long kind) {
    return ROLES_BY_KIND[(int) kind & (EventKinds.BASIC_KIND_COUNT - 1)];
  }

  /** Returns 0 or 1. */
  static int getFlag(int roles, int flagIndex) {
    return (roles >>> flagIndex) & 1;
  }

  static int getPriceColumn(int roles) {
    return roles & PRICE_COLUMN_MASK;
  }

  static int setPriceColumn(int roles, BlockColumn column) {
    return (roles & ~PRICE_COLUMN_MASK) | column.ordinal();
  }

  private static char[] createTable() {
    char[] table = new char[EventKinds.BASIC_KIND_COUNT];
    for (int kind = 0; kind < table.length; kind++) {
      table[kind] = (char) (computeRoles(kind) | (EventKinds.getOrderSideCode(kind) << SIDE));
    }
    return table;
  }

  private static int computeRoles(int kind) {
    Action action = EventKinds.getAction(kind);
    return switch (EventKinds.getCategory(kind)) {
      case EventKinds.REQUEST, EventKinds.CONTINUATION ->
          action == Action.NEW || action == Action.REPLACE
              ? computeEnteringRoles(kind)
              : combineFlags(EVENT, USED_ID);
      case EventKinds.REJECTED -> combineFlags(EVENT, USED_ID);
      case EventKinds.NAMED_ID -> combineFlags(USED_ID);
      case EventKinds.REFERENCE -> computeReferenceRoles(action);
      default -> combineFlags(EVENT);
    };
  }

  private static int computeEnteringRoles(int kind) {
    if (EventKinds.canRest(kind)) {
      return setPriceColumn(
          combineFlags(EVENT, USED_ID, ENTERING, RESTING, SETS_PRICE), BlockColumn.DAY_PRICE);
    }
    return setPriceColumn(
        combineFlags(EVENT, USED_ID, ENTERING),
        EventKinds.isMarketOrder(kind) ? BlockColumn.MARKET_PRICE : BlockColumn.IMMEDIATE_PRICE);
  }

  private static int computeReferenceRoles(Action action) {
    if (action == EventKinds.FILL_ACTION) {
      return combineFlags(REFERENCE, FILL, SETS_PRICE);
    }
    return action == Action.REPLACE ? combineFlags(REFERENCE, REPLACED) : combineFlags(REFERENCE);
  }

  private static int combineFlags(int... flagIndexes) {
    int roles = NO_COLUMN;
    for (int flagIndex : flagIndexes) {
      roles |= 1 << flagIndex;
    }
    return roles;
  }
}
