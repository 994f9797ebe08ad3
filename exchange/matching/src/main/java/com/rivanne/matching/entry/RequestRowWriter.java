package com.rivanne.matching.entry;

import static com.rivanne.matching.entry.RowFormat.LITERAL;
import static com.rivanne.matching.entry.RowFormat.TEXT_IDS;
import static com.rivanne.matching.entry.RowFormat.TICK_PRICE_UNIT;
import static com.rivanne.matching.entry.RowFormat.WIDE_IDS;
import static com.rivanne.matching.entry.RowFormat.createMask;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.column.PrefixCodec;
import com.rivanne.protocol.ExtensionCodec;
import com.rivanne.protocol.OrderRequest;
import java.util.Arrays;

/**
 * Encodes a leader's requests in the {@link RowFormat}. Replicas must read its entries in order,
 * with none of another writer between them. Not thread-safe.
 */
public final class RequestRowWriter {
  // The fields of a row whose widths are not known yet.
  private static final int FLAGS = 0;
  private static final int ALIAS = 1;
  private static final int INSTRUMENT = 2;
  private static final int FIRM_STEP = 3;
  private static final int ID_STEP = 4;
  private static final int ORIGINAL_ID_STEP = 5;
  private static final int PRICE = 6;
  private static final int QUANTITY = 7;
  private static final int FIELD_COUNT = 8;

  private final StreamAliases aliases = new StreamAliases();
  private final AliasIndex index;
  private final ByteWriter suffixes = new ByteWriter();
  private final PrefixCodec prefixCodec = new PrefixCodec();
  private int[] rows = new int[8 * FIELD_COUNT];
  private int rowCount;

  // Over the open entry, the bitwise OR of each field, or of its magnitude if it is a step.
  private int flagBits;
  private int aliasBits;
  private int instrumentBits;
  private int clearInstrumentBits;
  private int firmStepBits;
  private int idStepBits;
  private int originalIdStepBits;
  private int priceBits;
  private int tickPriceBits;
  private int priceRemainderBits;
  private int quantityBits;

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
      int alias = index.guessAlias(records[position].getStreamId());
      int textCount =
          Integer.signum(records[position].getRequest().getClientOrderId().getTextLength());
      sum += aliases.preloadAlias(alias) + aliases.preloadText(alias * textCount);
    }
    loadSink = sum;
  }

  /** Appends a result of {@link RequestRecord#readFrom} to the open entry. */
  public void addRecord(RequestRecord record) {
    int offset = rowCount++ * FIELD_COUNT;
    if (offset == rows.length) {
      rows = Arrays.copyOf(rows, 2 * offset);
    }
    int alias = index.findAlias(record.getStreamId());
    int flags;
    if (alias != AliasIndex.NO_ALIAS && fitsRow(alias, record)) {
      flags = addFields(offset, alias, record);
    } else {
      alias = addLiteral(alias, record);
      flags = LITERAL;
      Arrays.fill(rows, offset, offset + FIELD_COUNT, 0);
    }
    rows[offset + FLAGS] = flags;
    rows[offset + ALIAS] = alias;
    flagBits |= flags;
    aliasBits |= alias;
  }

  /** Appends the open entry's rows to {@code entry}, which they must end, and starts the next. */
  public void finishRows(ByteWriter entry) {
    entry.writeVarLongPair(rowCount, suffixes.getLength());
    entry.writeBytes(suffixes);
    entry.writeLong(writeRows(entry));
    rowCount = 0;
    suffixes.clear();
    flagBits = 0;
    aliasBits = 0;
    instrumentBits = 0;
    clearInstrumentBits = 0;
    firmStepBits = 0;
    idStepBits = 0;
    originalIdStepBits = 0;
    priceBits = 0;
    tickPriceBits = 0;
    priceRemainderBits = 0;
    quantityBits = 0;
  }

  /** Returns the layout. */
  private long writeRows(ByteWriter entry) {
    int varyingBits = instrumentBits & clearInstrumentBits;
    int instrumentShift = Integer.numberOfTrailingZeros(varyingBits) % Integer.SIZE;
    int instrumentWidth = getWidth(varyingBits >>> instrumentShift);
    long instrumentMask = createMask(instrumentWidth);
    int flagsWidth = getWidth(flagBits);
    int aliasWidth = getWidth(aliasBits);
    int firmWidth = getWidth(firmStepBits) + 1;
    int idWidth = getWidth(idStepBits) + 1;
    int originalIdWidth = getWidth(originalIdStepBits) + 1;
    boolean hasTickPrices = priceRemainderBits == 0;
    int priceWidth = getWidth(hasTickPrices ? tickPriceBits : priceBits);
    int quantityWidth = getWidth(quantityBits);

    int endOffset = rowCount * FIELD_COUNT;
    entry.ensureWritable(endOffset * Integer.BYTES + Long.BYTES);
    BitWriter bits = new BitWriter(entry.getArray(), entry.getLength());
    for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
      long instrument = (rows[offset + INSTRUMENT] >>> instrumentShift) & instrumentMask;
      bits.writeBits(
          (instrument << aliasWidth | rows[offset + ALIAS]) << flagsWidth | rows[offset + FLAGS],
          flagsWidth + aliasWidth + instrumentWidth);
      long steps =
          (long) rows[offset + ID_STEP] << firmWidth
              | (rows[offset + FIRM_STEP] & createMask(firmWidth));
      bits.writeBits(steps & createMask(firmWidth + idWidth), firmWidth + idWidth);
    }
    for (int offset = 0; offset < endOffset; offset += FIELD_COUNT) {
      int flags = rows[offset + FLAGS];
      if (flags == LITERAL) {
        continue;
      }
      if (OrderRequest.countOriginalIds(flags) != 0 && (flags & (WIDE_IDS | TEXT_IDS)) == 0) {
        bits.writeBits(
            rows[offset + ORIGINAL_ID_STEP] & createMask(originalIdWidth), originalIdWidth);
      }
      int price = hasTickPrices ? rows[offset + PRICE] / TICK_PRICE_UNIT : rows[offset + PRICE];
      bits.writeBits(
          (long) rows[offset + QUANTITY] << priceWidth | price,
          (priceWidth + quantityWidth) & -OrderRequest.countTerms(flags));
    }
    entry.reserveBytes(bits.flushBits() - entry.getLength());

    return (long) flagsWidth << RowFormat.FLAGS_WIDTH
        | (long) aliasWidth << RowFormat.ALIAS_WIDTH
        | (long) instrumentWidth << RowFormat.INSTRUMENT_WIDTH
        | (long) firmWidth << RowFormat.FIRM_STEP_WIDTH
        | (long) idWidth << RowFormat.ID_STEP_WIDTH
        | (long) originalIdWidth << RowFormat.ORIGINAL_ID_STEP_WIDTH
        | (long) priceWidth << RowFormat.PRICE_WIDTH
        | (long) quantityWidth << RowFormat.QUANTITY_WIDTH
        | (long) instrumentShift << RowFormat.INSTRUMENT_SHIFT
        | (hasTickPrices ? 1L : 0L) << RowFormat.HAS_TICK_PRICES
        | (instrumentBits & ~(instrumentMask << instrumentShift))
            << RowFormat.COMMON_INSTRUMENT_BITS;
  }

  private boolean fitsRow(int alias, RequestRecord record) {
    OrderRequest request = record.getRequest();
    long firmStep = (long) request.getFirm() - aliases.getFirm(alias);
    long excessBits =
        getMagnitude(firmStep) >>> (RowFormat.MAX_FIRM_STEP_WIDTH - 1)
            | request.getInstrumentId() >>> RowFormat.MAX_INSTRUMENT_WIDTH
            | request.getPrice() >>> RowFormat.MAX_PRICE_WIDTH
            | request.getQuantity() >>> RowFormat.MAX_QUANTITY_WIDTH;
    return excessBits == 0 && aliases.matchesContext(alias, record);
  }

  /** Returns the alias, which is a new one for {@link AliasIndex#NO_ALIAS}. */
  private int addLiteral(int knownAlias, RequestRecord record) {
    int alias =
        knownAlias == AliasIndex.NO_ALIAS ? index.assignAlias(record.getStreamId()) : knownAlias;
    aliases.defineAlias(alias, record);
    record.writeTo(suffixes);
    return alias;
  }

  /** Returns the flags. */
  private int addFields(int offset, int alias, RequestRecord record) {
    OrderRequest request = record.getRequest();
    int flags =
        request.getAttributes()
            | (record.isPredecessorRequired() ? RowFormat.REQUIRES_PREDECESSOR : 0);
    long sequenceStep = record.getSequence() - aliases.getSequence(alias) - 1;
    if (sequenceStep != 0 || request.hasOptionsOrExtension()) {
      flags |= addRareFields(sequenceStep, request);
    }
    int firmStep = request.getFirm() - aliases.getFirm(alias);
    aliases.advanceStream(alias, record.getSequence(), firmStep);
    rows[offset + FIRM_STEP] = firmStep;
    firmStepBits |= (int) getMagnitude(firmStep);

    int instrumentId = request.getInstrumentId();
    rows[offset + INSTRUMENT] = instrumentId;
    instrumentBits |= instrumentId;
    clearInstrumentBits |= ~instrumentId;
    int price = (int) request.getPrice();
    rows[offset + PRICE] = price;
    priceBits |= price;
    tickPriceBits |= price / TICK_PRICE_UNIT;
    priceRemainderBits |= price % TICK_PRICE_UNIT;
    rows[offset + QUANTITY] = (int) request.getQuantity();
    quantityBits |= (int) request.getQuantity();
    return flags | addIds(offset, alias, request);
  }

  /** Returns the flags of the fields. */
  private int addRareFields(long sequenceStep, OrderRequest request) {
    if (sequenceStep != 0) {
      suffixes.writeSignedVarLong(sequenceStep);
    }
    ExtensionCodec.writeExtension(suffixes, request);
    return (sequenceStep != 0 ? RowFormat.SEQUENCE_GAP : 0)
        | (ExtensionCodec.getFlaggedOptions(request) << RowFormat.OPTIONS_SHIFT);
  }

  /** Returns the flags that describe the encoding of the IDs. */
  private int addIds(int offset, int alias, OrderRequest request) {
    long id = request.getClientOrderId().getNumber();
    long idStep = id - aliases.getBaseId(alias);
    long originalIdStep =
        (request.getOriginalClientOrderId().getNumber() - id) & -request.countOriginalIds();
    int textLengthBits =
        request.getClientOrderId().getTextLength()
            | request.getOriginalClientOrderId().getTextLength();
    long stepBits = getMagnitude(idStep) | getMagnitude(originalIdStep);
    if ((stepBits >>> (RowFormat.MAX_ID_STEP_WIDTH - 1) | textLengthBits) != 0) {
      rows[offset + ID_STEP] = 0;
      return textLengthBits == 0 ? addWideIds(alias, request) : addTextIds(alias, request);
    }
    aliases.setBaseId(alias, id);
    rows[offset + ID_STEP] = (int) idStep;
    idStepBits |= (int) getMagnitude(idStep);
    rows[offset + ORIGINAL_ID_STEP] = (int) originalIdStep;
    originalIdStepBits |= (int) getMagnitude(originalIdStep);
    return 0;
  }

  private int addWideIds(int alias, OrderRequest request) {
    long id = request.getClientOrderId().getNumber();
    aliases.offerWideId(alias, id);
    suffixes.writeLong(id);
    if (request.hasOriginalId()) {
      suffixes.writeLong(request.getOriginalClientOrderId().getNumber());
    }
    return WIDE_IDS;
  }

  private int addTextIds(int alias, OrderRequest request) {
    aliases.writeTextIds(alias, request, prefixCodec, suffixes);
    return TEXT_IDS;
  }

  /** Returns the bits of {@code step} that differ from its sign bit. */
  private static long getMagnitude(long step) {
    return step ^ (step >> 63);
  }

  private static int getWidth(int bits) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(bits);
  }
}
