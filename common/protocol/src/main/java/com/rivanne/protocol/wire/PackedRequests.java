package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.sbe.PackedRequestsEncoder;

/**
 * The packed encoding of requests for one instrument whose numbers fit its fields. See
 * rivanne-client-protocol.xml. {@link MessageDecoder#readRequest} reads and validates it.
 */
public final class PackedRequests {
  /** The start of a message that holds packed requests. */
  public static final long MESSAGE_HEADER =
      WireBits.packEmptyHeader(PackedRequestsEncoder.TEMPLATE_ID);

  private static final int OPTIONS_SHIFT = 8;
  private static final int DAY_SHIFT = 16;
  private static final int FIRM_SHIFT = 32;
  private static final int INSTRUMENT_BITS = 16;
  private static final int QUANTITY_BITS = 30;
  private static final int POSITION_OFFSET = 8;
  private static final int TERMS_OFFSET = 16;
  private static final int ID_OFFSET = 24;
  private static final int FIXED_BYTES = 32;

  private PackedRequests() {}

  public static boolean canPack(OrderRequest request, long sequence) {
    return ((request.getInstrumentId() >>> INSTRUMENT_BITS)
            | (sequence >>> (Long.SIZE - INSTRUMENT_BITS))
            | (request.getQuantity() >>> QUANTITY_BITS)
            | (request.getPrice() >>> (Long.SIZE - QUANTITY_BITS)))
        == 0;
  }

  /** Writes {@code request}, which {@link #canPack} must accept, as first sent on that day. */
  public static void writeRequest(
      ByteWriter writer,
      OrderRequest request,
      int tradingDay,
      long sequence,
      boolean requiresPredecessor) {
    long head =
        WireBits.packAttributes(request, requiresPredecessor)
            | (WireBits.packOptions(request) << OPTIONS_SHIFT)
            | ((long) tradingDay << DAY_SHIFT)
            | ((long) request.getFirm() << FIRM_SHIFT);
    long position = (sequence << INSTRUMENT_BITS) | request.getInstrumentId();
    long terms = (request.getPrice() << QUANTITY_BITS) | request.getQuantity();
    int offset = writer.reserveBytes(FIXED_BYTES);
    byte[] target = writer.getArray();
    LittleEndian.putLong(target, offset, head);
    LittleEndian.putLong(target, offset + POSITION_OFFSET, position);
    LittleEndian.putLong(target, offset + TERMS_OFFSET, terms);
    writeId(writer, offset + ID_OFFSET, request.getClientOrderId());
    if (request.hasOriginalId()) {
      writeId(writer, writer.reserveBytes(Long.BYTES), request.getOriginalClientOrderId());
    }
    ExtensionCodec.writeExtension(writer, request);
  }

  /** Returns whether the next request of {@code reader} requires its predecessor. */
  static boolean peekPredecessorRequired(ByteReader reader) {
    return reader.hasRemaining()
        && (reader.getArray()[reader.getPosition()] & WireBits.REQUEST_REQUIRES_PREDECESSOR) != 0;
  }

  /** Consumes the next request of {@code reader}, and returns its sequence. */
  static long readRequest(ByteReader reader, OrderRequest request) {
    int offset = reader.skipBytes(FIXED_BYTES);
    byte[] source = reader.getArray();
    long head = LittleEndian.getLong(source, offset);
    long position = LittleEndian.getLong(source, offset + POSITION_OFFSET);
    long terms = LittleEndian.getLong(source, offset + TERMS_OFFSET);
    int options = Byte.toUnsignedInt((byte) (head >>> OPTIONS_SHIFT));
    request
        .setFirm((int) (head >>> FIRM_SHIFT))
        .setInstrumentId((char) position)
        .setTradingDay(
            (char) (head >>> DAY_SHIFT),
            DaySource.fromCode(options >> WireBits.REQUEST_DAY_SOURCE_SHIFT))
        .setAttributes((int) head)
        .setPrice(terms >>> QUANTITY_BITS)
        .setQuantity(terms & ((1L << QUANTITY_BITS) - 1));
    readId(reader, LittleEndian.getLong(source, offset + ID_OFFSET), request.getClientOrderId());
    readId(
        reader,
        request.hasOriginalId() ? reader.readLong() : 0,
        request.getOriginalClientOrderId());
    ExtensionCodec.readOptions(options & WireBits.REQUEST_OPTIONS_MASK, reader, request);
    return position >>> INSTRUMENT_BITS;
  }

  /** Fills the reserved word at {@code wordOffset}, and appends the text if there is one. */
  private static void writeId(ByteWriter writer, int wordOffset, ClientOrderId id) {
    int length = id.getTextLength();
    LittleEndian.putLong(writer.getArray(), wordOffset, id.getNumber() - length);
    if (length > 0) {
      id.writeText(writer);
    }
  }

  private static void readId(ByteReader reader, long word, ClientOrderId id) {
    if (word > 0) {
      id.setNumber(word);
    } else if (word == 0) {
      id.clear();
    } else {
      int length = (int) -Math.max(word, -Integer.MAX_VALUE);
      id.setText(reader.getArray(), reader.skipBytes(length), length);
    }
  }
}
