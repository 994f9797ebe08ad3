package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ResultStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The requests of one trader that have no final result. Once the faults end, it resends each one
 * that was ever unknown, and each shard's last refused one, until the result is final. The other
 * refused requests are dropped, so that an effect of one stands out.
 */
final class PendingRequests {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);

  private final RunContext run;
  private final SimulatedClient client;
  private final Set<Object> pendingKeys = new HashSet<>();
  private final Map<Object, Runnable> resendersByKey = new LinkedHashMap<>();
  private final Map<Integer, Map.Entry<Object, Runnable>> lastRefusalsByShard = new TreeMap<>();

  PendingRequests(RunContext run, SimulatedClient client) {
    this.run = run;
    this.client = client;
  }

  boolean isEmpty() {
    return pendingKeys.isEmpty();
  }

  /** Records the result of one attempt of the request {@code key}. */
  void addResult(Object key, int shard, Reason reason, Runnable resender) {
    if (reason.endsRetries()) {
      pendingKeys.remove(key);
      resendersByKey.remove(key);
    } else if (reason.getStatus() == ResultStatus.UNKNOWN || pendingKeys.contains(key)) {
      addRequest(key, resender);
    } else {
      lastRefusalsByShard.put(shard, Map.entry(key, resender));
    }
  }

  /** Fails the run unless every request that is now pending is final within {@code timeout}. */
  void startResending(Duration timeout) {
    lastRefusalsByShard.values().forEach(entry -> addRequest(entry.getKey(), entry.getValue()));
    Set<Object> overdueKeys = new HashSet<>(pendingKeys);
    run.coverage().addCount("requests pending at the healing", overdueKeys.size());
    resendRequests(overdueKeys, run.getTimeNs() + timeout.toNanos());
  }

  private void addRequest(Object key, Runnable resender) {
    pendingKeys.add(key);
    resendersByKey.put(key, resender);
  }

  private void resendRequests(Set<Object> overdueKeys, long deadlineNs) {
    overdueKeys.retainAll(pendingKeys);
    checkRule(
        overdueKeys.isEmpty() || run.getTimeNs() < deadlineNs,
        "progress: every pending request gets a final result",
        overdueKeys,
        client);
    if (client.isUsable()) {
      List<Runnable> resenders = new ArrayList<>(resendersByKey.values());
      resendersByKey.clear();
      resenders.forEach(Runnable::run);
    }
    run.schedule(RETRY_INTERVAL, () -> resendRequests(overdueKeys, deadlineNs));
  }
}
