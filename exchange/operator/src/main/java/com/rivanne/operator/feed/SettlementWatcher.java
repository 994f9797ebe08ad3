package com.rivanne.operator.feed;

import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Polls the ledger's leader for all readers that wait for an epoch, so that their number does not
 * change its load. Thread-safe.
 */
final class SettlementWatcher {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private record Waiter(long epoch, long deadlineNs, CompletableFuture<CalendarResponse> result) {}

  private final LedgerClient ledger;
  private final EventLoop loop;

  // Owned by the loop.
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  // Those that the poll in progress may answer.
  private final Set<Waiter> polledWaiters = new LinkedHashSet<>();
  private boolean polling;

  SettlementWatcher(LedgerClient ledger, EventLoop loop) {
    this.ledger = ledger;
    this.loop = loop;
  }

  /**
   * Returns a linearizable read that began after this call, and that either has {@code epoch}
   * settled or ended after {@code maxWait}. Once {@code cancellation} completes, the result is
   * cancelled and the watcher keeps nothing of this call.
   */
  CompletableFuture<CalendarResponse> awaitEpoch(
      long epoch, Duration maxWait, CompletableFuture<?> cancellation) {
    CompletableFuture<CalendarResponse> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          Waiter waiter = new Waiter(epoch, loop.getTimeNs() + maxWait.toNanos(), result);
          waiters.add(waiter);
          var _ = cancellation.thenRunAsync(() -> cancelWaiter(waiter), loop);
          if (!polling) {
            startPoll();
          }
        });
    return result;
  }

  private void cancelWaiter(Waiter waiter) {
    waiters.remove(waiter);
    polledWaiters.remove(waiter);
    waiter.result().cancel(false);
  }

  private void startPoll() {
    polling = true;
    polledWaiters.addAll(waiters);
    waiters.clear();
    var _ = ledger.readCalendar().whenCompleteAsync(this::finishPoll, loop);
  }

  private void finishPoll(CalendarResponse response, @Nullable Throwable failure) {
    for (Waiter waiter : polledWaiters) {
      if (failure != null) {
        waiter.result().completeExceptionally(failure);
      } else if (response.head().settledEpoch() >= waiter.epoch()
          || loop.getTimeNs() - waiter.deadlineNs() >= 0) {
        waiter.result().complete(response);
      } else {
        waiters.add(waiter);
      }
    }
    polledWaiters.clear();
    polling = !waiters.isEmpty();
    if (polling) {
      loop.schedule(POLL_INTERVAL.toNanos(), this::startPoll);
    }
  }
}
