package com.rivanne.benchmarks;

/** The order books of all instruments, in one of the compared implementations. */
abstract class BookSet {
  private long fillChecksum;

  abstract void applyCommands(BookCommands commands);

  /** Returns a checksum of all fills and their order. */
  final long getFillChecksum() {
    return fillChecksum;
  }

  final void addFill(long restingOrderId, long price, long quantity) {
    fillChecksum = 31 * fillChecksum + restingOrderId + price * quantity;
  }
}
