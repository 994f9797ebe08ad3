package com.rivanne.matching.auction;

/** What follows an auction that has outlasted a step of the schedule. The ordinal is the code. */
enum NextPhase {
  /** As the auction's type implies. */
  DEFAULT,
  CLOSING_AUCTION,
  /** Stays after a closing auction, to show that the session has had it. */
  CLOSED
}
