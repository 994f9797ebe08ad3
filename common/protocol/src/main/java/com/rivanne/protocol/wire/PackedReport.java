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
 * A reusable view of a report in the packed encoding of rivanne-client-protocol.xml. A shard's
 * leader writes it, and a gateway forwards its bytes. The widths of all integers come first, so
 * that decoding one need not wait for the one before, as with varints. Not thread-safe.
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
  private static final long ONE_IN_EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final int MIN_BYTES = HEAD_BYTES + INTEGER_COUNT;
  private static final int MAX_BYTES =
      HEAD_BYTES + INTEGER_COUNT * Long.BYTES + ClientOrderId.MAX_LENGTH + Long.BYTES;

  private final ExecutionReport report = new ExecutionReport();
  private byte[] bytes = {};
  private int offset;
  private int length;
  private int timeBytes;
  private long widths;

  public static void writeReport(ByteWriter writer, ExecutionReport report) {
    writeReport(
        writer,
        report.getAttributes(),
        report.getInstrumentId(),
        report.getFirm(),
        report.getSequence(),
        report.getEpoch(),
        report.getOrderId(),
        report.getPrice(),
        report.getQuantity(),
        report.getRemainingQuantity(),
        report.getFillSequence(),
        report.getClientOrderId(),
        report.getTimeUs());
  }

  /** Takes the fields of an {@link ExecutionReport}, in the order of their encoding. */
  public static void writeReport(
      ByteWriter writer,
      int attributes,
      int instrumentId,
      int firm,
      long sequence,
      long epoch,
      long orderId,
      long price,
      long quantity,
      long remainingQuantity,
      long fillSequence,
      ClientOrderId id,
      long timeUs) {
    int start = writer.reserveBytes(MAX_BYTES);
    byte[] target = writer.getArray();
    // The widths are the top three bytes of this word, and the next offset is its low half.
    long state = start + (long) HEAD_BYTES;
    state = writeInteger(target, state, 0, sequence);
    state = writeInteger(target, state, 1, epoch);
    state = writeInteger(target, state, 2, orderId);
    state = writeInteger(target, state, 3, price);
    state = writeInteger(target, state, 4, quantity);
    state = writeInteger(target, state, 5, remainingQuantity);
    state = writeInteger(target, state, 6, fillSequence);
    state = writeInteger(target, state, 7, id.getNumber());
    int timeOffset = (int) state + id.getTextLength();
    if (id.getTextLength() > 0) {
      id.copyTextBytes(target, (int) state);
    }
    LittleEndian.putLong(target, timeOffset, timeUs);
    writer.truncate(timeOffset + TIME_BYTES);
    // The low byte of this store is then overwritten by the firm.
    LittleEndian.putInt(target, start + WIDTHS_OFFSET - 1, (int) (state >>> Integer.SIZE));
    LittleEndian.putInt(target, start + FIRM_OFFSET, firm);
    LittleEndian.putShort(target, start + INSTRUMENT_OFFSET, instrumentId);
    target[start + ATTRIBUTES_OFFSET] = (byte) attributes;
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

  /** Returns true also for the bust of a fill, which is of the same topic. */
  public static boolean isFillAt(byte[] bytes, int offset) {
    return ExecutionReport.isFillOrBust(bytes[offset + ATTRIBUTES_OFFSET]);
  }

  public static long getEpochAt(byte[] bytes, int offset) {
    return getInteger(bytes, offset, readWidths(bytes, offset), 1);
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
    widths = readWidths(bytes, offset);
    timeBytes = (bytes[offset] & HAS_TIME) / HAS_TIME * TIME_BYTES;
    if (getEndOfInteger(widths, INTEGER_COUNT - 1) > length - timeBytes) {
      throw new MalformedDataException("integers exceed a packed report's length " + length);
    }
    report.setSequence(getInteger(0)).setEpoch(getInteger(1));
    return this;
  }

  public ReportKind getKind() {
    return report.getKind();
  }

  public boolean isBust() {
    return report.isBust();
  }

  public boolean isAuctionFill() {
    return ExecutionReport.isAuctionFill(getArray()[getOffset() + ATTRIBUTES_OFFSET]);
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

  /** Returns the array that holds the report. */
  public byte[] getArray() {
    return bytes;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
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
    int textOffset = offset + getEndOfInteger(widths, INTEGER_COUNT - 1);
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

  private static long writeInteger(byte[] target, long state, int index, long value) {
    LittleEndian.putLong(target, (int) state, value);
    long width = (Long.SIZE - 1L - Long.numberOfLeadingZeros(value | 1)) >>> 3;
    return state + (width << (Long.SIZE - WIDTH_BITS * (INTEGER_COUNT - index))) + width + 1;
  }

  private long getInteger(int index) {
    return getInteger(bytes, offset, widths, index);
  }

  /** Reads the word that ends with the integer, which the head keeps within the report. */
  private static long getInteger(byte[] bytes, int offset, long widths, int index) {
    long word = LittleEndian.getLong(bytes, offset + getEndOfInteger(widths, index) - Long.BYTES);
    return word >>> (Long.SIZE - Byte.SIZE * (byte) (widths >>> (Byte.SIZE * index)));
  }

  /** The multiplication sums the widths through {@code index}. */
  private static int getEndOfInteger(long widths, int index) {
    return HEAD_BYTES + (byte) ((widths * ONE_IN_EACH_BYTE) >>> (Byte.SIZE * index));
  }

  /** Returns the width in bytes of each integer, in a byte of its own. */
  private static long readWidths(byte[] bytes, int offset) {
    long fields = LittleEndian.getInt(bytes, offset + WIDTHS_OFFSET);
    long halves = (fields & 0xFFF) | ((fields & 0xFF_F000) << 20);
    long quarters = (halves | (halves << 10)) & 0x003F_003F_003F_003FL;
    return ((quarters | (quarters << 5)) & (WIDTH_MASK * ONE_IN_EACH_BYTE)) + ONE_IN_EACH_BYTE;
  }
}
