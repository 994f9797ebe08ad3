package com.rivanne.verification.recorder;

import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Restriction;
import java.time.Duration;

/** Sets and lifts one restriction after another. Owned by the recorder's event loop. */
final class RecordedOperator {
  private static final int MAX_PAUSE_MS = 1000;

  private final RecorderContext context;
  private final RequestGenerator generator;
  private final RecorderOptions.Operator operator;
  private boolean stopping;
  private boolean stopped;

  RecordedOperator(
      RecorderContext context, RequestGenerator generator, RecorderOptions.Operator operator) {
    this.context = context;
    this.generator = generator;
    this.operator = operator;
  }

  void startNextRestriction() {
    stopped = stopping;
    if (!stopped) {
      Restriction restriction = generator.createRestriction();
      Runnable lift =
          () ->
              changeRestriction(
                  restriction, false, context.takeTimestampNs(), this::startNextRestriction);
      changeRestriction(restriction, true, context.takeTimestampNs(), lift);
    }
  }

  void stop() {
    stopping = true;
  }

  /** Returns whether no restriction is in force, and none will follow. */
  boolean isStopped() {
    return stopped;
  }

  private void changeRestriction(
      Restriction restriction, boolean inForce, long sentNs, Runnable continuation) {
    context.handleCompletion(
        operator.changeRestriction(restriction, inForce),
        _ -> {
          context.recordEvent(
              timeNs -> new Event.RestrictionChanged(timeNs, sentNs, restriction, inForce));
          runAfterPause(continuation);
        },
        _ -> runAfterPause(() -> changeRestriction(restriction, inForce, sentNs, continuation)));
  }

  private void runAfterPause(Runnable task) {
    context.scheduleTask(Duration.ofMillis(context.random.nextInt(MAX_PAUSE_MS)), task);
  }
}
