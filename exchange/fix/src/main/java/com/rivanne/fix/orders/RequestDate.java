package com.rivanne.fix.orders;

import com.rivanne.fix.message.CustomTags;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import java.util.concurrent.TimeUnit;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.SendingTime;
import quickfix.field.TransactTime;

/**
 * The fields by which a shard tells a request from an earlier day's with the same ClOrdID.
 *
 * @param namedDay the value of {@link CustomTags#TRADING_DAY}, or 0
 */
record RequestDate(long transactTimeUs, int namedDay) {
  // The session layer allows SendingTime the same deviation from the gateway's clock.
  private static final long MAX_LEAD_US = TimeUnit.SECONDS.toMicros(120);

  static RequestDate parseFields(Message message) throws FieldNotFound, InvalidFieldException {
    long timeUs = Fields.getTimeUs(message, TransactTime.FIELD);
    // From the next close until that time, the firm could reuse a ClOrdID only with a named day.
    if (timeUs - Fields.getTimeUs(message.getHeader(), SendingTime.FIELD) > MAX_LEAD_US) {
      throw new InvalidFieldException(
          "TransactTime (60) must be in UTC and at most 120 s after SendingTime (52), found '%s'"
              .formatted(message.getString(TransactTime.FIELD)));
    }
    return new RequestDate(
        Math.max(1, timeUs),
        Fields.getPositiveInt(message, CustomTags.TRADING_DAY, Limits.MAX_TRADING_DAY));
  }

  OrderRequest applyTo(OrderRequest request) {
    return request.setTransactTimeUs(transactTimeUs).setTradingDay(namedDay);
  }
}
