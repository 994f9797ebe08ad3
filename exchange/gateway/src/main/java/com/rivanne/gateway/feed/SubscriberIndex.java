package com.rivanne.gateway.feed;

import com.rivanne.protocol.FirmSet;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the subscribers of a firm with one array access. Neighbouring firms with equal subscribers
 * share one array, so subscribing to every firm allocates almost nothing. Loop-owned.
 */
final class SubscriberIndex<T> {
  private final T[] noSubscribers;
  private T[][] subscribersByFirm;
  private final FirmBits subscribedFirms;
  private final FirmBits releasedFirms;
  private @Nullable FirmSet cachedFirms;

  @SuppressWarnings("unchecked") // The element type is that of noSubscribers.
  SubscriberIndex(int firmCount, T[] noSubscribers) {
    this.noSubscribers = noSubscribers;
    subscribersByFirm = (T[][]) Array.newInstance(noSubscribers.getClass(), firmCount + 1);
    Arrays.fill(subscribersByFirm, noSubscribers);
    subscribedFirms = new FirmBits();
    releasedFirms = new FirmBits();
  }

  /** Returns the subscribers of {@code firm} in an array that must not be modified. */
  T[] getSubscribers(int firm) {
    return firm < subscribersByFirm.length ? subscribersByFirm[firm] : noSubscribers;
  }

  /** Returns an upper bound on the firms that have a subscriber. */
  int getHighestFirm() {
    return subscribersByFirm.length - 1;
  }

  /** Returns the firms that have a subscriber. */
  FirmSet getFirms() {
    if (cachedFirms == null) {
      cachedFirms = subscribedFirms.toFirmSet();
    }
    return cachedFirms;
  }

  /** Returns the firms that have lost their last subscriber since the previous call. */
  FirmSet takeReleasedFirms() {
    if (releasedFirms.isEmpty()) {
      return FirmSet.EMPTY;
    }
    FirmSet firms = releasedFirms.toFirmSet();
    releasedFirms.clear();
    return firms;
  }

  void addSubscriber(T subscriber, FirmSet firms) {
    replaceSubscribers(
        firms,
        previous -> {
          T[] extended = Arrays.copyOf(previous, previous.length + 1);
          extended[previous.length] = subscriber;
          return extended;
        });
  }

  void removeSubscriber(T subscriber, FirmSet firms) {
    replaceSubscribers(
        firms,
        previous -> {
          List<T> remaining = new ArrayList<>(Arrays.asList(previous));
          remaining.remove(subscriber);
          return remaining.toArray(noSubscribers);
        });
  }

  private void replaceSubscribers(FirmSet firms, UnaryOperator<T[]> change) {
    T[] previous = null;
    T[] replacement = noSubscribers;
    for (int index = 0; index < firms.getRangeCount(); index++) {
      int oldLength = subscribersByFirm.length;
      if (firms.getLastFirm(index) >= oldLength) {
        subscribersByFirm = Arrays.copyOf(subscribersByFirm, firms.getLastFirm(index) + 1);
        Arrays.fill(subscribersByFirm, oldLength, subscribersByFirm.length, noSubscribers);
      }
      for (int firm = firms.getFirstFirm(index); firm <= firms.getLastFirm(index); firm++) {
        T[] current = subscribersByFirm[firm];
        if (!Arrays.equals(current, previous)) {
          previous = current;
          replacement = change.apply(current);
        }
        subscribersByFirm[firm] = replacement;
        if (current.length == 0 || replacement.length == 0) {
          subscribedFirms.setFirm(firm, replacement.length > 0);
          releasedFirms.setFirm(firm, replacement.length == 0);
          cachedFirms = null;
        }
      }
    }
  }
}
