package com.rivanne.verification.recorder;

import com.rivanne.client.Report;
import com.rivanne.verification.event.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Busts reported fills, often with two commands at once, and records the answers. Owned by the
 * recorder's event loop.
 */
final class RecordedBuster {
  private static final int MAX_PAUSE_MS = 400;
  private static final int MAX_CANDIDATE_COUNT = 256;
  private static final int MAX_PENDING_COUNT = 8;
  private static final long UNKNOWN_SEQUENCE = 1L << 50;

  private final RecorderContext context;
  private final RecorderOptions.Operator operator;
  // Mostly recent fills, and a few old ones.
  private final List<Report> candidates = new ArrayList<>();
  private int pendingCount;
  private boolean stopped;

  RecordedBuster(RecorderContext context, RecorderOptions.Operator operator) {
    this.context = context;
    this.operator = operator;
  }

  void addFill(Report fill) {
    if (candidates.size() < MAX_CANDIDATE_COUNT) {
      candidates.add(fill);
    } else {
      candidates.set(context.random.nextInt(MAX_CANDIDATE_COUNT), fill);
    }
  }

  void scheduleBust() {
    runAfterPause(
        () -> {
          if (!stopped) {
            if (!candidates.isEmpty() && pendingCount < MAX_PENDING_COUNT) {
              bustFill(context.drawElement(candidates));
            }
            scheduleBust();
          }
        });
  }

  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return pendingCount == 0;
  }

  private void bustFill(Report fill) {
    long sequence = context.drawChance(0.1) ? UNKNOWN_SEQUENCE : fill.fillSequence();
    for (int count = context.drawChance(0.3) ? 2 : 1; count > 0; count--) {
      pendingCount++;
      repeatCommand(fill.instrument(), sequence, context.random.nextLong());
    }
  }

  private void repeatCommand(String symbol, long sequence, long commandId) {
    context.handleCompletion(
        operator.bustFill(symbol, sequence, commandId),
        answer -> {
          context.recordEvent(timeNs -> new Event.BustAnswered(timeNs, answer));
          pendingCount--;
        },
        _ -> runAfterPause(() -> repeatCommand(symbol, sequence, commandId)));
  }

  private void runAfterPause(Runnable task) {
    context.scheduleTask(Duration.ofMillis(context.random.nextInt(MAX_PAUSE_MS)), task);
  }
}
