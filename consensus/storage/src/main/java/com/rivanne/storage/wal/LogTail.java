package com.rivanne.storage.wal;

/** The location and sequence number of the next batch. */
record LogTail(Segment segment, long position, long sequence) {
  static final long FIRST_SEQUENCE = 1;
}
