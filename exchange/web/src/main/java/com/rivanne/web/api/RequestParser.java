package com.rivanne.web.api;

import com.rivanne.client.Request;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import java.util.List;

/**
 * Reads a new order, a cancel or a replace. The venue, not this class, checks price and quantity.
 */
final class RequestParser {
  private static final List<Action> ACTIONS = List.of(Action.NEW, Action.CANCEL, Action.REPLACE);
  private static final List<Side> SIDES = List.of(Side.values());
  private static final List<String> FIELD_NAMES =
      List.of(
          "firm",
          "client_order_id",
          "action",
          "instrument",
          "side",
          "type",
          "time_in_force",
          "price",
          "quantity",
          "original_client_order_id",
          "post_only",
          "self_trade_prevention",
          "trading_day");

  private RequestParser() {}

  static Request parseRequest(int firm, Fields fields) {
    fields.allowFields(FIELD_NAMES);
    String id = fields.getClientOrderId("client_order_id");
    Action action = fields.hasField("action") ? fields.getEnum("action", ACTIONS) : Action.NEW;
    String instrument = fields.getString("instrument");
    if (action == Action.CANCEL) {
      return Request.createCancel(
          firm, id, instrument, fields.getClientOrderId("original_client_order_id"));
    }
    if (action == Action.NEW && fields.hasField("original_client_order_id")) {
      throw fields.createError("original_client_order_id", "needs the action cancel or replace");
    }
    OrderType type = fields.getEnumOrDefault("type", OrderType.LIMIT);
    return new Request(
        firm,
        id,
        action,
        instrument,
        fields.getEnum("side", SIDES),
        type,
        fields.getEnumOrDefault("time_in_force", type.getDefaultTimeInForce()),
        type == OrderType.LIMIT || fields.hasField("price") ? fields.getDecimal("price") : null,
        Limits.toExactLong(fields.getDecimal("quantity")),
        action == Action.REPLACE ? fields.getClientOrderId("original_client_order_id") : null,
        fields.getFlag("post_only"),
        fields.getEnumOrDefault("self_trade_prevention", SelfTradePrevention.NONE));
  }
}
