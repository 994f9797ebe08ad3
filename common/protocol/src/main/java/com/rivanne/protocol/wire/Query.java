package com.rivanne.protocol.wire;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import org.jspecify.annotations.Nullable;

/**
 * Looks up a firm's order by {@code orderId} or, if that is 0, by {@code clientOrderId}.
 *
 * @param detailSequence if positive, each match has its {@link OrderDetails} just before the report
 *     with this sequence
 * @param listPosition if not null, the query has no ID, and asks for the next page of live orders
 * @param rejection if not null, the query is one of {@link #forRejection}
 */
public record Query(
    long queryId,
    int firm,
    int instrumentId,
    long orderId,
    ClientOrderId clientOrderId,
    long detailSequence,
    @Nullable ListPosition listPosition,
    @Nullable ReferenceRejection rejection) {
  public static final int ANY_INSTRUMENT = -1;

  /** With an order ID only: matches the order if the credential may act for its firm. */
  public static final int ANY_FIRM = 0;

  public static final long NO_DETAILS = 0;
  public static final long LATEST = Long.MAX_VALUE;

  public Query(
      long queryId, int firm, int instrumentId, long orderId, ClientOrderId clientOrderId) {
    this(queryId, firm, instrumentId, orderId, clientOrderId, NO_DETAILS, null);
  }

  public Query(
      long queryId,
      int firm,
      int instrumentId,
      long orderId,
      ClientOrderId clientOrderId,
      long detailSequence,
      @Nullable ListPosition listPosition) {
    this(queryId, firm, instrumentId, orderId, clientOrderId, detailSequence, listPosition, null);
  }

  /** Returns a query of the firm's exposure on all shards. It names neither an order nor a page. */
  public static Query forCredit(int firm) {
    return new Query(0, firm, ANY_INSTRUMENT, OrderIds.NONE, new ClientOrderId());
  }

  public static Query forList(int firm, int instrumentId, ListPosition position) {
    return new Query(
        0, firm, instrumentId, OrderIds.NONE, new ClientOrderId(), NO_DETAILS, position);
  }

  /**
   * Returns a query that matches nothing. A leader announces its listing ahead of later answers,
   * and so does a gateway. Shard 0 records each addition before any shard trades it, so its answer
   * proves that the listing has every addition that preceded the query.
   */
  public static Query forListingBarrier(int shard) {
    long orderId = OrderIds.createOrderId(shard, OrderIds.getReportSequence(Long.MAX_VALUE));
    return new Query(0, ANY_FIRM, ANY_INSTRUMENT, orderId, new ClientOrderId());
  }

  /**
   * Returns a {@link #forListingBarrier} of shard 0 that also stores {@code rejection}, unless its
   * instrument is listed. The reason of the result is {@link Reason#UNKNOWN_INSTRUMENT} if it is
   * stored, {@link Reason#NONE} if the instrument is listed, and {@link Reason#RATE_LIMITED} if the
   * shard stores no more today. After any other refusal it is not stored, and after {@link
   * Reason#TIMEOUT} it may be.
   */
  public static Query forRejection(ReferenceRejection rejection) {
    return forRejection(rejection, 0);
  }

  /** As above, on the {@code shard} of an instrument that has the symbol in another letter case. */
  public static Query forRejection(ReferenceRejection rejection, int shard) {
    long orderId = forListingBarrier(shard).orderId();
    return new Query(
        0, ANY_FIRM, ANY_INSTRUMENT, orderId, new ClientOrderId(), NO_DETAILS, null, rejection);
  }

  /**
   * Returns the result of an attempt whose {@link #forListingBarrier} ended with {@code reason}.
   */
  public static Reason getBarrierReason(Reason reason) {
    return switch (reason.getStatus()) {
      case ACCEPTED, BUSY, UNAVAILABLE -> reason;
      case REJECTED, UNKNOWN -> Reason.NO_LEADER;
    };
  }

  public static Query forDetails(int firm, long orderId, long detailSequence) {
    return new Query(0, firm, ANY_INSTRUMENT, orderId, new ClientOrderId(), detailSequence, null);
  }

  public static Query forDetails(int firm, int instrumentId, ClientOrderId clientOrderId) {
    return new Query(0, firm, instrumentId, OrderIds.NONE, clientOrderId, LATEST, null);
  }

  /** Returns whether this is a {@link #forCredit}. */
  public boolean asksForCredit() {
    return orderId == OrderIds.NONE && clientOrderId.isEmpty() && listPosition == null;
  }

  /** Returns whether an answer with {@code reason} ends the attempts of this query. */
  public boolean isFinishedBy(Reason reason) {
    return reason.endsRetries() || (rejection != null && reason == Reason.RATE_LIMITED);
  }

  public Query withQueryId(long value) {
    return new Query(
        value, firm, instrumentId, orderId, clientOrderId, detailSequence, listPosition, rejection);
  }
}
