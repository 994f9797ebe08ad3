package com.rivanne.web.api;

import static com.rivanne.orderfields.RequestFields.ACTION;
import static com.rivanne.orderfields.RequestFields.INSTRUMENT;

import com.rivanne.client.Request;
import com.rivanne.orderfields.RequestFields;
import com.rivanne.protocol.Action;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reads a new order, a cancel or a replace. The venue, not this class, checks price and quantity.
 */
final class RequestParser {
  private static final List<Action> ACTIONS = List.of(Action.NEW, Action.CANCEL, Action.REPLACE);
  private static final List<String> FIELD_NAMES =
      Stream.concat(RequestFields.NAMES.stream(), Stream.of("trading_day")).toList();

  private RequestParser() {}

  static Request parseRequest(int firm, Fields fields) {
    fields.allowFields(FIELD_NAMES);
    Action action = fields.hasField(ACTION) ? fields.getEnum(ACTION, ACTIONS) : Action.NEW;
    return RequestFields.parseRequest(firm, action, fields.getString(INSTRUMENT), fields);
  }
}
