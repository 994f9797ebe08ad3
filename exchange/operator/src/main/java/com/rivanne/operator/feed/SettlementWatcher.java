package com.rivanne.operator.feed;

import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean polling;

  SettlementWatcher(LedgerClient ledger, EventLoop loop) {
    this.ledger = ledger;
    this.loop = loop;
  }

  /**
   * Returns a linearizable read that began after this call, and that either has {@code epoch}
   * settled or ended after {@code maxWait}.
   */
  CompletableFuture<CalendarResponse> awaitEpoch(long epoch, Duration maxWait) {
    CompletableFuture<CalendarResponse> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          waiters.add(new Waiter(epoch, loop.getTimeNs() + maxWait.toNanos(), result));
          if (!polling) {
            startPoll();
          }
        });
    return result;
  }

  private void startPoll() {
    polling = true;
    List<Waiter> polled = List.copyOf(waiters);
    waiters.clear();
    var _ =
        ledger
            .readCalendar()
            .whenCompleteAsync((response, failure) -> finishPoll(polled, response, failure), loop);
  }

  private void finishPoll(
      List<Waiter> polled, CalendarResponse response, @Nullable Throwable failure) {
    for (Waiter waiter : polled) {
      if (failure != null) {
        waiter.result().completeExceptionally(failure);
      } else if (response.head().settledEpoch() >= waiter.epoch()
          || loop.getTimeNs() - waiter.deadlineNs() >= 0) {
        waiter.result().complete(response);
      } else {
        waiters.add(waiter);
      }
    }
    polling = !waiters.isEmpty();
    if (polling) {
      loop.schedule(POLL_INTERVAL.toNanos(), this::startPoll);
    }
  }
}
