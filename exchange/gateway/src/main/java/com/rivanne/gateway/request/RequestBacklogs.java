package com.rivanne.gateway.request;

import com.rivanne.gateway.session.CredentialUsage;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The requests for one shard that wait before they are forwarded, in one FIFO queue for each
 * credential. Loop-owned.
 */
final class RequestBacklogs {
  /** Decides whether a credential's oldest waiting batch is forwarded. */
  @FunctionalInterface
  interface Window {
    /** {@code forwardedCount} counts the credential's unanswered requests outside its backlog. */
    boolean hasSpace(CredentialUsage usage, int forwardedCount);
  }

  private static final class Backlog {
    private final ArrayDeque<PendingBatch> batches = new ArrayDeque<>();
    private int requestCount;
  }

  private final int shard;
  private final Window window;
  // Holds no empty backlog.
  private final Map<CredentialUsage, Backlog> backlogs = new LinkedHashMap<>();
  private int requestCount;

  RequestBacklogs(int shard, Window window) {
    this.shard = shard;
    this.window = window;
  }

  boolean isEmpty() {
    return requestCount == 0;
  }

  int getRequestCount() {
    return requestCount;
  }

  int getRequestCount(CredentialUsage usage) {
    Backlog backlog = isEmpty() ? null : backlogs.get(usage);
    return backlog == null ? 0 : backlog.requestCount;
  }

  /** Counts one more request, and returns the batches to which the caller must append it. */
  ArrayDeque<PendingBatch> reserveRequest(CredentialUsage usage) {
    Backlog backlog = backlogs.computeIfAbsent(usage, _ -> new Backlog());
    addRequestCount(backlog, 1);
    return backlog.batches;
  }

  /** Removes the newest batch of the longest backlog. There must be one. */
  PendingBatch removeLastOfLongest() {
    Backlog longest =
        Collections.max(backlogs.values(), Comparator.comparingInt(each -> each.requestCount));
    PendingBatch batch = longest.batches.removeLast();
    addRequestCount(longest, -batch.getRequestCount());
    if (longest.batches.isEmpty()) {
      backlogs.values().remove(longest);
    }
    return batch;
  }

  /**
   * Passes each batch created through {@code expiredTick} to {@code expiry}, which returns whether
   * it has released the batch, and may remove requests from one that it has not.
   */
  void expireBatches(long expiredTick, Predicate<PendingBatch> expiry) {
    for (Backlog backlog : backlogs.values()) {
      Iterator<PendingBatch> batches = backlog.batches.iterator();
      while (batches.hasNext()) {
        PendingBatch batch = batches.next();
        if (batch.getCreationTick() > expiredTick) {
          break;
        }
        addRequestCount(backlog, -batch.getRequestCount());
        if (expiry.test(batch)) {
          batches.remove();
        } else {
          addRequestCount(backlog, batch.getRequestCount());
        }
      }
    }
    backlogs.values().removeIf(backlog -> backlog.batches.isEmpty());
  }

  /**
   * Moves whole batches to {@code target} while their window has space. Those of a revoked
   * credential move in any case, for the caller to drop.
   */
  void moveBatches(ArrayDeque<PendingBatch> target) {
    if (isEmpty()) {
      return;
    }
    Iterator<Map.Entry<CredentialUsage, Backlog>> entries = backlogs.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<CredentialUsage, Backlog> entry = entries.next();
      CredentialUsage usage = entry.getKey();
      Backlog backlog = entry.getValue();
      while (!backlog.batches.isEmpty()
          && (window.hasSpace(usage, usage.getRequestCount(shard) - backlog.requestCount)
              || usage.isRevoked())) {
        addRequestCount(backlog, -backlog.batches.getFirst().getRequestCount());
        target.addLast(backlog.batches.removeFirst());
      }
      if (backlog.batches.isEmpty()) {
        entries.remove();
      }
    }
  }

  private void addRequestCount(Backlog backlog, int change) {
    backlog.requestCount += change;
    requestCount += change;
  }
}
