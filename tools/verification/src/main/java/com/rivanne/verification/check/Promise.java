package com.rivanne.verification.check;

/** What a record is checked against. docs/firms/guarantees.md states each promise in full. */
public enum Promise {
  /** P1: an accepted request is never lost. */
  DURABILITY,
  /** P1: a retry repeats the first final result, and an ID is used once. */
  IDEMPOTENCE,
  /**
   * P2: fills follow price-time priority and the rules of auctions, and never exceed an order's
   * quantity.
   */
  MATCHING,
  /** P2, P3: all readers get the same events in the same order, without gap or repeat. */
  STREAMS,
  /** P3: each fill is netted in exactly its epoch, and settlement never goes back. */
  SETTLEMENT,
  /** A fill is reversed once, on a command, for both firms and in a later epoch of its day. */
  BUSTS,
  /** P4: no order is admitted more than 100 epochs ahead of settlement. */
  SETTLEMENT_WINDOW,
  /** P5: a refused attempt did nothing, and only a final result follows an unknown one. */
  REFUSALS,
  /** P5: results and queries agree with one order of events that respects real time. */
  LINEARIZABILITY,
  /** One client's requests for one instrument are decided in send order. */
  SEND_ORDER,
  /** An order sent after a fill was received never has an earlier epoch. */
  CAUSAL_EPOCHS,
  /** An instrument's reports have times that never fall, and a query has that of the acceptance. */
  TIMES,
  /** The venue cancels an order only for a cause that covers it, and that has not ended before. */
  CANCELLATIONS,
  /**
   * A gateway accepts a token from its confirmed issue, and never after its confirmed revocation.
   */
  CREDENTIALS,
  /** Every call returns, and trading and settlement resume once faults end. */
  PROGRESS
}
