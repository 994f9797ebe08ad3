package com.rivanne.cluster.control;

/**
 * What a step of the trading schedule does to every instrument of a shard;
 * docs/operators/schedule.md has the table. None lifts a halt. The ordinal is the code in the log,
 * so only append constants.
 */
public enum ScheduleAction {
  START_OPENING_AUCTION,
  START_TRADING,
  START_CLOSING_AUCTION,
  /** The session has reached its close. Running auctions end. */
  CLOSE,
  /** No session runs, and none has reached its close. Running auctions wait for a later step. */
  SUSPEND;

  /** Returns the name of the phase that the step prescribes. */
  public String getPhaseLabel() {
    return switch (this) {
      case START_OPENING_AUCTION -> "opening_auction";
      case START_TRADING -> "trading";
      case START_CLOSING_AUCTION -> "closing_auction";
      case CLOSE, SUSPEND -> "closed";
    };
  }

  public boolean closesInstruments() {
    return this == CLOSE || this == SUSPEND;
  }
}
