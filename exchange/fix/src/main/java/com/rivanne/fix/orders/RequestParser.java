package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.client.MassCancel;
import com.rivanne.fix.message.CustomTags;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.protocol.wire.Query;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExecInst;
import quickfix.field.MassCancelRequestType;
import quickfix.field.MassStatusReqType;
import quickfix.field.MsgType;
import quickfix.field.OrdType;
import quickfix.field.OrderID;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.SecurityID;
import quickfix.field.SecurityIDSource;
import quickfix.field.Symbol;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;

/** Translates a session's FIX requests. It refuses instructions that the venue would not honor. */
final class RequestParser {
  // What engines put into a field that they must send although they have no value for it.
  static final Set<String> PLACEHOLDERS = Set.of("", "[N/A]", "N/A", "NA", "NONE");
  private static final int DATE_LENGTH = "YYYYMMDD".length();

  private final ClientSession client;
  private final FirmSet firms;
  private final FieldRules fieldRules;
  private final SelfTradePrevention defaultSelfTradePrevention;

  RequestParser(
      ClientSession client,
      FirmSet firms,
      SelfTradePrevention defaultSelfTradePrevention,
      FieldRules fieldRules) {
    this.fieldRules = fieldRules;
    this.client = client;
    this.firms = firms;
    this.defaultSelfTradePrevention = defaultSelfTradePrevention;
  }

  /** Returns a parser that accepts the firm of {@code message} if it may be unlisted, or null. */
  @Nullable RequestParser createUnlistedFirmParser(Message message) throws InvalidFieldException {
    int firm = readFirm(message);
    return firm == 0 || client.getLogon().permittedFirms().contains(firm)
        ? null
        : new RequestParser(client, FirmSet.of(firm), defaultSelfTradePrevention, fieldRules);
  }

  /** Parses an order, cancel, replace or mass cancel into one request for each of its shards. */
  List<OrderRequest> parseShardRequests(Message message)
      throws FieldNotFound, InvalidFieldException {
    String type = Fields.getMessageType(message);
    if (type.equals(MsgType.ORDER_MASS_CANCEL_REQUEST)) {
      List<OrderRequest> requests =
          parseMassCancel(message).toShardRequests(client.getLogon().referenceData());
      requests.forEach(RequestDate.parseFields(message)::applyTo);
      return requests;
    }
    Action action =
        switch (type) {
          case MsgType.ORDER_SINGLE -> Action.NEW;
          case MsgType.ORDER_CANCEL_REQUEST -> Action.CANCEL;
          default -> Action.REPLACE;
        };
    return List.of(parseOrder(message, action, parseReference(message)));
  }

  /** Parses the fields that name an order, in a request of any type except a mass cancel. */
  OrderReference parseReference(Message message) throws InvalidFieldException {
    int firm = parseFirm(message);
    Instrument instrument = parseInstrument(message);
    int idTag = message.isSetField(OrigClOrdID.FIELD) ? OrigClOrdID.FIELD : ClOrdID.FIELD;
    return new OrderReference(
        new RequestKey(firm, instrument.symbol(), parseId(message, idTag)),
        instrument.id(),
        client.getLogon().referenceData().getShard(instrument.id()),
        parseOrderId(message));
  }

  OrderRequest parseOrder(Message message, Action action, OrderReference named)
      throws FieldNotFound, InvalidFieldException {
    fieldRules.checkFields(message);
    checkRestatedFields(message, named.key());
    OrderRequest request =
        new OrderRequest()
            .setAction(action)
            .setFirm(named.key().firm())
            .setInstrumentId(named.instrumentId())
            .setSide(parseSide(message));
    request.getClientOrderId().setText(parseId(message, ClOrdID.FIELD));
    if (action != Action.NEW) {
      request.getOriginalClientOrderId().setText(named.key().clientOrderId());
      request.setExpectedOrderId(named.orderId());
    }
    if (action == Action.CANCEL) {
      request.setCancelSide(request.getSide());
    } else {
      parseTerms(message, request);
    }
    return RequestDate.parseFields(message).applyTo(request.clearIgnoredFields());
  }

  /**
   * Returns the rejection of a request whose symbol is unlisted, or null if no addition can make
   * its symbol and ClOrdID valid.
   */
  @Nullable ReferenceRejection parseUnlistedRequest(Message message)
      throws FieldNotFound, InvalidFieldException {
    String id = Fields.getText(message, ClOrdID.FIELD, "");
    if (!ClientOrderId.isValid(id)) {
      return null;
    }
    OrderRequest request = new OrderRequest().setFirm(parseFirm(message));
    request.getClientOrderId().setText(id);
    return ReferenceRejection.forUnlistedInstrument(
        RequestDate.parseFields(message).applyTo(request),
        Fields.getText(message, Symbol.FIELD, ""));
  }

  MassCancel parseMassCancel(Message message) throws FieldNotFound, InvalidFieldException {
    fieldRules.checkFields(message);
    String symbol =
        switch (message.getChar(MassCancelRequestType.FIELD)) {
          case MassCancelRequestType.CANCEL_ORDERS_FOR_A_SECURITY ->
              parseInstrument(message).symbol();
          case MassCancelRequestType.CANCEL_ALL_ORDERS -> null;
          default ->
              throw createValueError(
                  message, "MassCancelRequestType", MassCancelRequestType.FIELD, "1 or 7");
        };
    String statedSymbol = Fields.getText(message, Symbol.FIELD, "");
    if (symbol == null && !isPlaceholder(statedSymbol)) {
      throw new InvalidFieldException(
          "MassCancelRequestType (530) must be 1 with Symbol (55) '" + statedSymbol + "'");
    }
    checkSecurityId(message, symbol);
    Side side = message.isSetField(quickfix.field.Side.FIELD) ? parseSide(message) : null;
    return new MassCancel(parseFirm(message), parseId(message, ClOrdID.FIELD), symbol, side);
  }

  MassStatus.Scope parseMassStatus(Message message) throws FieldNotFound, InvalidFieldException {
    int type = message.getInt(MassStatusReqType.FIELD);
    boolean namesSymbol = !isPlaceholder(Fields.getText(message, Symbol.FIELD, ""));
    if (type
        != (namesSymbol
            ? MassStatusReqType.STATUS_FOR_ORDERS_FOR_A_SECURITY
            : MassStatusReqType.STATUS_FOR_ALL_ORDERS)) {
      throw new InvalidFieldException(
          "MassStatusReqType (585) must be 1 with Symbol (55), or 7 without, found '" + type + "'");
    }
    return new MassStatus.Scope(
        parseFirm(message),
        namesSymbol ? parseInstrument(message).id() : Query.ANY_INSTRUMENT,
        message.isSetField(quickfix.field.Side.FIELD) ? parseSide(message) : null);
  }

  /** Rejects a second statement of the instrument, firm or date that contradicts the first. */
  private void checkRestatedFields(Message message, RequestKey key) throws InvalidFieldException {
    checkSecurityId(message, key.symbol());
    int firm = Fields.getPositiveInt(message, CustomTags.FIRM, Integer.MAX_VALUE);
    if (firm != 0 && firm != key.firm()) {
      throw new InvalidFieldException(
          "tag %d must be %d or absent, found '%d'".formatted(CustomTags.FIRM, key.firm(), firm));
    }
    String tradeDate = Fields.getText(message, TradeDate.FIELD, "");
    if (!tradeDate.isEmpty()
        && (tradeDate.length() != DATE_LENGTH
            || !Fields.getText(message, TransactTime.FIELD, "").startsWith(tradeDate))) {
      throw new InvalidFieldException(
          "TradeDate (75) must be the date of TransactTime (60) or absent, found '%s'"
              .formatted(tradeDate));
    }
  }

  /**
   * The venue knows only its symbols, so it cannot check a code such as an ISIN.
   *
   * @param symbol null for a request that covers every instrument
   */
  private void checkSecurityId(Message message, @Nullable String symbol)
      throws InvalidFieldException {
    String id = Fields.getText(message, SecurityID.FIELD, "");
    if (isPlaceholder(id) || id.equals(symbol)) {
      return;
    }
    if (symbol == null
        || isListed(id)
        || Fields.getText(message, SecurityIDSource.FIELD, "")
            .equals(SecurityIDSource.EXCHANGE_SYMBOL)) {
      throw new InvalidFieldException(
          "SecurityID (48) '%s' contradicts %s"
              .formatted(id, symbol == null ? "530=7" : "Symbol (55) '" + symbol + "'"));
    }
  }

  private boolean isPlaceholder(String symbol) {
    return PLACEHOLDERS.contains(symbol) && !isListed(symbol);
  }

  private boolean isListed(String symbol) {
    return client.getLogon().referenceData().findInstrument(symbol) != null;
  }

  private void parseTerms(Message message, OrderRequest request)
      throws FieldNotFound, InvalidFieldException {
    OrderType type =
        switch (message.getChar(OrdType.FIELD)) {
          case OrdType.MARKET -> OrderType.MARKET;
          case OrdType.LIMIT -> OrderType.LIMIT;
          default ->
              throw createValueError(message, "OrdType", OrdType.FIELD, "1 (market) or 2 (limit)");
        };
    request
        .setOrderType(type)
        .setTimeInForce(parseTimeInForce(message))
        .setPostOnly(message.isSetField(ExecInst.FIELD))
        .setSelfTradePrevention(
            Fields.getConstant(
                message, CustomTags.SELF_TRADE_PREVENTION, defaultSelfTradePrevention))
        .setPrice(
            message.isSetField(Price.FIELD)
                ? Prices.toUnits(message.getDecimal(Price.FIELD))
                : Prices.NONE)
        .setQuantity(Limits.toExactLong(message.getDecimal(OrderQty.FIELD)));
  }

  private static int readFirm(Message message) throws InvalidFieldException {
    int tag = message.isSetField(MassCancelRequestType.FIELD) ? CustomTags.FIRM : Account.FIELD;
    return Fields.getPositiveInt(message, tag, Integer.MAX_VALUE);
  }

  private int parseFirm(Message message) throws InvalidFieldException {
    int firm = readFirm(message);
    if (firm == 0 && firms.getFirmCount() == 1) {
      return firms.getFirstFirm(0);
    }
    if (!firms.contains(firm)) {
      throw new InvalidFieldException(
          Reason.NOT_AUTHORIZED, "Account (1) must be a firm of this session: " + firms);
    }
    return firm;
  }

  private Instrument parseInstrument(Message message) throws InvalidFieldException {
    Instrument instrument =
        client.getLogon().referenceData().findInstrument(Fields.getText(message, Symbol.FIELD, ""));
    if (instrument == null) {
      throw new InvalidFieldException(
          Reason.UNKNOWN_INSTRUMENT, Reason.UNKNOWN_INSTRUMENT.getLabel());
    }
    return instrument;
  }

  private static String parseId(Message message, int tag) throws InvalidFieldException {
    String id = Fields.getText(message, tag, "");
    if (!ClientOrderId.isValid(id)) {
      throw new InvalidFieldException(
          "tag %d must have 1 to %d printable ASCII characters"
              .formatted(tag, ClientOrderId.MAX_LENGTH));
    }
    return id;
  }

  private static long parseOrderId(Message message) {
    String text = Fields.getText(message, OrderID.FIELD, "");
    if (PLACEHOLDERS.contains(text)) {
      return OrderIds.NONE;
    }
    try {
      return Math.max(OrderReference.INVALID_ID, Long.parseLong(text));
    } catch (NumberFormatException _) {
      return OrderReference.INVALID_ID;
    }
  }

  private static Side parseSide(Message message) throws InvalidFieldException {
    Side side = findSide(message);
    if (side == null) {
      throw createValueError(message, "Side", quickfix.field.Side.FIELD, "1 (buy) or 2 (sell)");
    }
    return side;
  }

  private static @Nullable Side findSide(Message message) {
    return switch (Fields.getText(message, quickfix.field.Side.FIELD, "")) {
      case "1" -> Side.BUY;
      case "2" -> Side.SELL;
      default -> null;
    };
  }

  private static TimeInForce parseTimeInForce(Message message) throws InvalidFieldException {
    return switch (Fields.getText(message, quickfix.field.TimeInForce.FIELD, "0")) {
      case "0" -> TimeInForce.DAY;
      case "2" -> TimeInForce.AT_OPEN;
      case "3" -> TimeInForce.IOC;
      case "4" -> TimeInForce.FOK;
      case "7" -> TimeInForce.AT_CLOSE;
      default ->
          throw createValueError(
              message,
              "TimeInForce",
              quickfix.field.TimeInForce.FIELD,
              "0 (day), 2 (at the opening), 3 (IOC), 4 (FOK) or 7 (at the close)");
    };
  }

  private static InvalidFieldException createValueError(
      Message message, String fieldName, int tag, String expected) {
    return new InvalidFieldException(
        fieldName
            + " ("
            + tag
            + ") must be "
            + expected
            + ", found '"
            + Fields.getText(message, tag, "")
            + "'");
  }
}
