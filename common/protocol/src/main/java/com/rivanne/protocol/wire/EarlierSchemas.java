package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;

/**
 * Replaces the codes that a client's schema version lacks, because an unknown code is a protocol
 * violation.
 */
public final class EarlierSchemas {
  /**
   * Ends a session at a bust, without whose report the client's fills would differ from its nets.
   */
  public static final String BUST_ERROR_MESSAGE =
      "a fill was busted, which this client's schema cannot report; upgrade the client, and resume from its cursor";

  private static final int STATES_SINCE_VERSION = 1;
  private static final int AUCTIONS_SINCE_VERSION = 2;

  private EarlierSchemas() {}

  public static boolean needsConversion(int schemaVersion) {
    return schemaVersion < AUCTIONS_SINCE_VERSION;
  }

  /** Returns the nearest reason with the same status that {@code schemaVersion} has. */
  public static Reason convertReason(Reason reason, int schemaVersion) {
    if (!needsConversion(schemaVersion)) {
      return reason;
    }
    return switch (reason) {
      case MARKET_CLOSED, INSTRUMENT_DELISTED -> Reason.INSTRUMENT_HALTED;
      case NOT_ALLOWED_IN_PHASE -> Reason.CONFLICTING_OPTIONS;
      case NO_REFERENCE_PRICE -> Reason.INVALID_PRICE;
      case CREDIT_LIMIT -> Reason.FIRM_VALUE_LIMIT;
      case CREDIT_PENDING -> Reason.RATE_LIMITED;
      case ORDER_ID_MISMATCH -> Reason.UNKNOWN_ORDER;
      case PARTIALLY_EXECUTED -> Reason.TIMEOUT;
      case PRICE_BAND -> schemaVersion == 0 ? Reason.INVALID_PRICE : reason;
      // Version 0 has no other code that it reads as an unknown outcome.
      case TRADING_DAY_REQUIRED -> schemaVersion == 0 ? Reason.TIMEOUT : reason;
      default -> reason;
    };
  }

  public static QueryResult convertQueryResult(QueryResult result, int schemaVersion) {
    if (!needsConversion(schemaVersion)) {
      return result;
    }
    return new QueryResult(
        result.queryId(),
        convertReason(result.reason(), schemaVersion),
        result.matches().stream()
            .map(
                match ->
                    convertCauses(match).withReason(convertReason(match.reason(), schemaVersion)))
            .toList(),
        result.archivedDay(),
        result.listPosition(),
        result.exposure());
  }

  /**
   * Omits unknown kinds of events. A phase becomes trading if it accepts orders, or else halted.
   */
  public static MarketData convertMarketData(MarketData data, int schemaVersion) {
    MarketEvent event = new MarketEvent();
    ByteWriter events = new ByteWriter();
    for (int index = 0; index < data.eventCount(); index++) {
      MarketEvent.Kind kind = data.getEvent(index, event).getKind();
      if (kind.compareTo(MarketEvent.Kind.STATE) < 0) {
        event.copyTo(events);
      } else if (kind == MarketEvent.Kind.STATE && schemaVersion >= STATES_SINCE_VERSION) {
        MarketEvent.appendState(
            events,
            event.getInstrumentId(),
            event.getSequence(),
            convertState(event.getState()),
            event.getTimeUs());
      }
    }
    return MarketData.wrap(data.shard(), data.reportSequence(), events);
  }

  private static TradingState convertState(TradingState state) {
    boolean acceptsOrders = state.phase().getOrderRejection() == Reason.NONE;
    return new TradingState(
        acceptsOrders ? TradingPhase.TRADING : TradingPhase.HALTED,
        state.lowerPrice(),
        state.upperPrice());
  }

  /** Returns the cause that such a client reads in the order's report. */
  private static CancelCause convertCause(CancelCause cause) {
    return cause == CancelCause.INSTRUMENT_CHANGED ? CancelCause.MASS_CANCEL : cause;
  }

  private static QueryResult.Match convertCauses(QueryResult.Match match) {
    OrderTerms terms = match.terms();
    OrderDetails details = match.details();
    QueryResult.Match converted =
        match.withDetails(
            details == null ? null : details.withCancelCause(convertCause(details.cancelCause())));
    return terms == null
        ? converted
        : converted.withTerms(
            new OrderTerms(
                terms.side(),
                terms.price(),
                terms.remainingQuantity(),
                terms.timeUs(),
                convertCause(terms.cancelCause())));
  }
}
