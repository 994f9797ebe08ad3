package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.message.RequestKey;
import com.rivanne.fix.session.FailedReplace;
import com.rivanne.protocol.ClientOrderId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Maps each recent cancel or replace that failed to the first ID of the chain that it continued. A
 * shard has no record of those that were refused, or that the gateway rejected. Loop-owned.
 */
final class FailedRequests {
  private static final int MAX_REQUESTS = 2048;
  private static final int MAX_STORED_REPLACES = 32;

  private final ClientSession client;
  private final SequencedMap<RequestKey, RequestKey> originalKeys = new LinkedHashMap<>();
  private final Deque<FailedReplace> recentReplaces = new ArrayDeque<>();
  private int tradingDay;

  FailedRequests(ClientSession client, List<FailedReplace> storedReplaces) {
    this.client = client;
    for (FailedReplace stored : storedReplaces) {
      if (stored.tradingDay() == client.getLogon().tradingDay()) {
        addRequest(stored.key(), stored.key().withClientOrderId(stored.originalId()), true);
      }
    }
  }

  /** Notes that the request {@code failed}, which named {@code named}, changed nothing. */
  void addRequest(RequestKey failed, RequestKey named, boolean replace) {
    // The ClOrdID of an invalid request can have any length, but no valid request can name that.
    if (!ClientOrderId.isValid(failed.clientOrderId())) {
      return;
    }
    clearEarlierDays();
    RequestKey original = originalKeys.getOrDefault(named, named);
    if (original.equals(originalKeys.put(failed, original))) {
      return;
    }
    if (originalKeys.size() > MAX_REQUESTS) {
      originalKeys.pollFirstEntry();
    }
    if (replace) {
      recentReplaces.add(new FailedReplace(failed, original.clientOrderId(), tradingDay));
      if (recentReplaces.size() > MAX_STORED_REPLACES) {
        recentReplaces.removeFirst();
      }
    }
  }

  @Nullable RequestKey findOriginal(RequestKey failed) {
    clearEarlierDays();
    return originalKeys.get(failed);
  }

  /** Returns what the session's next connection needs, oldest first. */
  List<FailedReplace> listRecentReplaces() {
    return List.copyOf(recentReplaces);
  }

  /** Firms use their IDs again on the next day. */
  private void clearEarlierDays() {
    int currentDay = client.getLogon().tradingDay();
    if (currentDay != tradingDay) {
      tradingDay = currentDay;
      originalKeys.clear();
      recentReplaces.clear();
    }
  }
}
