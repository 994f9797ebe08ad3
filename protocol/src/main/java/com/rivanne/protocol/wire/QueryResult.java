package com.rivanne.protocol.wire;

import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import java.util.List;

/**
 * The answer to a {@link Query}.
 *
 * @param reason {@link Reason#NONE} if every shard that could hold the order answered
 */
public record QueryResult(long queryId, Reason reason, List<Match> matches) {
  public QueryResult {
    matches = List.copyOf(matches);
  }

  /**
   * One order or rejected request.
   *
   * @param reason why the request was rejected, or {@link Reason#NONE}
   */
  public record Match(
      int instrumentId, long orderId, OrderStatus status, Reason reason, long filledQuantity) {}
}
