package com.rivanne.matching.auction;

/** One check of the orders that an auction would fill against their firms' limits. */
public interface LimitCheck {
  /** The state of a check. */
  enum Result {
    UNFINISHED,
    /** Every limit holds at the auction's price. */
    PASSED,
    /** The book has changed, so the price must be determined and checked again. */
    ORDERS_CANCELLED,
    /** The auction must go on until a credit count has decided. */
    CREDIT_PENDING,
    /** As {@link #CREDIT_PENDING}, but every reservation that it needs serves another auction. */
    CREDIT_QUEUED
  }

  /** Visits or changes about one order. */
  Result runStep();
}
