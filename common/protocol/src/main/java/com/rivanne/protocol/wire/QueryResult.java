package com.rivanne.protocol.wire;

import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a {@link Query}.
 *
 * @param reason {@link Reason#NONE} if every shard that could hold the order answered
 * @param archivedDay the days through this one were not searched; 0 if none was left out
 * @param listPosition where a listing continues; null for any other query
 * @param exposure the answer to a {@link Query#forCredit}; null for any other query or reason
 */
public record QueryResult(
    long queryId,
    Reason reason,
    List<Match> matches,
    int archivedDay,
    @Nullable ListPosition listPosition,
    @Nullable FirmExposure exposure) {
  /**
   * The most that {@link #estimateMatchBytes} may be, so that the answer fits in a frame of 8 MiB.
   */
  public static final int MAX_MATCH_BYTES = (8 << 20) - 1024;

  /**
   * The final reason of a query whose answer exceeds {@link #MAX_MATCH_BYTES}. Every released
   * client knows its code.
   */
  public static final Reason TOO_MANY_MATCHES = Reason.CONFLICTING_OPTIONS;

  private static final int MATCH_BYTES = 64;
  private static final int FIXED_DETAILS_BYTES = 64;

  public QueryResult {
    matches = List.copyOf(matches);
  }

  public QueryResult(long queryId, Reason reason, List<Match> matches) {
    this(queryId, reason, matches, 0);
  }

  public QueryResult(long queryId, Reason reason, List<Match> matches, int archivedDay) {
    this(queryId, reason, matches, archivedDay, null);
  }

  public QueryResult(
      long queryId,
      Reason reason,
      List<Match> matches,
      int archivedDay,
      @Nullable ListPosition listPosition) {
    this(queryId, reason, matches, archivedDay, listPosition, null);
  }

  public static QueryResult ofExposure(long queryId, FirmExposure exposure) {
    return new QueryResult(queryId, Reason.NONE, List.of(), 0, null, exposure);
  }

  /** Returns an upper bound on the encoded size of the matches. */
  public int estimateMatchBytes() {
    int byteCount = matches.size() * MATCH_BYTES;
    for (Match match : matches) {
      OrderDetails details = match.details();
      if (details != null) {
        byteCount +=
            FIXED_DETAILS_BYTES
                + details.clientOrderId().length()
                + details.cancelClientOrderId().length();
      }
    }
    return byteCount;
  }

  /**
   * One order or rejected request.
   *
   * @param reason why the request was rejected, or {@link Reason#NONE}
   * @param tradingDay the day that recorded the order or the rejection
   * @param terms null for a rejected request
   * @param details null for a rejected request, or unless the query asked for them
   */
  public record Match(
      int instrumentId,
      long orderId,
      OrderStatus status,
      Reason reason,
      long filledQuantity,
      int tradingDay,
      @Nullable OrderTerms terms,
      @Nullable OrderDetails details) {
    public Match(
        int instrumentId,
        long orderId,
        OrderStatus status,
        Reason reason,
        long filledQuantity,
        int tradingDay) {
      this(instrumentId, orderId, status, reason, filledQuantity, tradingDay, null, null);
    }

    public Match withDetails(@Nullable OrderDetails value) {
      return new Match(
          instrumentId, orderId, status, reason, filledQuantity, tradingDay, terms, value);
    }

    Match withReason(Reason value) {
      return new Match(
          instrumentId, orderId, status, value, filledQuantity, tradingDay, terms, details);
    }

    /** The match must have terms. */
    public Match withTime(long timeUs) {
      OrderTerms old = Objects.requireNonNull(terms);
      return withTerms(
          new OrderTerms(
              old.side(), old.price(), old.remainingQuantity(), timeUs, old.cancelCause()));
    }

    public Match withTerms(OrderTerms value) {
      return new Match(
          instrumentId, orderId, status, reason, filledQuantity, tradingDay, value, details);
    }
  }
}
