package com.rivanne.raft;

import com.rivanne.codec.LittleEndian;

/**
 * Consecutive log entries in one array, laid out as a slotted page: payloads grow from the front,
 * and a fixed-size slot for each entry grows from the back.
 */
final class LogPage {
  private static final EntryType[] TYPES = EntryType.values();
  private static final int TERM_OFFSET = 0;
  private static final int PAYLOAD_END_OFFSET = 8;
  private static final int TYPE_OFFSET = 12;
  private static final int SLOT_BYTES = 16;

  private final byte[] bytes;
  private final long firstIndex;
  private final long precedingLogBytes;
  private int entryCount;

  /** Creates an empty page in {@code bytes}, whatever they hold. */
  LogPage(byte[] bytes, long firstIndex, long precedingLogBytes) {
    this.bytes = bytes;
    this.firstIndex = firstIndex;
    this.precedingLogBytes = precedingLogBytes;
  }

  /** Returns the space that {@code entry} takes, which is also its size in every byte limit. */
  static int measureEntry(Entry entry) {
    return entry.length() + SLOT_BYTES;
  }

  byte[] getArray() {
    return bytes;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  long getLastIndex() {
    return firstIndex + entryCount - 1;
  }

  boolean hasSpaceFor(Entry entry) {
    return getUsedBytes(getLastIndex()) + measureEntry(entry) <= bytes.length;
  }

  void appendEntry(Entry entry) {
    int payloadStart = getPayloadEnd(getLastIndex());
    System.arraycopy(entry.array(), entry.offset(), bytes, payloadStart, entry.length());
    entryCount++;
    int slot = getSlotOffset(getLastIndex());
    LittleEndian.putLong(bytes, slot + TERM_OFFSET, entry.term());
    LittleEndian.putInt(bytes, slot + PAYLOAD_END_OFFSET, payloadStart + entry.length());
    LittleEndian.putInt(bytes, slot + TYPE_OFFSET, entry.type().ordinal());
  }

  void truncateAfter(long index) {
    entryCount = (int) (index - firstIndex + 1);
  }

  long getTerm(long index) {
    return LittleEndian.getLong(bytes, getSlotOffset(index) + TERM_OFFSET);
  }

  /** Returns an entry that borrows this page's array. */
  Entry getEntry(long index) {
    EntryType type = TYPES[LittleEndian.getInt(bytes, getSlotOffset(index) + TYPE_OFFSET)];
    int payloadStart = getPayloadEnd(index - 1);
    return new Entry(
        getTerm(index), type, bytes, payloadStart, getPayloadEnd(index) - payloadStart);
  }

  /** Returns the size of the log through {@code index}, counted from an arbitrary origin. */
  long getLogBytesThrough(long index) {
    return precedingLogBytes + getUsedBytes(index);
  }

  private int getUsedBytes(long throughIndex) {
    return getPayloadEnd(throughIndex) + bytes.length - getSlotOffset(throughIndex);
  }

  private int getPayloadEnd(long index) {
    return index < firstIndex
        ? 0
        : LittleEndian.getInt(bytes, getSlotOffset(index) + PAYLOAD_END_OFFSET);
  }

  private int getSlotOffset(long index) {
    return bytes.length - (int) (index - firstIndex + 1) * SLOT_BYTES;
  }
}
