package com.rivanne.matching.entry;

import static com.rivanne.matching.entry.RowFormat.LITERAL;
import static com.rivanne.matching.entry.RowFormat.MAX_COLUMN_WIDTH;
import static com.rivanne.matching.entry.RowFormat.TEXT_IDS;
import static com.rivanne.matching.entry.RowFormat.TICK_PRICE_UNIT;
import static com.rivanne.matching.entry.RowFormat.WIDE_ID_BIT;
import static com.rivanne.matching.entry.RowFormat.WIDE_ORIGINAL_ID_BIT;
import static com.rivanne.matching.entry.RowFormat.encodeStep;
import static com.rivanne.matching.entry.RowFormat.getIdWidth;
import static com.rivanne.matching.entry.RowFormat.selectValue;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;

/**
 * Encodes a leader's requests in the {@link RowFormat}. Replicas must read its entries in order,
 * with none of another writer between them. Not thread-safe.
 */
public final class RequestRowWriter {
  // The words of a row whose widths are not known yet. Of two fields, the first is the low half.
  private static final int FLAGS_AND_SEQUENCE = 0;
  private static final int FIRM_AND_INSTRUMENT = 1;
  private static final int ID = 2;
  private static final int ORIGINAL_ID = 3;
  private static final int PRICE_AND_QUANTITY = 4;
  private static final int ROW_WORDS = 5;
  // The alias is between the flags and the sequence step.
  private static final int ALIAS_SHIFT = 16;
  private static final int FLAGS_MASK = (1 << ALIAS_SHIFT) - 1;
  private static final long LOW_HALF = 0xFFFF_FFFFL;

  private final StreamAliases aliases = new StreamAliases();
  private final AliasIndex index;
  private final ByteWriter suffixes = new ByteWriter();
  private long[] rows = new long[8 * ROW_WORDS];
  private int rowCount;

  // Over the open entry, the bitwise OR of each word, and of the ID steps.
  private long headBits;
  private long senderBits;
  private long idStepBits;
  private long termBits;
  private int tickPriceBits;
  private int priceRemainderBits;

  // Only written, so that the compiler cannot remove the loads of preloadAliases.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  /** {@code hashSeed} is a secret that does not change the output. */
  public RequestRowWriter(long hashSeed) {
    index = new AliasIndex(aliases, hashSeed);
  }

  public boolean isEmpty() {
    return rowCount == 0;
  }

  /** Reads what {@link #addRecord} will need for the first {@code count} into the CPU cache. */
  public void preloadAliases(RequestRecord[] records, int count) {
    long sum = 0;
    for (int position = 0; position < count; position++) {
      sum += aliases.preloadAlias(index.guessAlias(records[position].getStreamId()));
    }
    loadSink = sum;
  }

  /** Appends a result of {@link RequestRecord#readFrom} to the open entry. */
  public void addRecord(RequestRecord record) {
    int offset = rowCount++ * ROW_WORDS;
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, 2 * offset);
    }
    int alias = index.findAlias(record.getStreamId());
    if (alias == AliasIndex.NO_ALIAS) {
      addLiteral(offset, index.assignAlias(record.getStreamId()), record);
    } else if (!aliases.matchesContext(alias, record) || !tryAddRow(offset, alias, record)) {
      addLiteral(offset, alias, record);
    }
  }

  /** Appends the open entry's rows to {@code entry}, and starts the next entry. */
  public void finishRows(ByteWriter entry) {
    int priceUnit = priceRemainderBits == 0 ? TICK_PRICE_UNIT : 1;
    int flagsWidth = getWidth(headBits & FLAGS_MASK);
    int aliasWidth = getWidth((headBits & LOW_HALF) >>> ALIAS_SHIFT);
    int sequenceWidth = getWidth(headBits >>> Integer.SIZE);
    int firmWidth = getWidth(senderBits & LOW_HALF);
    int instrumentWidth = getWidth(senderBits >>> Integer.SIZE);
    int idWidth = getWidth(idStepBits);
    int priceWidth = getWidth(priceUnit == 1 ? termBits & LOW_HALF : tickPriceBits);
    int quantityWidth = getWidth(termBits >>> Integer.SIZE);

    entry.writeVarInt(rowCount);
    int lengthOffset = entry.reserveBytes(Integer.BYTES);
    entry.ensureWritable((rowCount * ROW_WORDS + 1) * Long.BYTES);
    BitWriter bits = new BitWriter(entry.getArray(), entry.getLength());
    int endOffset = rowCount * ROW_WORDS;
    for (int offset = 0; offset < endOffset; offset += ROW_WORDS) {
      long head = rows[offset + FLAGS_AND_SEQUENCE];
      long flagsAndAlias = (head & FLAGS_MASK) | ((head & LOW_HALF) >>> ALIAS_SHIFT << flagsWidth);
      bits.writeBits(
          flagsAndAlias | (head >>> Integer.SIZE << (flagsWidth + aliasWidth)),
          flagsWidth + aliasWidth + sequenceWidth);
    }
    for (int offset = 0; offset < endOffset; offset += ROW_WORDS) {
      int flags = (int) rows[offset + FLAGS_AND_SEQUENCE];
      if ((flags & LITERAL) != 0) {
        continue;
      }
      long sender = rows[offset + FIRM_AND_INSTRUMENT];
      bits.writeBits(
          (sender & LOW_HALF) | (sender >>> Integer.SIZE << firmWidth),
          firmWidth + instrumentWidth);
      if ((flags & TEXT_IDS) == 0) {
        bits.writeBits(rows[offset + ID], getIdWidth((flags >>> WIDE_ID_BIT) & 1, idWidth));
        if (OrderRequest.countOriginalIds(flags) != 0) {
          int wide = (flags >>> WIDE_ORIGINAL_ID_BIT) & 1;
          bits.writeBits(rows[offset + ORIGINAL_ID], getIdWidth(wide, idWidth));
        }
      }
      long terms = rows[offset + PRICE_AND_QUANTITY];
      int price = priceUnit == 1 ? (int) terms : (int) terms / TICK_PRICE_UNIT;
      bits.writeBits(
          price | (terms >>> Integer.SIZE << priceWidth),
          (priceWidth + quantityWidth) & -OrderRequest.countTerms(flags));
    }
    int byteCount = bits.flushBits() - entry.getLength();
    entry.reserveBytes(byteCount);
    entry.setInt(lengthOffset, byteCount);

    entry.writeInt(packWidths(flagsWidth, aliasWidth, sequenceWidth, firmWidth));
    entry.writeInt(packWidths(instrumentWidth, idWidth, priceWidth, quantityWidth));
    entry.writeByte(priceUnit);
    entry.writeBytes(suffixes);
    clearRows();
  }

  private void addLiteral(int offset, int alias, RequestRecord record) {
    aliases.defineAlias(alias, record);
    record.writeTo(suffixes);
    setHead(offset, LITERAL, alias, 0);
  }

  /** Returns false, and changes nothing, if a field is too large for its column. */
  private boolean tryAddRow(int offset, int alias, RequestRecord record) {
    OrderRequest request = record.getRequest();
    long sequenceStep = encodeStep(record.getSequence() - aliases.getSequence(alias) - 1);
    long firmStep = encodeStep((long) request.getFirm() - aliases.getFirm(alias));
    long price = request.getPrice();
    long narrowBits = sequenceStep | firmStep | request.getInstrumentId() | request.getQuantity();
    if (narrowBits >>> RowFormat.MAX_NARROW_COLUMN_WIDTH != 0 || price >>> MAX_COLUMN_WIDTH != 0) {
      return false;
    }
    aliases.advanceStream(alias, record.getSequence(), request.getFirm());
    int flags =
        request.getAttributes()
            | (record.isPredecessorRequired() ? RowFormat.REQUIRES_PREDECESSOR : 0)
            | (ExtensionCodec.getFlaggedOptions(request) << RowFormat.OPTIONS_SHIFT);
    ExtensionCodec.writeExtension(suffixes, request);
    setHead(offset, flags | addIds(offset, alias, request), alias, sequenceStep);

    long sender = firmStep | ((long) request.getInstrumentId() << Integer.SIZE);
    rows[offset + FIRM_AND_INSTRUMENT] = sender;
    senderBits |= sender;
    long terms = price | (request.getQuantity() << Integer.SIZE);
    rows[offset + PRICE_AND_QUANTITY] = terms;
    termBits |= terms;
    tickPriceBits |= (int) price / TICK_PRICE_UNIT;
    priceRemainderBits |= (int) price % TICK_PRICE_UNIT;
    return true;
  }

  /** Returns the flags that describe the encoding of the IDs. */
  private int addIds(int offset, int alias, OrderRequest request) {
    if ((request.getClientOrderId().getTextLength()
            | request.getOriginalClientOrderId().getTextLength())
        != 0) {
      RequestRecord.writeIds(suffixes, request);
      return TEXT_IDS;
    }
    long id = request.getClientOrderId().getNumber();
    int wide = setId(offset + ID, id, aliases.getBaseId(alias));
    aliases.advanceBaseId(alias, id, wide);
    int flags = wide << WIDE_ID_BIT;
    if (request.hasOriginalId()) {
      long originalId = request.getOriginalClientOrderId().getNumber();
      flags |= setId(offset + ORIGINAL_ID, originalId, id) << WIDE_ORIGINAL_ID_BIT;
    }
    return flags;
  }

  /** Returns 1 if {@code id} is wide, and 0 if it is stored as a step from {@code baseId}. */
  private int setId(int wordOffset, long id, long baseId) {
    long step = encodeStep(id - baseId);
    int wide = (int) (-(step >>> MAX_COLUMN_WIDTH) >>> 63);
    rows[wordOffset] = selectValue(wide, id, step);
    idStepBits |= selectValue(wide, 0, step);
    return wide;
  }

  private void setHead(int offset, int flags, int alias, long sequenceStep) {
    long head = flags | (alias << ALIAS_SHIFT) | (sequenceStep << Integer.SIZE);
    rows[offset + FLAGS_AND_SEQUENCE] = head;
    headBits |= head;
  }

  private void clearRows() {
    rowCount = 0;
    suffixes.clear();
    headBits = 0;
    senderBits = 0;
    idStepBits = 0;
    termBits = 0;
    tickPriceBits = 0;
    priceRemainderBits = 0;
  }

  private static int getWidth(long bits) {
    return Long.SIZE - Long.numberOfLeadingZeros(bits);
  }

  private static int packWidths(int first, int second, int third, int fourth) {
    return first | (second << 8) | (third << 16) | (fourth << 24);
  }
}
