package com.rivanne.verification.recorder;

import com.rivanne.verification.event.Event;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Closes trading days at random times, and records each close. Owned by the recorder's event loop.
 */
final class RecordedDayCloser {
  private static final Duration MAX_DAY_DURATION = Duration.ofSeconds(30);
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private final RecorderContext context;
  private boolean stopped;
  private boolean closing;

  RecordedDayCloser(RecorderContext context) {
    this.context = context;
  }

  void scheduleClose(int day, IntFunction<CompletableFuture<Long>> closer) {
    context.scheduleTask(
        Duration.ofNanos(context.random.nextLong(MAX_DAY_DURATION.toNanos())),
        () -> {
          if (!stopped) {
            closing = true;
            repeatClose(day, closer, context.takeTimestampNs());
          }
        });
  }

  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return !closing;
  }

  private void repeatClose(int day, IntFunction<CompletableFuture<Long>> closer, long sentNs) {
    context.handleCompletion(
        closer.apply(day),
        closeEpoch -> {
          context.recordEvent(timeNs -> new Event.DayClosed(timeNs, sentNs, closeEpoch));
          closing = false;
          scheduleClose(day + 1, closer);
        },
        _ -> context.scheduleTask(RETRY_DELAY, () -> repeatClose(day, closer, sentNs)));
  }
}
