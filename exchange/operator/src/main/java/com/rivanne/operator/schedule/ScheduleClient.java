package com.rivanne.operator.schedule;

import com.rivanne.cluster.ledger.ScheduleResponse;
import com.rivanne.cluster.schedule.ScheduleChange;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Changes and reads the trading schedule. A failure is an {@link OperatorException}. Thread-safe.
 */
public final class ScheduleClient {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final LedgerClient ledger;
  private final EventLoop loop;
  private final Duration timeout;

  public ScheduleClient(OperatorSession session, Duration timeout) {
    ledger = new LedgerClient(session, timeout);
    loop = session.getEventLoop();
    this.timeout = timeout;
  }

  public CompletableFuture<ScheduleResponse> readSchedule() {
    return ledger.updateSchedule(null);
  }

  /** Stores {@code schedule}, or null for continuous trading. */
  public CompletableFuture<Void> storeSchedule(@Nullable TradingSchedule schedule) {
    return readSchedule()
        .thenCompose(
            current -> {
              var change = new ScheduleChange(current.state().choice().revision() + 1, schedule);
              return pollUntil(
                      change,
                      response -> response.state().choice().revision() >= change.revision(),
                      loop.getTimeNs())
                  .thenAccept(response -> checkStored(response.state().choice(), change));
            });
  }

  /**
   * Returns the first response that is {@linkplain ScheduleResponse#inEffect in effect}, or the
   * last one at the timeout.
   */
  public CompletableFuture<ScheduleResponse> awaitEffect() {
    return pollUntil(null, ScheduleResponse::inEffect, loop.getTimeNs());
  }

  private static void checkStored(ScheduleChange stored, ScheduleChange change) {
    if (!stored.equals(change)) {
      throw new OperatorException(
          stored.revision() < change.revision()
              ? "the ledger has not stored the schedule in time, and still may; check 'rivanne schedule show'"
              : "another command has changed the schedule meanwhile; check 'rivanne schedule show'");
    }
  }

  private CompletableFuture<ScheduleResponse> pollUntil(
      @Nullable ScheduleChange change, Predicate<ScheduleResponse> isDone, long startNs) {
    return ledger
        .updateSchedule(change)
        .thenCompose(
            response ->
                isDone.test(response) || loop.getTimeNs() - startNs >= timeout.toNanos()
                    ? CompletableFuture.completedFuture(response)
                    : AsyncLoop.waitFor(loop, POLL_INTERVAL)
                        .thenCompose(_ -> pollUntil(change, isDone, startNs)));
  }
}
