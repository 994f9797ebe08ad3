package com.rivanne.protocol.wire;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;

/**
 * The query that closes a stream of its credential on all shards, and asks one to confirm it. After
 * a result without a reason, that shard executes no request of the stream. The query has a reserved
 * order ID, and carries the stream's ID as its {@code detailSequence}.
 */
public final class StreamClosures {
  /** How many different streams one connection may close. */
  public static final int MAX_STREAMS = 64;

  // The highest sequence is that of a listing barrier.
  private static final long RESERVED_SEQUENCE = OrderIds.getReportSequence(Long.MAX_VALUE) - 1;

  private StreamClosures() {}

  public static Query createQuery(int shard, long streamId) {
    long orderId = OrderIds.createOrderId(shard, RESERVED_SEQUENCE);
    return new Query(
        0, Query.ANY_FIRM, Query.ANY_INSTRUMENT, orderId, new ClientOrderId(), streamId, null);
  }

  public static boolean isClosure(Query query) {
    return OrderIds.getReportSequence(query.orderId()) == RESERVED_SEQUENCE;
  }

  public static long getStreamId(Query closure) {
    return closure.detailSequence();
  }

  public static Query replaceStreamId(Query closure, long streamId) {
    return createQuery(OrderIds.getShard(closure.orderId()), streamId)
        .withQueryId(closure.queryId());
  }
}
