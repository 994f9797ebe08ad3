package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;

/**
 * Validates batches of {@link RequestRecord}s and joins them into the records of one log entry. A
 * stream position takes almost half of a record, so later records of a stream refer to its first.
 * Not thread-safe.
 */
public final class RecordPacker {
  private static final int SLOT_COUNT = 1024;
  private static final int MAX_LITERAL_COUNT = 512;

  private static final int STREAM_ID = 0;
  private static final int SEQUENCE = 1;
  private static final int DAY_STAMP = 2;
  private static final int OFFSET = 3;
  private static final int LITERAL_WORDS = 4;

  private final RequestRecord record = new RequestRecord();
  private final ByteWriter records = new ByteWriter();
  // A direct-mapped cache of indexes into literals. Hits are verified, so it is never cleared.
  private final char[] literalBySlot = new char[SLOT_COUNT];
  private final long[] literals = new long[MAX_LITERAL_COUNT * LITERAL_WORDS];
  private int usedWordCount;
  private boolean daySourceEnabled = true;

  /** Returns the packed records, which decode only together. */
  public ByteWriter getRecords() {
    return records;
  }

  /** While disabled, every later record gets {@link DaySource#SESSION}, as in cluster version 1. */
  public void setDaySourceEnabled(boolean enabled) {
    daySourceEnabled = enabled;
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  public void clear() {
    records.clear();
    usedWordCount = 0;
  }

  /**
   * Appends all of {@code batch}, or throws {@link MalformedDataException} and appends nothing. In
   * the log, a record that cannot be decoded would stop every replica.
   */
  public void addBatch(ByteReader batch, int recordCount) {
    int previousLength = records.getLength();
    try {
      for (int index = 0; index < recordCount; index++) {
        addRecord(batch);
      }
      if (batch.hasRemaining()) {
        throw new MalformedDataException(
            "batch has " + batch.getRemaining() + " bytes after its " + recordCount + " records");
      }
    } catch (MalformedDataException e) {
      records.truncate(previousLength);
      usedWordCount = 0;
      throw e;
    }
  }

  private void addRecord(ByteReader batch) {
    record.readFrom(batch).writeHeader(records);
    if (!daySourceEnabled) {
      OrderRequest request = record.getRequest();
      request.setTradingDay(request.getTradingDay(), DaySource.SESSION);
    }
    writePosition();
    int bodyOffset = record.getBodyOffset();
    records.writeBytes(batch.getArray(), bodyOffset, batch.getPosition() - bodyOffset);
  }

  private void writePosition() {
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
