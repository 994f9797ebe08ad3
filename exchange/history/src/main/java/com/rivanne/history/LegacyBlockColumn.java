package com.rivanne.history;

/**
 * The columns of a packed block, in stored order.
 *
 * <p>Cluster versions 2 to 4 write these blocks. Such a block has the keys of its requests and of
 * restated orders, these columns and, in version 3, extensions. Each column has one field, in the
 * format of {@code ColumnFormat}.
 */
enum LegacyBlockColumn {
  /** One for each event but a fill. */
  KIND,
  /** For each change of the clock, the kinds since the previous change. */
  CLOCK_GAP,
  EPOCH_CHANGE,
  TIME_CHANGE,
  /** An index into the instruments that the block has used; one more adds an instrument. */
  INSTRUMENT_SLOT,
  INSTRUMENT_ID,
  /** A price of an instrument that has no reference price yet. */
  FIRST_PRICE,
  // Differences from the reference price, positive toward the other side of the book.
  DAY_PRICE,
  IMMEDIATE_PRICE,
  EARLIER_ORDER_PRICE,
  MARKET_PRICE,
  QUANTITY,
  /** The fills that follow an order, a replace or a continuation. */
  FILL_COUNT,
  /** The {@link LegacyKnownOrders} link of each fill, cancellation and replace. */
  ORDER_LINK,
  /** For an order that is not linked, the sequences since its acceptance. */
  EARLIER_ORDER_AGE,
  EARLIER_ORDER_REMAINDER,
  FILLED_QUANTITY,
  /** How far a fill's number exceeds the next one of its instrument. */
  FILL_SEQUENCE_SKIP,
  /** How far a fill's quantity is below the lesser remainder of its two orders. */
  FILL_SHORTFALL,
  REJECTED_PRICE,
  /** Also the count of a mass cancel. */
  REJECTED_QUANTITY
}
