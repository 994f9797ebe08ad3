package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.PackedRequests;

/**
 * The form of a {@link RequestRecord} in a gateway's batch: four words and the IDs. It takes 10
 * bytes more than varints, but less time. No log entry holds it.
 *
 * <pre>
 * word 0 = PREFIX:8 attributes:7 requiresPredecessor:1 options:3 dayStamp:18 firm:27
 * word 1 = streamId
 * word 2 = instrumentId:16 sequence:48
 * word 3 = quantity:30 price:34
 * </pre>
 */
final class FixedRecordFormat {
  /** Neither attributes nor a session start with this byte. */
  static final int PREFIX = 0x7E;

  private static final int ATTRIBUTES_SHIFT = 8;
  private static final int REQUIRES_PREDECESSOR = 1 << 15;
  private static final int OPTIONS_SHIFT = 16;
  private static final int DAY_SHIFT = 19;
  private static final int FIRM_SHIFT = 37;
  private static final int INSTRUMENT_BITS = 16;
  private static final int QUANTITY_BITS = 30;
  private static final int STREAM_OFFSET = 8;
  private static final int POSITION_OFFSET = 16;
  private static final int TERMS_OFFSET = 24;
  private static final int FIXED_BYTES = 32;

  private FixedRecordFormat() {}

  static boolean canWrite(RequestRecord record) {
    OrderRequest request = record.getRequest();
    return PackedRequests.canPack(request, record.getSequence())
        && request.getFirm() >>> (Long.SIZE - FIRM_SHIFT) == 0
        && !request.hasExtension();
  }

  /** Writes all but the session of {@code record}, which {@link #canWrite} must accept. */
  static void writeRecord(ByteWriter writer, RequestRecord record) {
    OrderRequest request = record.getRequest();
    long head =
        PREFIX
            | (request.getAttributes() << ATTRIBUTES_SHIFT)
            | (record.isPredecessorRequired() ? REQUIRES_PREDECESSOR : 0)
            | (request.getOptions() << OPTIONS_SHIFT)
            | ((long) request.getDayStamp() << DAY_SHIFT)
            | ((long) request.getFirm() << FIRM_SHIFT);
    long position = (record.getSequence() << INSTRUMENT_BITS) | request.getInstrumentId();
    long terms = (request.getPrice() << QUANTITY_BITS) | request.getQuantity();
    int offset = writer.reserveBytes(FIXED_BYTES);
    byte[] target = writer.getArray();
    LittleEndian.putLong(target, offset + TERMS_OFFSET, terms);
    LittleEndian.putLong(target, offset, head);
    LittleEndian.putLong(target, offset + STREAM_OFFSET, record.getStreamId());
    LittleEndian.putLong(target, offset + POSITION_OFFSET, position);
    RequestRecord.writeIds(writer, request);
  }

  /** Reads the output of {@link #writeRecord}, whose first byte the caller has read. */
  static RequestRecord readRecord(ByteReader reader, RequestRecord record) {
    int offset = reader.skipBytes(FIXED_BYTES - 1) - 1;
    byte[] source = reader.getArray();
    long terms = LittleEndian.getLong(source, offset + TERMS_OFFSET);
    long head = LittleEndian.getLong(source, offset);
    long position = LittleEndian.getLong(source, offset + POSITION_OFFSET);
    OrderRequest request =
        record
            .getRequest()
            .setAttributes((int) head >>> ATTRIBUTES_SHIFT)
            .setOptions(extractBits(head, OPTIONS_SHIFT, DAY_SHIFT))
            .setDayStamp(extractBits(head, DAY_SHIFT, FIRM_SHIFT))
            .setFirm((int) (head >>> FIRM_SHIFT))
            .setInstrumentId((char) position);
    // A cancel has no terms, in this form as in the other.
    terms &= -request.countTerms();
    request.setPrice(terms >>> QUANTITY_BITS).setQuantity(extractBits(terms, 0, QUANTITY_BITS));
    RequestRecord.readIds(reader, request);
    return record.setStreamPosition(
        LittleEndian.getLong(source, offset + STREAM_OFFSET),
        position >>> INSTRUMENT_BITS,
        (head & REQUIRES_PREDECESSOR) != 0);
  }

  private static int extractBits(long word, int startBit, int endBit) {
    return (int) (word >>> startBit) & ((1 << (endBit - startBit)) - 1);
  }
}
