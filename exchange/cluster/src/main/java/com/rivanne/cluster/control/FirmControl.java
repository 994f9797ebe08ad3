package com.rivanne.cluster.control;

/** A number that the operator sets for a firm. The value 0 means that it is not in force. */
public enum FirmControl {
  /** The kill switch. Setting it cancels the firm's orders, and rejects its new ones. */
  BLOCKED,
  MAX_ORDER_QUANTITY,
  /** The largest price times quantity, in units of 0.0001. */
  MAX_ORDER_VALUE,
  /** New orders and replaces per second through one gateway. */
  MAX_ORDER_RATE
}
