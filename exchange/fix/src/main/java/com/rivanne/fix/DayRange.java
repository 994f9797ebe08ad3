package com.rivanne.fix;

import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;

/** The trading days, both inclusive, on one of which a request was first sent. */
record DayRange(int earliestDay, int latestDay) {
  static DayRange ofDay(int day) {
    return new DayRange(day, day);
  }

  /**
   * Wraps the callback of a request that carries {@code earliestDay}. Each day can use a ClOrdID
   * once, so if the range has several days, a result that one of them recorded may be that of
   * another request. It becomes {@link Reason#TRADING_DAY_REQUIRED}.
   */
  OrderSubmitter.ResultCallback maskAmbiguousResult(OrderSubmitter.ResultCallback callback) {
    return earliestDay == latestDay ? callback : maskResult(callback);
  }

  /** Makes any result that one of the days recorded {@link Reason#TRADING_DAY_REQUIRED}. */
  OrderSubmitter.ResultCallback maskResult(OrderSubmitter.ResultCallback callback) {
    return (reason, orderId, resultDay) -> {
      if (resultDay >= earliestDay && resultDay <= latestDay) {
        callback.onResult(Reason.TRADING_DAY_REQUIRED, OrderIds.NONE, 0);
      } else {
        callback.onResult(reason, orderId, resultDay);
      }
    };
  }
}
