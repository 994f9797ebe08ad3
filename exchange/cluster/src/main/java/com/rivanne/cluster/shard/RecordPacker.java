package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteWriter;

/**
 * Joins {@link RequestRecord}s into the records of one log entry. A stream position takes almost
 * half of a record, so later records of a stream refer to its first. Not thread-safe.
 */
public final class RecordPacker {
  private static final int SLOT_COUNT = 1024;
  private static final int MAX_LITERAL_COUNT = 512;

  private static final int STREAM_ID = 0;
  private static final int SEQUENCE = 1;
  private static final int DAY_STAMP = 2;
  private static final int OFFSET = 3;
  private static final int LITERAL_WORDS = 4;

  private final ByteWriter records = new ByteWriter();
  // A direct-mapped cache of indexes into literals. Hits are verified, so it is never cleared.
  private final char[] literalBySlot = new char[SLOT_COUNT];
  private final long[] literals = new long[MAX_LITERAL_COUNT * LITERAL_WORDS];
  private int usedWordCount;

  /** Returns the packed records, which decode only together. */
  public ByteWriter getRecords() {
    return records;
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public void clear() {
    records.clear();
    usedWordCount = 0;
  }

  /** Appends a record that was read from {@code source}, where it ends at {@code endOffset}. */
  public void addRecord(RequestRecord record, byte[] source, int endOffset) {
    record.writeHeader(records);
    writePosition(record);
    records.writeBytes(source, record.getBodyOffset(), endOffset - record.getBodyOffset());
  }

  private void writePosition(RequestRecord record) {
    // A stream ID is a hash already.
    int slot = (int) record.getStreamId() & (SLOT_COUNT - 1);
    int literal = literalBySlot[slot];
    int dayStamp = record.getRequest().getDayStamp();
    if (literal < usedWordCount
        && literals[literal + STREAM_ID] == record.getStreamId()
        && literals[literal + DAY_STAMP] == dayStamp) {
      record.writeReference(
          records, (int) literals[literal + OFFSET], literals[literal + SEQUENCE]);
      return;
    }
    literal = usedWordCount == literals.length ? 0 : usedWordCount;
    usedWordCount = literal + LITERAL_WORDS;
    literalBySlot[slot] = (char) literal;
    literals[literal + STREAM_ID] = record.getStreamId();
    literals[literal + SEQUENCE] = record.getSequence();
    literals[literal + DAY_STAMP] = dayStamp;
    literals[literal + OFFSET] = records.getLength();
    record.writeLiteral(records);
  }
}
