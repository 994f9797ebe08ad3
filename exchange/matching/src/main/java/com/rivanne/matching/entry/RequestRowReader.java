package com.rivanne.matching.entry;

import static com.rivanne.matching.entry.RowFormat.createMask;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.LittleEndian;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.column.PrefixCodec;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;

/**
 * Decodes the {@link RowFormat}. Reading a row changes the aliases, so each row of a log must be
 * read exactly once. Reusable and not thread-safe.
 */
public final class RequestRowReader {
  private final PrefixCodec prefixCodec = new PrefixCodec();
  private int remainingCount;
  private int suffixEndOffset;
  // In bits from the start of the entry's array.
  private long nextRowPosition;
  private long tailPosition;
  private long endPosition;

  private int flagsWidth;
  private int flagsMask;
  private int aliasMask;
  private int instrumentOffset;
  private int instrumentMask;
  private int instrumentShift;
  private int commonInstrumentBits;
  private int headWidth;
  private int firmWidth;
  private int idWidth;
  private int stepsWidth;
  private int originalIdWidth;
  private int priceWidth;
  private long priceMask;
  private long priceUnit;
  private int termsWidth;
  private long termsMask;

  // Only written, so that the compiler cannot remove the loads of preloadAliases.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** Starts to read the rows that take the rest of {@code entry}. */
  public void startRows(ByteReader entry) {
    remainingCount = entry.readVarInt();
    int suffixByteCount = entry.readVarInt();
    int suffixOffset = entry.skipBytes(suffixByteCount);
    suffixEndOffset = entry.getPosition();
    entry.skipBytes(entry.getRemaining() - Long.BYTES);
    nextRowPosition = (long) Byte.SIZE * suffixEndOffset;
    endPosition = (long) Byte.SIZE * entry.getPosition();
    setLayout(entry.readLong());
    tailPosition = nextRowPosition + (long) remainingCount * (headWidth + stepsWidth);
    entry.setPosition(suffixOffset);
    checkPositions(entry);
  }

  /** Decodes the next rows of {@code entry} into {@code records}, and returns their number. */
  public int readRecords(ByteReader entry, StreamAliases aliases, RequestRecord[] records) {
    int count = Math.min(remainingCount, records.length);
    remainingCount -= count;
    byte[] bytes = entry.getArray();
    preloadAliases(bytes, aliases, count);
    for (int index = 0; index < count; index++) {
      RequestRecord record = records[index];
      long head = getBits(bytes, nextRowPosition);
      long steps = getBits(bytes, nextRowPosition + headWidth);
      nextRowPosition += headWidth + stepsWidth;
      int flags = (int) head & flagsMask;
      int alias = (int) (head >>> flagsWidth) & aliasMask;
      OrderRequest request = record.setAlias(alias).getRequest().setAttributes(flags);
      if (flags >= RowFormat.SEQUENCE_GAP && !readRareFields(entry, flags, aliases, record)) {
        continue;
      }
      int instrumentBits = (int) (head >>> instrumentOffset) & instrumentMask;
      request.setInstrumentId(instrumentBits << instrumentShift | commonInstrumentBits);
      int firmStep = (int) (steps << -firmWidth >> -firmWidth);
      aliases.copyNextRequest(
          alias, firmStep, (flags & RowFormat.REQUIRES_PREDECESSOR) != 0, record);
      request.getOriginalClientOrderId().clear();
      if ((flags & (RowFormat.WIDE_IDS | RowFormat.TEXT_IDS)) != 0) {
        readSuffixIds(entry, flags, aliases, record);
      } else {
        long id = aliases.getBaseId(alias) + (steps << -stepsWidth >> -idWidth);
        aliases.setBaseId(alias, id);
        request.getClientOrderId().setNumber(id);
        if (OrderRequest.countOriginalIds(flags) != 0) {
          long step = getBits(bytes, tailPosition) << -originalIdWidth >> -originalIdWidth;
          tailPosition += originalIdWidth;
          request.getOriginalClientOrderId().setNumber(id + step);
        }
      }
      int termsFlag = -OrderRequest.countTerms(flags);
      long terms = getBits(bytes, tailPosition) & termsMask & termsFlag;
      tailPosition += termsWidth & termsFlag;
      request.setPrice((terms & priceMask) * priceUnit).setQuantity(terms >>> priceWidth);
    }
    checkPositions(entry);
    return count;
  }

  /** Reads the aliases of the next rows into the CPU cache, with overlapping misses. */
  private void preloadAliases(byte[] bytes, StreamAliases aliases, int count) {
    int rowWidth = headWidth + stepsWidth;
    long position = nextRowPosition;
    long sum = 0;
    for (int index = 0; index < count; index++, position += rowWidth) {
      long head = getBits(bytes, position);
      int alias = (int) (head >>> flagsWidth) & aliasMask;
      int textCount = Integer.signum((int) head & flagsMask & RowFormat.TEXT_IDS);
      sum += aliases.preloadAlias(alias) + aliases.preloadText(alias * textCount);
    }
    loadSink = sum;
  }

  /** Reads the suffix up to its IDs. Returns false for a literal, which is then complete. */
  private static boolean readRareFields(
      ByteReader entry, int flags, StreamAliases aliases, RequestRecord record) {
    int alias = record.getAlias();
    if ((flags & RowFormat.LITERAL) != 0) {
      aliases.defineAlias(alias, record.readFrom(entry));
      return false;
    }
    if ((flags & RowFormat.SEQUENCE_GAP) != 0) {
      aliases.skipSequences(alias, entry.readSignedVarLong());
    }
    ExtensionCodec.readOptions(flags >>> RowFormat.OPTIONS_SHIFT, entry, record.getRequest());
    return true;
  }

  private void readSuffixIds(
      ByteReader entry, int flags, StreamAliases aliases, RequestRecord record) {
    OrderRequest request = record.getRequest();
    if ((flags & RowFormat.TEXT_IDS) != 0) {
      aliases.readTextIds(record.getAlias(), entry, prefixCodec, request);
      return;
    }
    long id = entry.readLong();
    request.getClientOrderId().setNumber(id);
    aliases.offerWideId(record.getAlias(), id);
    if (request.hasOriginalId()) {
      request.getOriginalClientOrderId().setNumber(entry.readLong());
    }
  }

  private void checkPositions(ByteReader entry) {
    if (tailPosition > endPosition || entry.getPosition() > suffixEndOffset) {
      throw new MalformedDataException(
          "rows end at bit %d and their suffixes at byte %d, expected at most %d and %d"
              .formatted(tailPosition, entry.getPosition(), endPosition, suffixEndOffset));
    }
  }

  private void setLayout(long layout) {
    flagsWidth = getField(layout, RowFormat.FLAGS_WIDTH);
    flagsMask = (int) createMask(flagsWidth);
    int aliasWidth = getField(layout, RowFormat.ALIAS_WIDTH);
    aliasMask = (int) createMask(aliasWidth);
    int instrumentWidth = getField(layout, RowFormat.INSTRUMENT_WIDTH);
    instrumentOffset = flagsWidth + aliasWidth;
    instrumentMask = (int) createMask(instrumentWidth);
    instrumentShift = getField(layout, RowFormat.INSTRUMENT_SHIFT);
    commonInstrumentBits = (int) (layout >>> RowFormat.COMMON_INSTRUMENT_BITS);
    headWidth = instrumentOffset + instrumentWidth;
    firmWidth = getField(layout, RowFormat.FIRM_STEP_WIDTH);
    idWidth = getField(layout, RowFormat.ID_STEP_WIDTH);
    stepsWidth = firmWidth + idWidth;
    originalIdWidth = getField(layout, RowFormat.ORIGINAL_ID_STEP_WIDTH);
    priceWidth = getField(layout, RowFormat.PRICE_WIDTH);
    priceMask = createMask(priceWidth);
    priceUnit = ((layout >>> RowFormat.HAS_TICK_PRICES) & 1) == 0 ? 1 : RowFormat.TICK_PRICE_UNIT;
    termsWidth = priceWidth + getField(layout, RowFormat.QUANTITY_WIDTH);
    termsMask = createMask(termsWidth);
  }

  private static int getField(long layout, int position) {
    return (int) ((layout >>> position) & createMask(RowFormat.LAYOUT_FIELD_BITS));
  }

  /** Returns at least 57 bits. The layout keeps the load inside the entry. */
  private static long getBits(byte[] bytes, long position) {
    return LittleEndian.getLong(bytes, (int) (position >>> 3)) >>> (position & 7);
  }
}
