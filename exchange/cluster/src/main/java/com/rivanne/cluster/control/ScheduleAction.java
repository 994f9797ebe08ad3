package com.rivanne.cluster.control;

/**
 * What a step of the trading schedule does to every instrument of a shard. None lifts a halt. The
 * ordinal is the code in the log, so only append constants.
 */
public enum ScheduleAction {
  START_OPENING_AUCTION,
  /** Ends an opening auction after a random delay, and opens a closed instrument at once. */
  START_TRADING,
  /** Takes over any other auction, and opens a closed instrument, which may have missed steps. */
  START_CLOSING_AUCTION,
  /** Ends any auction as a closing auction after a random delay, and closes the others at once. */
  CLOSE
}
