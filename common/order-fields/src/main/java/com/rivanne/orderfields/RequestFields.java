package com.rivanne.orderfields;

import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** The names and defaults of a request's fields, and the fields that each action reads. */
public final class RequestFields {
  public static final String FIRM = "firm";
  public static final String CLIENT_ORDER_ID = "client_order_id";
  public static final String ACTION = "action";
  public static final String INSTRUMENT = "instrument";
  public static final String ORIGINAL_CLIENT_ORDER_ID = "original_client_order_id";

  public static final List<String> NAMES =
      Stream.concat(
              Stream.of(FIRM, CLIENT_ORDER_ID, ACTION, INSTRUMENT, ORIGINAL_CLIENT_ORDER_ID),
              Arrays.stream(OrderTerm.values()).map(OrderTerm::getFieldName))
          .toList();

  private RequestFields() {}

  /**
   * Reads a new order, a cancel or a replace. Checks only syntax: a number outside the venue's
   * limits is sent, and the venue rejects it.
   */
  public static Request parseRequest(
      int firm, Action action, String instrument, FieldSource source) {
    String id = source.getClientOrderId(CLIENT_ORDER_ID);
    if (action == Action.CANCEL) {
      return Request.createCancel(
          firm, id, instrument, source.getClientOrderId(ORIGINAL_CLIENT_ORDER_ID));
    }
    if (action == Action.NEW && source.hasField(ORIGINAL_CLIENT_ORDER_ID)) {
      // In an order file, an unquoted decimal comma shifts the quantity into this column.
      throw source.createError(
          ORIGINAL_CLIENT_ORDER_ID,
          "is not allowed in a new order; it needs the action cancel or replace");
    }
    Side side = source.getEnum(OrderTerm.SIDE.getFieldName(), Side.class);
    OrderType type = getEnumOrDefault(source, OrderTerm.TYPE, OrderType.LIMIT);
    String priceName = OrderTerm.PRICE.getFieldName();
    return new Request(
        firm,
        id,
        action,
        instrument,
        side,
        type,
        getEnumOrDefault(source, OrderTerm.TIME_IN_FORCE, type.getDefaultTimeInForce()),
        type == OrderType.LIMIT || source.hasField(priceName) ? source.getDecimal(priceName) : null,
        Limits.toExactLong(source.getCount(OrderTerm.QUANTITY.getFieldName())),
        action == Action.REPLACE ? source.getClientOrderId(ORIGINAL_CLIENT_ORDER_ID) : null,
        source.getFlag(OrderTerm.POST_ONLY.getFieldName()),
        getEnumOrDefault(source, OrderTerm.SELF_TRADE_PREVENTION, SelfTradePrevention.NONE));
  }

  private static <E extends Enum<E>> E getEnumOrDefault(
      FieldSource source, OrderTerm term, E defaultValue) {
    return source.hasField(term.getFieldName())
        ? source.getEnum(term.getFieldName(), defaultValue.getDeclaringClass())
        : defaultValue;
  }
}
