package com.rivanne.fix.orders;

import com.rivanne.fix.message.CustomTags;
import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.OrderRequest;
import quickfix.FieldNotFound;
import quickfix.Message;
import quickfix.field.TransactTime;

/**
 * The fields by which a shard tells a request from an earlier day's with the same ClOrdID.
 *
 * @param namedDay the value of {@link CustomTags#TRADING_DAY}, or 0
 */
record RequestDate(long transactTimeUs, int namedDay) {
  static RequestDate parseFields(Message message) throws FieldNotFound, InvalidFieldException {
    return new RequestDate(
        Math.max(1, Fields.getTimeUs(message, TransactTime.FIELD)),
        Fields.getPositiveInt(message, CustomTags.TRADING_DAY, Limits.MAX_TRADING_DAY));
  }

  OrderRequest applyTo(OrderRequest request) {
    return request.setTransactTimeUs(transactTimeUs).setTradingDay(namedDay);
  }
}
