package com.rivanne.web.api;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.gateway.limits.SharedPool;
import com.rivanne.web.server.RequestScope;
import com.rivanne.web.server.WebException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a few reads of history at a time, because they use the nodes' disks. Thread-safe. */
final class ReadQueue {
  static final int MAX_RUNNING_READS = 8;
  static final int MAX_READS_PER_CREDENTIAL = 8;
  private static final int MAX_WAITING_READS = 128;

  private final SharedPool<Credential> runningReads = new SharedPool<>(MAX_RUNNING_READS);
  private final Deque<WaitingRead> waitingReads = new ArrayDeque<>();
  private final Map<Credential, Integer> readCounts = new HashMap<>();

  private record WaitingRead(Credential credential, CompletableFuture<Boolean> permit) {}

  /**
   * Returns the result on the executor of {@code scope}. Until then it takes memory, so it counts
   * as one of the credential's reads. A waiting read ends when its connection closes.
   */
  <T> CompletableFuture<T> submitRead(
      Credential credential, RequestScope scope, Supplier<CompletableFuture<T>> read) {
    CompletableFuture<Boolean> permit = acquirePermit(credential);
    var _ =
        scope.getCancellation().thenRun(() -> cancelIfWaiting(new WaitingRead(credential, permit)));
    CompletableFuture<T> result = permit.thenCompose(_ -> runRead(credential, read));
    return scope.resumeAfter(result).whenComplete((_, _) -> uncountRead(credential));
  }

  private <T> CompletableFuture<T> runRead(
      Credential credential, Supplier<CompletableFuture<T>> read) {
    return CompletableFuture.completedFuture(read)
        .thenCompose(Supplier::get)
        .whenComplete((_, _) -> releasePermit(credential).forEach(next -> next.complete(true)));
  }

  private void cancelIfWaiting(WaitingRead read) {
    if (removeWaitingRead(read)) {
      read.permit().cancel(false);
    }
  }

  private synchronized boolean removeWaitingRead(WaitingRead read) {
    return waitingReads.remove(read);
  }

  private synchronized CompletableFuture<Boolean> acquirePermit(Credential credential) {
    int readCount = readCounts.getOrDefault(credential, 0);
    // A credential's first read always passes, or 17 credentials could lock out all others.
    if (readCount >= MAX_READS_PER_CREDENTIAL
        || (readCount > 0 && waitingReads.size() >= MAX_WAITING_READS)) {
      throw new WebException(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "too many reads of orders, fills, nets or statements are in progress; the limits are "
              + MAX_READS_PER_CREDENTIAL
              + " for a credential and "
              + MAX_WAITING_READS
              + " waiting");
    }
    readCounts.merge(credential, 1, Integer::sum);
    if (runningReads.tryAcquire(credential, 1)) {
      return CompletableFuture.completedFuture(true);
    }
    waitingReads.addLast(new WaitingRead(credential, new CompletableFuture<>()));
    return waitingReads.getLast().permit();
  }

  private synchronized void uncountRead(Credential credential) {
    if (readCounts.merge(credential, -1, Integer::sum) == 0) {
      readCounts.remove(credential);
    }
  }

  /** Returns the permits of the reads that start now. */
  private synchronized List<CompletableFuture<Boolean>> releasePermit(Credential credential) {
    runningReads.addAmount(credential, -1);
    List<CompletableFuture<Boolean>> permits = new ArrayList<>();
    for (var iterator = waitingReads.iterator(); iterator.hasNext(); ) {
      WaitingRead waiting = iterator.next();
      if (runningReads.tryAcquire(waiting.credential(), 1)) {
        iterator.remove();
        permits.add(waiting.permit());
      }
    }
    return permits;
  }
}
