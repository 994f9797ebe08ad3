package com.rivanne.gateway.feed;

import com.rivanne.gateway.session.CredentialUsage;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The market data subscriptions that wait for a page. Credentials are served round-robin, and the
 * subscriptions of each in FIFO order. Loop-owned.
 */
final class MarketPageQueue {
  // Holds no empty queue.
  private final SequencedMap<CredentialUsage, Set<MarketSubscription>> queues =
      new LinkedHashMap<>();
  private final Set<MarketSubscription> deferredSubscriptions = new LinkedHashSet<>();

  boolean isEmpty() {
    return queues.isEmpty();
  }

  void addSubscription(MarketSubscription subscription) {
    deferredSubscriptions.remove(subscription);
    queues.computeIfAbsent(subscription.getUsage(), _ -> new LinkedHashSet<>()).add(subscription);
  }

  /** Adds {@code subscription} at the next {@link #addDeferredSubscriptions}. */
  void deferSubscription(MarketSubscription subscription) {
    deferredSubscriptions.add(subscription);
  }

  void addDeferredSubscriptions() {
    List.copyOf(deferredSubscriptions).forEach(this::addSubscription);
  }

  void removeSubscription(MarketSubscription subscription) {
    deferredSubscriptions.remove(subscription);
    Set<MarketSubscription> queue = queues.get(subscription.getUsage());
    if (queue != null && queue.remove(subscription) && queue.isEmpty()) {
      queues.remove(subscription.getUsage());
    }
  }

  /** Removes and returns the next subscription that can receive a page, or returns null. */
  @Nullable MarketSubscription pollSubscription() {
    MarketSubscription next =
        queues.values().stream()
            .flatMap(Set::stream)
            .filter(MarketSubscription::canReceive)
            .findFirst()
            .orElse(null);
    if (next != null) {
      queues.putLast(next.getUsage(), Objects.requireNonNull(queues.get(next.getUsage())));
      removeSubscription(next);
    }
    return next;
  }
}
