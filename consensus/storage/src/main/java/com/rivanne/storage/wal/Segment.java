package com.rivanne.storage.wal;

/** A segment file. The batch headers define the order of segments, not their numbers. */
record Segment(int number, long length) {
  static final int LAST_LEGACY_NUMBER = 0x1000_0000;

  /**
   * Returns whether the file has format version 1 or 2, in which a payload can start a block. The
   * number decides this, because the contents of such a file cannot be trusted to.
   */
  boolean isLegacy() {
    return number <= LAST_LEGACY_NUMBER;
  }
}
