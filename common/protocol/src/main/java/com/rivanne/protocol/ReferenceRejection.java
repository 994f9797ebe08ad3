package com.rivanne.protocol;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * The rejection of a request whose firm or instrument can still be added. A shard stores it before
 * the client learns of it, so that no attempt of that request executes after the addition.
 *
 * @param reason {@link Reason#UNKNOWN_FIRM} or {@link Reason#UNKNOWN_INSTRUMENT}
 * @param instrumentId {@link #BY_SYMBOL} if the request names {@code symbol}
 * @param symbol empty if the request names {@code instrumentId}
 * @param clientOrderId must not be modified
 * @param tradingDay a request that names a later day may use the ID again
 * @param transactTimeUs see {@link ExtensionField#TRANSACT_TIME}
 * @param hasWrongLetterCase whether the instrument was listed already, so that an earlier request
 *     may have executed under the ID
 */
public record ReferenceRejection(
    Reason reason,
    int firm,
    int instrumentId,
    String symbol,
    ClientOrderId clientOrderId,
    int tradingDay,
    long transactTimeUs,
    boolean hasWrongLetterCase) {
  public static final int BY_SYMBOL = -1;

  // Stored in the bits above tradingDay.
  private static final int LETTER_CASE_FLAG = 1 << Character.SIZE;

  public ReferenceRejection {
    if (reason != Reason.UNKNOWN_FIRM && reason != Reason.UNKNOWN_INSTRUMENT) {
      throw new IllegalArgumentException("reason " + reason + " is not about a reference");
    }
    if (instrumentId == BY_SYMBOL
        ? !Instrument.isValidSymbol(symbol)
        : instrumentId < 0 || !symbol.isEmpty()) {
      throw new IllegalArgumentException(
          "expected either an instrumentId or a valid symbol, found %d and '%s'"
              .formatted(instrumentId, symbol));
    }
    if (clientOrderId.isEmpty() || tradingDay != (char) tradingDay) {
      throw new IllegalArgumentException(
          "invalid clientOrderId '%s' or tradingDay %d".formatted(clientOrderId, tradingDay));
    }
  }

  public ReferenceRejection(
      Reason reason,
      int firm,
      int instrumentId,
      String symbol,
      ClientOrderId clientOrderId,
      int tradingDay,
      long transactTimeUs) {
    this(reason, firm, instrumentId, symbol, clientOrderId, tradingDay, transactTimeUs, false);
  }

  /** Returns the rejection of a request that names its instrument by ID. */
  public static ReferenceRejection forRequest(OrderRequest request, Reason reason) {
    return create(request, reason, request.getInstrumentId(), "");
  }

  /**
   * Returns the rejection of a request for an unlisted instrument, or null if no addition can list
   * that instrument.
   *
   * @param symbol overrides the instrument ID of {@code request}
   */
  public static @Nullable ReferenceRejection forUnlistedInstrument(
      OrderRequest request, @Nullable String symbol) {
    if (symbol != null) {
      return Instrument.isValidSymbol(symbol)
          ? create(request, Reason.UNKNOWN_INSTRUMENT, BY_SYMBOL, symbol)
          : null;
    }
    return ReferenceData.isValidInstrumentId(request.getInstrumentId())
        ? forRequest(request, Reason.UNKNOWN_INSTRUMENT)
        : null;
  }

  public static ReferenceRejection readFrom(ByteReader reader) {
    try {
      Reason reason = Reason.fromCode(reader.readByte());
      int firm = reader.readVarInt();
      int instrumentId = reader.readInt();
      String symbol = reader.readString();
      ClientOrderId clientOrderId = new ClientOrderId().readFrom(reader);
      int dayAndFlag = reader.readVarInt();
      return new ReferenceRejection(
          reason,
          firm,
          instrumentId,
          symbol,
          clientOrderId,
          dayAndFlag & ~LETTER_CASE_FLAG,
          reader.readLong(),
          (dayAndFlag & LETTER_CASE_FLAG) != 0);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid rejection: " + e.getMessage());
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeByte(reason.getCode());
    writer.writeVarInt(firm);
    writer.writeInt(instrumentId);
    writer.writeString(symbol);
    clientOrderId.writeTo(writer);
    writer.writeVarInt(tradingDay | (hasWrongLetterCase ? LETTER_CASE_FLAG : 0));
    writer.writeLong(transactTimeUs);
  }

  public ReferenceRejection withInstrumentId(int value) {
    return new ReferenceRejection(
        reason, firm, value, "", clientOrderId, tradingDay, transactTimeUs);
  }

  /** Returns a copy for the instrument that has {@code symbol} in another letter case. */
  public ReferenceRejection withListedInstrument(int listedInstrumentId) {
    return new ReferenceRejection(
        reason, firm, listedInstrumentId, "", clientOrderId, tradingDay, transactTimeUs, true);
  }

  /** Returns a copy whose day and time are at least the given ones. */
  public ReferenceRejection extendTo(int minTradingDay, long minTransactTimeUs) {
    return new ReferenceRejection(
        reason,
        firm,
        instrumentId,
        symbol,
        clientOrderId,
        Math.max(tradingDay, minTradingDay),
        Math.max(transactTimeUs, minTransactTimeUs),
        hasWrongLetterCase);
  }

  private static ReferenceRejection create(
      OrderRequest request, Reason reason, int instrumentId, String symbol) {
    return new ReferenceRejection(
        reason,
        request.getFirm(),
        instrumentId,
        symbol,
        new ClientOrderId().copyFrom(request.getClientOrderId()),
        // Such a stamp is only a lower bound, which the shard replaces by its open day.
        request.isDatedByTransactTime() ? 0 : request.getTradingDay(),
        request.getTransactTimeUs());
  }
}
