package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Timestamps;
import com.rivanne.protocol.sbe.PackedReportsEncoder;

/**
 * A reusable view of a report in the packed encoding of docs/protocol.md. A shard's leader writes
 * it, and a gateway forwards its bytes. The widths of all integers come first, so that decoding one
 * need not wait for the one before, as with varints. Not thread-safe.
 */
public final class PackedReport {
  /** The start of a message that holds packed reports. */
  public static final long MESSAGE_HEADER =
      WireBits.packEmptyHeader(PackedReportsEncoder.TEMPLATE_ID);

  /** The schema version from which a client accepts a time at the end of a report. */
  public static final int TIME_SINCE_VERSION = 1;

  // In the length byte.
  private static final int HAS_TIME = 0x80;
  private static final int TIME_BYTES = 7;
  private static final int ATTRIBUTES_OFFSET = 1;
  private static final int INSTRUMENT_OFFSET = 2;
  private static final int FIRM_OFFSET = 4;
  private static final int WIDTHS_OFFSET = 8;
  private static final int HEAD_BYTES = 11;

  private static final int INTEGER_COUNT = 8;
  private static final int WIDTH_BITS = 3;
  private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;
  private static final int LOWEST_WIDTH_BITS = 0b001_001_001_001_001_001_001_001;
  private static final int MIN_BYTES = HEAD_BYTES + INTEGER_COUNT;
  private static final int MAX_BYTES =
      HEAD_BYTES + INTEGER_COUNT * Long.BYTES + ClientOrderId.MAX_LENGTH + Long.BYTES;

  private final ExecutionReport report = new ExecutionReport();
  private byte[] bytes = {};
  private int offset;
  private int length;
  private int timeBytes;
  private int widths;

  public static void writeReport(ByteWriter writer, ExecutionReport report) {
    ClientOrderId id = report.getClientOrderId();
    int start = writer.reserveBytes(MAX_BYTES);
    byte[] target = writer.getArray();
    // The widths so far enter at the top of this word, and the next offset is its low half.
    long state = start + (long) HEAD_BYTES;
    state = writeInteger(target, state, report.getSequence());
    state = writeInteger(target, state, report.getEpoch());
    state = writeInteger(target, state, report.getOrderId());
    state = writeInteger(target, state, report.getPrice());
    state = writeInteger(target, state, report.getQuantity());
    state = writeInteger(target, state, report.getRemainingQuantity());
    state = writeInteger(target, state, report.getFillSequence());
    state = writeInteger(target, state, id.getNumber());
    int timeOffset = (int) state + id.getTextLength();
    if (id.getTextLength() > 0) {
      System.arraycopy(id.getTextBytes(), 0, target, (int) state, id.getTextLength());
    }
    LittleEndian.putLong(target, timeOffset, report.getTimeUs());
    writer.truncate(timeOffset + TIME_BYTES);
    // The low byte of this store is then overwritten by the firm.
    LittleEndian.putInt(target, start + WIDTHS_OFFSET - 1, (int) (state >>> Integer.SIZE));
    LittleEndian.putInt(target, start + FIRM_OFFSET, report.getFirm());
    LittleEndian.putShort(target, start + INSTRUMENT_OFFSET, report.getInstrumentId());
    target[start + ATTRIBUTES_OFFSET] = (byte) report.getAttributes();
    target[start] = (byte) (HAS_TIME | (writer.getLength() - start));
  }

  /** Consumes the next report of {@code reader}, and returns its firm. */
  public static int skipReport(ByteReader reader) {
    int start = reader.skipBytes(MIN_BYTES);
    reader.skipBytes((reader.getArray()[start] & (HAS_TIME - 1)) - MIN_BYTES);
    int firm = LittleEndian.getInt(reader.getArray(), start + FIRM_OFFSET);
    if (firm < 0) {
      throw new MalformedDataException("firm " + firm + " of a packed report is negative");
    }
    return firm;
  }

  /** Consumes the next report of {@code reader}, and views it. */
  @SuppressWarnings("ReferenceEquality")
  public PackedReport readFrom(ByteReader reader) {
    // Skips the write barrier for consecutive reports of one buffer.
    if (bytes != reader.getArray()) {
      bytes = reader.getArray();
    }
    offset = reader.getPosition();
    report.setFirm(skipReport(reader));
    report.setAttributes(Byte.toUnsignedInt(bytes[offset + ATTRIBUTES_OFFSET]));
    length = reader.getPosition() - offset;
    widths = LittleEndian.getInt(bytes, offset + WIDTHS_OFFSET);
    timeBytes = (bytes[offset] & HAS_TIME) / HAS_TIME * TIME_BYTES;
    if (getEndOfInteger(INTEGER_COUNT - 1) > offset + length - timeBytes) {
      throw new MalformedDataException("integers exceed a packed report's length " + length);
    }
    report.setSequence(getInteger(0)).setEpoch(getInteger(1));
    return this;
  }

  public ReportKind getKind() {
    return report.getKind();
  }

  public int getFirm() {
    return report.getFirm();
  }

  public long getSequence() {
    return report.getSequence();
  }

  public long getEpoch() {
    return report.getEpoch();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes, offset, length);
  }

  /** Writes the report for a client of a schema version before {@link #TIME_SINCE_VERSION}. */
  public void writeWithoutTime(ByteWriter writer) {
    writer.writeByte(length - timeBytes);
    writer.writeBytes(bytes, offset + 1, length - timeBytes - 1);
  }

  /** Decodes all fields into a holder that the next {@link #readFrom} overwrites. */
  public ExecutionReport unpackReport() {
    int textOffset = getEndOfInteger(INTEGER_COUNT - 1);
    int textLength = offset + length - timeBytes - textOffset;
    long lastWord = LittleEndian.getLong(bytes, offset + length - Long.BYTES);
    MessageDecoder.combineId(
        getInteger(INTEGER_COUNT - 1), bytes, textOffset, textLength, report.getClientOrderId());
    return report
        .setInstrumentId(LittleEndian.getUnsignedShort(bytes, offset + INSTRUMENT_OFFSET))
        .setTimeUs(timeBytes == 0 ? Timestamps.NONE : lastWord >>> Byte.SIZE)
        .setOrderId(getInteger(2))
        .setPrice(getInteger(3))
        .setQuantity(getInteger(4))
        .setRemainingQuantity(getInteger(5))
        .setFillSequence(getInteger(6));
  }

  private static long writeInteger(byte[] target, long state, long value) {
    LittleEndian.putLong(target, (int) state, value);
    long width = (Long.SIZE - 1L - Long.numberOfLeadingZeros(value | 1)) >>> 3;
    long earlierWidths = state >>> (Integer.SIZE + WIDTH_BITS) << Integer.SIZE;
    return (width << (Long.SIZE - WIDTH_BITS)) | earlierWidths | ((int) state + width + 1);
  }

  /** Reads the word that ends with the integer, which the head keeps within the report. */
  private long getInteger(int index) {
    int unusedBytes = WIDTH_MASK - ((widths >>> (WIDTH_BITS * index)) & WIDTH_MASK);
    return LittleEndian.getLong(bytes, getEndOfInteger(index) - Long.BYTES)
        >>> (Byte.SIZE * unusedBytes);
  }

  /** Sums the widths through {@code index}, each of which is a number of bytes less one. */
  private int getEndOfInteger(int index) {
    int mask = LOWEST_WIDTH_BITS >>> (WIDTH_BITS * (INTEGER_COUNT - 1 - index));
    int widthSum =
        Integer.bitCount(widths & mask)
            + 2 * Integer.bitCount(widths & (mask << 1))
            + 4 * Integer.bitCount(widths & (mask << 2));
    return offset + HEAD_BYTES + index + 1 + widthSum;
  }
}
