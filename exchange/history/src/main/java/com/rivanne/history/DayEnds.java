package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.RequestTerms;
import com.rivanne.protocol.Timestamps;
import java.util.List;
import java.util.stream.Stream;

/** Maps between a shard's trading days and its blocks. Immutable. */
final class DayEnds {
  static final DayEnds NONE = new DayEnds(List.of(DayEnd.NONE), TransactTimeBounds.NONE, false);

  // The last archived day, and then every later closed day.
  private final List<DayEnd> ends;
  private final int openDay;
  private final TransactTimeBounds transactTimeBounds;
  private final boolean hasVersion6Rules;

  private DayEnds(
      List<DayEnd> ends, TransactTimeBounds transactTimeBounds, boolean hasVersion6Rules) {
    this.hasVersion6Rules = hasVersion6Rules;
    this.transactTimeBounds = transactTimeBounds;
    this.ends = List.copyOf(ends);
    openDay = ends.getLast().day() + 1;
  }

  List<DayEnd> getEnds() {
    return ends;
  }

  DayEnd getArchivedEnd() {
    return ends.getFirst();
  }

  int getOpenDay() {
    return openDay;
  }

  DayEnds withEnds(List<DayEnd> newEnds) {
    return new DayEnds(newEnds, transactTimeBounds, hasVersion6Rules);
  }

  DayEnds withTransactTimeBounds(TransactTimeBounds bounds) {
    return new DayEnds(ends, bounds, hasVersion6Rules);
  }

  DayEnds withVersion6Rules() {
    return hasVersion6Rules ? this : new DayEnds(ends, transactTimeBounds, true);
  }

  DayEnds withEnd(DayEnd end) {
    return withEnds(Stream.concat(ends.stream(), Stream.of(end)).toList());
  }

  /** Returns the days that remain once those through {@code day} are archived. */
  DayEnds withArchivedDay(int day) {
    return withEnds(ends.subList(findLastEnd(day), ends.size()));
  }

  /** Returns the day of a block that is not archived. */
  int getDayOfBlock(long block) {
    int day = openDay;
    for (int index = ends.size() - 1; index > 0 && block < ends.get(index).endBlock(); index--) {
      day = ends.get(index).day();
    }
    return day;
  }

  /**
   * Returns the request's day, limited to the days that have begun. With {@link
   * DaySource#TRANSACT_TIME}, that is the first day on which any attempt may have been received.
   */
  int getRequestDay(OrderRequest request) {
    int day = Math.max(1, Math.min(request.getTradingDay(), openDay));
    return request.isDatedByTransactTime()
        ? transactTimeBounds.findFirstDay(request.getFirm(), request.getTransactTimeUs(), day)
        : day;
  }

  boolean isOfOpenDay(OrderRequest request) {
    return getRequestDay(request) == openDay;
  }

  /** Returns the scope of {@code id}, one of the IDs in {@code request}. */
  DayScope getScope(OrderRequest request, ClientOrderId id) {
    int day = getRequestDay(request);
    // With no earlier day to search, a session's day selects what a named one does.
    boolean named = excludesEarlierDays(request) || ends.size() == 1;
    boolean comparesTimes =
        request.hasExtension()
            && request.getDaySource() != DaySource.CALLER
            && (day < openDay || !named)
            && id.equals(request.getClientOrderId());
    boolean comparesTerms =
        hasVersion6Rules
            && !named
            && request.getTransactTimeUs() == Timestamps.NONE
            && id.equals(request.getClientOrderId());
    return new DayScope(
        day,
        named,
        comparesTimes ? request.getTransactTimeUs() : Timestamps.NONE,
        comparesTerms ? RequestTerms.hashTerms(request) : DayScope.ANY_TERMS,
        searchesAllDays(request, id) ? new DayScope.RebuiltRetry(request) : null);
  }

  /**
   * Returns whether {@code request} may repeat one of a day before its own, with a new transact
   * time. No such request can have the order ID of an order of the open day.
   */
  boolean mayBeRebuiltRetry(OrderRequest request) {
    return request.isDatedByTransactTime()
        && hasVersion6Rules
        && (request.getExpectedOrderId() == OrderIds.NONE
            || OrderIds.getReportSequence(request.getExpectedOrderId())
                <= ends.getLast().lastReportSequence());
  }

  /**
   * Returns whether {@code request} may be either a repeat of a closed day's request or a new one,
   * if its scope has selected {@code use}.
   */
  boolean isAmbiguous(OrderRequest request, FirstUse use) {
    if (!request.isDatedByTransactTime()) {
      return false;
    }
    int requestDay = getRequestDay(request);
    long timeUs = request.getTransactTimeUs();
    if (use.getDay() < requestDay) {
      return true;
    }
    if (hasVersion6Rules && (use.isUsedUp() || use.conflictsWith(request))) {
      // The rejection is final if every later attempt, whatever its day, selects this use too.
      return transactTimeBounds.findFirstDay(request.getFirm(), timeUs, openDay) > use.getDay();
    }
    return timeUs != use.getRequest().getTransactTimeUs()
        && (use.getDay() < openDay || requestDay <= getArchivedEnd().day());
  }

  /** Returns the first block of the days whose uses all concern {@code request}. */
  long getFirstBlock(OrderRequest request) {
    return excludesEarlierDays(request) ? getFirstBlock(getRequestDay(request)) : 0;
  }

  /** As above, for {@code id}, one of the IDs in {@code request}. */
  long getFirstBlock(OrderRequest request, ClientOrderId id) {
    return searchesAllDays(request, id) ? 0 : getFirstBlock(request);
  }

  long getFirstBlock(DayScope scope) {
    return scope.named() && scope.retry() == null ? getFirstBlock(scope.requestDay()) : 0;
  }

  private boolean searchesAllDays(OrderRequest request, ClientOrderId id) {
    return mayBeRebuiltRetry(request) && ends.size() > 1 && id.equals(request.getClientOrderId());
  }

  private static boolean excludesEarlierDays(OrderRequest request) {
    return request.getDaySource() == DaySource.CALLER || request.isDatedByTransactTime();
  }

  private long getFirstBlock(int day) {
    return ends.get(findLastEnd(day - 1)).endBlock();
  }

  /** Returns the index of the last end through {@code day}, or 0 if there is none. */
  private int findLastEnd(int day) {
    int index = ends.size() - 1;
    while (index > 0 && ends.get(index).day() > day) {
      index--;
    }
    return index;
  }
}
