package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Timestamps;
import java.util.List;
import java.util.stream.Stream;

/** Maps between a shard's trading days and its blocks. Immutable. */
final class DayEnds {
  static final DayEnds NONE = new DayEnds(List.of(DayEnd.NONE), TransactTimeBounds.NONE);

  // The last archived day, and then every later closed day.
  private final List<DayEnd> ends;
  private final int openDay;
  private final TransactTimeBounds transactTimeBounds;

  private DayEnds(List<DayEnd> ends, TransactTimeBounds transactTimeBounds) {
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
    return new DayEnds(newEnds, transactTimeBounds);
  }

  DayEnds withTransactTimeBounds(TransactTimeBounds bounds) {
    return new DayEnds(ends, bounds);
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
    return new DayScope(day, named, comparesTimes ? request.getTransactTimeUs() : Timestamps.NONE);
  }

  /**
   * Returns whether {@code request} may be either a repeat of a closed day's request or a new one,
   * if its scope has selected {@code use}.
   */
  boolean isAmbiguous(OrderRequest request, FirstUse use) {
    return request.isDatedByTransactTime()
        && request.getTransactTimeUs() != use.getRequest().getTransactTimeUs()
        && (use.getDay() < openDay || getRequestDay(request) <= getArchivedEnd().day());
  }

  /** Returns the first block in which a use of one of the request's IDs concerns the request. */
  long getFirstBlock(OrderRequest request) {
    return excludesEarlierDays(request) ? getFirstBlock(getRequestDay(request)) : 0;
  }

  long getFirstBlock(DayScope scope) {
    return scope.named() ? getFirstBlock(scope.requestDay()) : 0;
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
