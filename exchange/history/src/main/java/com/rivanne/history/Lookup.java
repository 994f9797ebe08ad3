package com.rivanne.history;

/** Whether a shard has seen a client order ID. */
public enum Lookup {
  ABSENT,
  FOUND,
  /** Not known yet. The state machine suspends, and repeats the request when it is resumed. */
  PENDING
}
