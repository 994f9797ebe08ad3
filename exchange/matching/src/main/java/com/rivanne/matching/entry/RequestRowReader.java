package com.rivanne.matching.entry;

import static com.rivanne.matching.entry.RowFormat.decodeStep;
import static com.rivanne.matching.entry.RowFormat.getIdWidth;
import static com.rivanne.matching.entry.RowFormat.selectValue;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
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
  private int startOffset;
  // In bits from startOffset.
  private int headPosition;
  private int bodyPosition;
  private int endPosition;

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
    startOffset = entry.skipBytes(byteCount);
    headPosition = 0;
    endPosition = Byte.SIZE * byteCount;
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
    bodyPosition = remainingCount * (flagsWidth + aliasWidth + sequenceWidth);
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
    if (bodyPosition > endPosition) {
      throw new MalformedDataException(
          "rows take " + bodyPosition + " bits, expected at most " + endPosition);
    }
    return count;
  }

  /** Also reads their aliases into the CPU cache, with overlapping misses. */
  private void readHeads(byte[] bytes, StreamAliases aliases, int count) {
    int headWidth = flagsWidth + aliasWidth + sequenceWidth;
    int position = headPosition;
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
    byte[] bytes = entry.getArray();
    long sender = readBits(bytes, firmWidth + instrumentWidth);
    int firm = aliases.getFirm(alias) + (int) decodeStep(keepLowBits(sender, firmWidth));
    request.setFirm(firm).setInstrumentId((int) (sender >>> firmWidth));
    aliases.advanceStream(alias, record.getSequence(), firm);
    aliases.copyContext(alias, record);
    if (flags >>> RowFormat.OPTIONS_SHIFT != 0) {
      ExtensionCodec.readOptions(flags >>> RowFormat.OPTIONS_SHIFT, entry, request);
    }

    request.getOriginalClientOrderId().clear();
    if ((flags & RowFormat.TEXT_IDS) != 0) {
      RequestRecord.readIds(entry, request);
    } else {
      int wide = (flags >>> RowFormat.WIDE_ID_BIT) & 1;
      long id = readId(bytes, wide, aliases.getBaseId(alias));
      request.getClientOrderId().setNumber(id);
      aliases.advanceBaseId(alias, id, wide);
      if (OrderRequest.countOriginalIds(flags) != 0) {
        wide = (flags >>> RowFormat.WIDE_ORIGINAL_ID_BIT) & 1;
        request.getOriginalClientOrderId().setNumber(readId(bytes, wide, id));
      }
    }

    long terms = readBits(bytes, (priceWidth + quantityWidth) & -OrderRequest.countTerms(flags));
    request.setPrice(keepLowBits(terms, priceWidth) * priceUnit).setQuantity(terms >>> priceWidth);
  }

  /** Loads nine bytes. The widths and the price unit keep those inside the entry. */
  private long readId(byte[] bytes, int wide, long baseId) {
    int offset = startOffset + (bodyPosition >>> 3);
    int shift = bodyPosition & 7;
    bodyPosition += getIdWidth(wide, idWidth);
    long highBits = (long) bytes[offset + Long.BYTES] << 1 << (63 - shift);
    long bits = (LittleEndian.getLong(bytes, offset) >>> shift) | highBits;
    return selectValue(
        wide, bits & Long.MAX_VALUE, baseId + decodeStep(keepLowBits(bits, idWidth)));
  }

  private long readBits(byte[] bytes, int width) {
    int position = bodyPosition;
    bodyPosition = position + width;
    return getBits(bytes, position, width);
  }

  /** {@code width} must not exceed 57. */
  private long getBits(byte[] bytes, int position, int width) {
    long word = LittleEndian.getLong(bytes, startOffset + (position >>> 3));
    return keepLowBits(word >>> (position & 7), width);
  }

  private static long keepLowBits(long value, int width) {
    return value & ((1L << width) - 1);
  }
}
