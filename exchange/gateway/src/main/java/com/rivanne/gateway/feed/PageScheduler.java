package com.rivanne.gateway.feed;

import com.rivanne.gateway.session.CredentialUsage;
import com.rivanne.gateway.session.Session;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the lagging cursors that share the next page of reports or nets. Credentials take turns,
 * and the page starts at a cursor of the one whose turn it is. So neither the number nor the age of
 * one credential's cursors keeps another's from advancing. Loop-owned.
 *
 * <p>Cursors that advanced in turn would never meet, and each would read the same range again. A
 * turn is therefore postponed, for a bounded number of pages, while other cursors trail it by a
 * moderate distance. See journal/decisions/gateway/shared-report-scans.md.
 */
final class PageScheduler<T> {
  private static final int MAX_POSTPONED_PAGES = 16;
  // In multiples of maxDistance.
  private static final int MAX_JOIN_FACTOR = 64;

  private final Function<T, Session> sessionGetter;
  private final ToLongFunction<T> positionGetter;
  private final Comparator<T> order;
  private final long maxDistance;
  // Never iterated. It has at most one entry for each configured credential.
  private final Map<CredentialUsage, Long> lastTurns = new HashMap<>();
  private long turn;
  private int postponedPageCount;
  private @Nullable Session pageOwner;

  /**
   * Creates a scheduler whose cursors share a page if their positions differ by at most {@code
   * maxDistance}. {@code order} must be consistent with the positions, and may be finer.
   */
  PageScheduler(
      Function<T, Session> sessionGetter,
      ToLongFunction<T> positionGetter,
      Comparator<T> order,
      long maxDistance) {
    this.sessionGetter = sessionGetter;
    this.positionGetter = positionGetter;
    this.order = order;
    this.maxDistance = maxDistance;
  }

  /** Returns the page's members among {@code lagging}, which starts with the longest wait. */
  List<T> selectMembers(Stream<T> lagging) {
    List<T> ready = lagging.filter(cursor -> sessionGetter.apply(cursor).canReceivePage()).toList();
    if (ready.isEmpty()) {
      return ready;
    }
    T first =
        Collections.min(
            ready,
            Comparator.comparingLong(cursor -> lastTurns.getOrDefault(getUsage(cursor), 0L)));
    T trailing =
        ready.stream()
            .filter(cursor -> computeDistance(cursor, first) <= MAX_JOIN_FACTOR * maxDistance)
            .min(order)
            .orElseThrow();
    if (computeDistance(trailing, first) > maxDistance && postponedPageCount < MAX_POSTPONED_PAGES) {
      postponedPageCount++;
      return selectNearbyMembers(ready, trailing);
    }
    postponedPageCount = 0;
    lastTurns.put(getUsage(first), ++turn);
    return selectNearbyMembers(ready, first);
  }

  /** Starts the page at the lowest cursor of {@code center}'s credential that is near it. */
  private List<T> selectNearbyMembers(List<T> ready, T center) {
    CredentialUsage owner = getUsage(center);
    pageOwner = sessionGetter.apply(center);
    List<T> nearby =
        ready.stream()
            .filter(cursor -> Math.abs(computeDistance(cursor, center)) <= maxDistance)
            .toList();
    T start =
        nearby.stream().filter(cursor -> getUsage(cursor).equals(owner)).min(order).orElseThrow();
    return nearby.stream().filter(cursor -> order.compare(cursor, start) >= 0).toList();
  }

  private long computeDistance(T from, T to) {
    return positionGetter.applyAsLong(to) - positionGetter.applyAsLong(from);
  }

  /** Charges the rows of the delivered page to the credential whose turn it was. */
  void chargePage(int rowCount) {
    if (pageOwner != null) {
      pageOwner.chargeReports(rowCount);
      pageOwner = null;
    }
  }

  private CredentialUsage getUsage(T cursor) {
    return sessionGetter.apply(cursor).getUsage();
  }
}
