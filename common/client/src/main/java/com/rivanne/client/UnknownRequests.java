package com.rivanne.client;

import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.RequestTerms;
import com.rivanne.protocol.ResultStatus;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;

/**
 * The requests that were reported as unknown and have had no final result since. When the
 * application submits one again and that attempt is refused, the outcome is still unknown. The
 * attempt also keeps the trading day of the first one.
 *
 * <p>Holds hashes, since a collision only turns a refusal into the weaker "unknown". Two
 * generations keep at least the latest {@link #GENERATION_SIZE} requests with their days. Older
 * ones move to a Bloom filter of constant size.
 */
final class UnknownRequests {
  private static final int GENERATION_SIZE = 500_000;
  private static final int NO_DAY = -1;
  private static final int FILTER_INDEX_BITS = 27;

  private Long2LongHashMap currentDays = new Long2LongHashMap(NO_DAY);
  private Long2LongHashMap previousDays = new Long2LongHashMap(NO_DAY);
  private final BitSet evictedFilter = new BitSet(0);
  private boolean empty = true;

  boolean isEmpty() {
    return empty;
  }

  /**
   * Returns the day on which {@code request} was first sent, which is {@code currentDay} if it is
   * new.
   */
  int selectTradingDay(OrderRequest request, int currentDay) {
    if (request.getTradingDay() != 0) {
      return request.getTradingDay();
    }
    int firstDay = empty ? NO_DAY : findDay(RequestTerms.hashTerms(request));
    return firstDay > 0 ? firstDay : currentDay;
  }

  /** Records a result of {@code request}, and returns the reason to report for it. */
  Reason recordResult(OrderRequest request, Reason reason) {
    ResultStatus status = reason.getStatus();
    if (status != ResultStatus.UNKNOWN && empty && (status.isFinal() || evictedFilter.isEmpty())) {
      return reason;
    }
    long hash = RequestTerms.hashTerms(request);
    if (status.isFinal()) {
      currentDays.remove(hash);
      previousDays.remove(hash);
      empty = currentDays.isEmpty() && previousDays.isEmpty();
    } else if (status == ResultStatus.UNKNOWN) {
      if (currentDays.size() == GENERATION_SIZE) {
        previousDays.keySet().forEach(evicted -> evictedFilter.set(getFilterIndex(evicted)));
        previousDays = currentDays;
        currentDays = new Long2LongHashMap(NO_DAY);
      }
      // An undecidable attempt did nothing, so its day is not that of a first send.
      currentDays.put(
          hash, reason.isUndecidable() ? Math.max(0, findDay(hash)) : request.getTradingDay());
      empty = false;
    } else if (findDay(hash) != NO_DAY || evictedFilter.get(getFilterIndex(hash))) {
      return Reason.TIMEOUT;
    }
    return reason;
  }

  private static int getFilterIndex(long hash) {
    return (int) (hash >>> (Long.SIZE - FILTER_INDEX_BITS));
  }

  private int findDay(long hash) {
    return (int) Math.max(currentDays.get(hash), previousDays.get(hash));
  }
}
