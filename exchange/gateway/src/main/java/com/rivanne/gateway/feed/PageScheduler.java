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
 * and a page serves all cursors near one of the credential whose turn it is. If it ends before that
 * cursor, the next page starts there. So neither the number nor the age of one credential's cursors
 * keeps another's from advancing. Loop-owned.
 */
final class PageScheduler<T> {
  /** Decides whether the cursors at two positions share a page. */
  @FunctionalInterface
  interface Proximity {
    boolean isNear(long position, long otherPosition);
  }

  private final Function<T, Session> sessionGetter;
  private final ToLongFunction<T> positionGetter;
  private final Comparator<T> order;
  private final Proximity proximity;
  // Never iterated. It has at most one entry for each configured credential.
  private final Map<CredentialUsage, Long> lastTurns = new HashMap<>();
  private long turn;
  private @Nullable Session pageOwner;
  // The cursor whose turn the last page was, if that page started before it.
  private @Nullable T trailedCursor;
  private long trailedPosition;

  /** {@code order} must be consistent with the positions, and may be finer. */
  PageScheduler(
      Function<T, Session> sessionGetter,
      ToLongFunction<T> positionGetter,
      Comparator<T> order,
      Proximity proximity) {
    this.sessionGetter = sessionGetter;
    this.positionGetter = positionGetter;
    this.order = order;
    this.proximity = proximity;
  }

  /** Returns the page's members among {@code lagging}, which starts with the longest wait. */
  List<T> selectMembers(Stream<T> lagging) {
    List<T> ready = lagging.filter(cursor -> sessionGetter.apply(cursor).canReceivePage()).toList();
    if (ready.isEmpty()) {
      return ready;
    }
    T passedOver = trailedCursor;
    trailedCursor = null;
    if (passedOver != null
        && positionGetter.applyAsLong(passedOver) == trailedPosition
        && ready.contains(passedOver)) {
      pageOwner = sessionGetter.apply(passedOver);
      return listNearby(ready, passedOver).stream()
          .filter(cursor -> order.compare(cursor, passedOver) >= 0)
          .toList();
    }
    T first =
        Collections.min(
            ready,
            Comparator.comparingLong(cursor -> lastTurns.getOrDefault(getUsage(cursor), 0L)));
    CredentialUsage owner = getUsage(first);
    lastTurns.put(owner, ++turn);
    pageOwner = sessionGetter.apply(first);
    List<T> nearby = listNearby(ready, first);
    T start =
        nearby.stream().filter(cursor -> getUsage(cursor).equals(owner)).min(order).orElseThrow();
    if (order.compare(Collections.min(nearby, order), start) < 0) {
      trailedCursor = start;
      trailedPosition = positionGetter.applyAsLong(start);
    }
    return nearby;
  }

  /** Charges the rows of the delivered page to the credential whose turn it was. */
  void chargePage(int rowCount) {
    if (pageOwner != null) {
      pageOwner.chargeReports(rowCount);
    }
  }

  private List<T> listNearby(List<T> cursors, T center) {
    long position = positionGetter.applyAsLong(center);
    return cursors.stream()
        .filter(cursor -> proximity.isNear(positionGetter.applyAsLong(cursor), position))
        .toList();
  }

  private CredentialUsage getUsage(T cursor) {
    return sessionGetter.apply(cursor).getUsage();
  }
}
