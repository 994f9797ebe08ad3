package com.rivanne.matching.entry;

import static com.rivanne.matching.entry.RowFormat.decodeStep;
import static com.rivanne.matching.entry.RowFormat.getIdWidth;
import static com.rivanne.matching.entry.RowFormat.selectValue;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;

/**
 * Decodes the {@link RowFormat}. Reading a row changes the aliases, so each row of a log must be
 * read exactly once. Reusable and not thread-safe.
 */
public final class RequestRowReader {
  private static final int COLUMN_COUNT = 8;

  private final long[] heads;
  private int remainingCount;
  // In bits from the start of the array.
  private long headPosition;
  private long bodyPosition;
  private long endPosition;

  private int flagsWidth;
  private int aliasWidth;
  private int sequenceWidth;
  private int firmWidth;
  private int instrumentWidth;
  private int idWidth;
  private int priceWidth;
  private int quantityWidth;
  private int priceUnit;

  // Only written, so that the compiler cannot remove the loads of readHeads.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** {@code maxRecordCount} limits each call of {@link #readRecords}. */
  public RequestRowReader(int maxRecordCount) {
    heads = new long[maxRecordCount];
  }

  /** Starts to read the rows of {@code entry}, and leaves it at their suffixes. */
  public void startRows(ByteReader entry) {
    remainingCount = entry.readVarInt();
    int byteCount = entry.readInt();
    headPosition = (long) Byte.SIZE * entry.skipBytes(byteCount);
    endPosition = (long) Byte.SIZE * entry.getPosition();
    int offset = entry.skipBytes(COLUMN_COUNT);
    byte[] bytes = entry.getArray();
    flagsWidth = bytes[offset] & RowFormat.MAX_COLUMN_WIDTH;
    aliasWidth = bytes[offset + 1] & RowFormat.MAX_COLUMN_WIDTH;
    sequenceWidth = bytes[offset + 2] & RowFormat.MAX_COLUMN_WIDTH;
    firmWidth = bytes[offset + 3] & RowFormat.MAX_COLUMN_WIDTH;
    instrumentWidth = bytes[offset + 4] & RowFormat.MAX_COLUMN_WIDTH;
    idWidth = bytes[offset + 5] & RowFormat.MAX_COLUMN_WIDTH;
    priceWidth = bytes[offset + 6] & RowFormat.MAX_COLUMN_WIDTH;
    quantityWidth = bytes[offset + 7] & RowFormat.MAX_COLUMN_WIDTH;
    priceUnit = entry.readByte();
    bodyPosition = headPosition + (long) remainingCount * (flagsWidth + aliasWidth + sequenceWidth);
  }

  /** Decodes the next rows of {@code entry} into {@code records}, and returns their number. */
  public int readRecords(ByteReader entry, StreamAliases aliases, RequestRecord[] records) {
    int count = Math.min(remainingCount, heads.length);
    remainingCount -= count;
    readHeads(entry.getArray(), aliases, count);
    for (int index = 0; index < count; index++) {
      long head = heads[index];
      int flags = (int) keepLowBits(head, flagsWidth);
      int alias = (int) keepLowBits(head >>> flagsWidth, aliasWidth);
      RequestRecord record = records[index];
      if ((flags & RowFormat.LITERAL) != 0) {
        aliases.defineAlias(alias, record.readFrom(entry));
      } else if (alias < aliases.getAliasCount()) {
        long sequenceStep = decodeStep(head >>> (flagsWidth + aliasWidth));
        record.setStreamPosition(
            aliases.getStreamId(alias),
            aliases.getSequence(alias) + 1 + sequenceStep,
            (flags & RowFormat.REQUIRES_PREDECESSOR) != 0);
        readBody(entry, flags, aliases, alias, record);
      } else {
        throw new MalformedDataException("row has the undefined alias " + alias);
      }
    }
    return count;
  }

  /** Also reads their aliases into the CPU cache, with overlapping misses. */
  private void readHeads(byte[] bytes, StreamAliases aliases, int count) {
    int headWidth = flagsWidth + aliasWidth + sequenceWidth;
    long position = headPosition;
    long sum = 0;
    for (int index = 0; index < count; index++, position += headWidth) {
      long head = getBits(bytes, position, headWidth);
      heads[index] = head;
      sum += aliases.preloadAlias((int) keepLowBits(head >>> flagsWidth, aliasWidth));
    }
    headPosition = position;
    loadSink = sum;
  }

  private void readBody(
      ByteReader entry, int flags, StreamAliases aliases, int alias, RequestRecord record) {
    OrderRequest request = record.getRequest().setAttributes(flags);
    if (flags >>> RowFormat.OPTIONS_SHIFT != 0) {
      ExtensionCodec.readOptions(flags >>> RowFormat.OPTIONS_SHIFT, entry, request);
    }
    aliases.copyContext(alias, record);
    byte[] bytes = entry.getArray();
    long sender = readBits(bytes, firmWidth + instrumentWidth);
    int firm = aliases.getFirm(alias) + (int) decodeStep(keepLowBits(sender, firmWidth));
    request.setFirm(firm).setInstrumentId((int) (sender >>> firmWidth));
    aliases.advanceStream(alias, record.getSequence(), firm);

    request.getOriginalClientOrderId().clear();
    if ((flags & RowFormat.TEXT_IDS) != 0) {
      RequestRecord.readIds(entry, request);
    } else {
      int wide = (flags >>> RowFormat.WIDE_ID_BIT) & 1;
      long id = readId(bytes, wide, aliases.getBaseId(alias), request.getClientOrderId());
      aliases.advanceBaseId(alias, id, wide);
      if (request.hasOriginalId()) {
        wide = (flags >>> RowFormat.WIDE_ORIGINAL_ID_BIT) & 1;
        readId(bytes, wide, id, request.getOriginalClientOrderId());
      }
    }

    long terms = readBits(bytes, (priceWidth + quantityWidth) & -request.countTerms());
    request.setPrice(keepLowBits(terms, priceWidth) * priceUnit).setQuantity(terms >>> priceWidth);
  }

  private long readId(byte[] bytes, int wide, long baseId, ClientOrderId target) {
    long field = readBits(bytes, getIdWidth(wide, idWidth));
    long id = selectValue(wide, field, baseId + decodeStep(field));
    if (id <= 0) {
      throw new MalformedDataException("row has the client order ID " + id + ", expected positive");
    }
    target.setNumber(id);
    return id;
  }

  private long readBits(byte[] bytes, int width) {
    long position = bodyPosition;
    bodyPosition = position + width;
    return getBits(bytes, position, width);
  }

  /** Loads nine bytes. The widths and the price unit keep those inside the entry. */
  private long getBits(byte[] bytes, long position, int width) {
    if (position + width > endPosition) {
      throw new MalformedDataException("row exceeds its entry's bit position " + endPosition);
    }
    int offset = (int) (position >>> 3);
    int shift = (int) position & 7;
    long highBits = (long) bytes[offset + Long.BYTES] << 1 << (63 - shift);
    return keepLowBits((LittleEndian.getLong(bytes, offset) >>> shift) | highBits, width);
  }

  private static long keepLowBits(long value, int width) {
    return value & ((1L << width) - 1);
  }
}
