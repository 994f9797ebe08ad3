package com.rivanne.history;

import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.OrderRequest;
import java.util.List;
import java.util.stream.Stream;

/** Maps between a shard's trading days and its blocks. Immutable. */
final class DayEnds {
  static final DayEnds NONE = new DayEnds(List.of(DayEnd.NONE));

  // The last archived day, and then every later closed day.
  private final List<DayEnd> ends;
  private final int openDay;

  DayEnds(List<DayEnd> ends) {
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

  DayEnds withEnd(DayEnd end) {
    return new DayEnds(Stream.concat(ends.stream(), Stream.of(end)).toList());
  }

  /** Returns the days that remain once those through {@code day} are archived. */
  DayEnds withArchivedDay(int day) {
    return new DayEnds(ends.subList(findLastEnd(day), ends.size()));
  }

  /** Returns the day of a block that is not archived. */
  int getDayOfBlock(long block) {
    int day = openDay;
    for (int index = ends.size() - 1; index > 0 && block < ends.get(index).endBlock(); index--) {
      day = ends.get(index).day();
    }
    return day;
  }

  /** Returns the request's day, limited to the days that have begun. */
  int getRequestDay(OrderRequest request) {
    return Math.max(1, Math.min(request.getTradingDay(), openDay));
  }

  boolean isOfOpenDay(OrderRequest request) {
    return getRequestDay(request) == openDay;
  }

  DayScope getScope(OrderRequest request) {
    // With no earlier day to search, a session's day selects what a named one does.
    return new DayScope(
        getRequestDay(request), request.getDaySource() == DaySource.CALLER || ends.size() == 1);
  }

  /** Returns the first block in which a use of one of the request's IDs concerns the request. */
  long getFirstBlock(OrderRequest request) {
    return request.getDaySource() == DaySource.CALLER ? getFirstBlock(getRequestDay(request)) : 0;
  }

  long getFirstBlock(DayScope scope) {
    return scope.named() ? getFirstBlock(scope.requestDay()) : 0;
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
