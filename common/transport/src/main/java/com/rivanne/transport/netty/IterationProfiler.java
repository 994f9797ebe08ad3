package com.rivanne.transport.netty;

import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.LoopStatistics;
import java.util.concurrent.TimeUnit;

/**
 * Times the iterations of an event loop, at the cost of one clock reading for each task, read and
 * write. A step lasts until the next one begins. Owned by that loop.
 */
final class IterationProfiler {
  static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(10);

  private final Longest longestStep = new Longest();
  private final Longest currentWindow = new Longest();
  private final Longest previousWindow = new Longest();
  private long windowStartNs;
  private long busyNs;

  private boolean inIteration;
  private long iterationStartNs;
  private long stepStartNs;
  private Object stepSource = this;

  IterationProfiler(long nowNs) {
    windowStartNs = nowNs;
  }

  /** {@code source} is the task, handler or connection that runs from now on. */
  void beginStep(Object source, long nowNs) {
    if (inIteration) {
      longestStep.offerDuration(nowNs - stepStartNs, stepSource);
    } else {
      inIteration = true;
      iterationStartNs = nowNs;
      longestStep.durationNs = -1;
    }
    stepStartNs = nowNs;
    stepSource = source;
  }

  /** Attributes the whole current step to {@code source}. */
  void setStepSource(Object source) {
    stepSource = source;
  }

  long getStepStartNs() {
    return stepStartNs;
  }

  /** Returns whether the current iteration has done any work. */
  boolean hasSteps() {
    return inIteration;
  }

  void endIteration(long nowNs) {
    if (nowNs - windowStartNs >= WINDOW_NS) {
      windowStartNs = nowNs;
      previousWindow.durationNs = currentWindow.durationNs;
      previousWindow.source = currentWindow.source;
      currentWindow.durationNs = 0;
    }
    if (inIteration) {
      inIteration = false;
      longestStep.offerDuration(nowNs - stepStartNs, stepSource);
      currentWindow.offerDuration(nowNs - iterationStartNs, longestStep.source);
      busyNs += nowNs - iterationStartNs;
    }
  }

  LoopStatistics getStatistics() {
    Longest longest =
        currentWindow.durationNs >= previousWindow.durationNs ? currentWindow : previousWindow;
    return new LoopStatistics(
        busyNs, longest.durationNs, longest.durationNs == 0 ? "" : nameSource(longest.source));
  }

  /** Returns the top-level class that defines {@code source}, also if that is a lambda. */
  private static String nameSource(Object source) {
    Object action = source instanceof DeferredTask.Runner runner ? runner.getAction() : source;
    return action.getClass().getNestHost().getSimpleName();
  }

  private static final class Longest {
    long durationNs;
    Object source = this;

    void offerDuration(long offeredNs, Object offeredSource) {
      if (offeredNs > durationNs) {
        durationNs = offeredNs;
        source = offeredSource;
      }
    }
  }
}
