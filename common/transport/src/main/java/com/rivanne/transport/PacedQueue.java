package com.rivanne.transport;

import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Spreads a burst of work evenly over steps of one millisecond, so that an event loop serves its
 * other work in between. Owned by that loop.
 */
public final class PacedQueue<T> {
  private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final EventLoop loop;
  private final Queue<T> elements;
  private final int minCountPerStep;
  private final int maxStepCount;
  private final Consumer<T> action;
  private final Runnable stepTask = this::runStep;
  // Since the queue was last empty. A step is scheduled unless this is 0.
  private int peakSize;
  private long lastStepNs;

  /**
   * Creates a queue that passes {@code minCountPerStep} elements to {@code action} in each step, or
   * more if its peak size would take longer than {@code maxStepCount} steps.
   *
   * @param elements an empty queue, which decides the order
   */
  public PacedQueue(
      EventLoop loop,
      Queue<T> elements,
      int minCountPerStep,
      int maxStepCount,
      Consumer<T> action) {
    this.loop = loop;
    this.elements = elements;
    this.minCountPerStep = minCountPerStep;
    this.maxStepCount = maxStepCount;
    this.action = action;
  }

  public void addElement(T element) {
    if (peakSize == 0) {
      lastStepNs = loop.getTimeNs();
      loop.schedule(STEP_NS, stepTask);
    }
    elements.add(element);
    peakSize = Math.max(peakSize, elements.size());
  }

  private void runStep() {
    // A busy loop runs its timers late, and makes up for the steps that it has missed.
    long stepCount = (loop.getTimeNs() - lastStepNs) / STEP_NS;
    lastStepNs += stepCount * STEP_NS;
    long dueCount = stepCount * Math.max(minCountPerStep, (peakSize - 1) / maxStepCount + 1);
    for (long remaining = Math.min(dueCount, elements.size()); remaining > 0; remaining--) {
      action.accept(elements.remove());
    }
    if (elements.isEmpty()) {
      peakSize = 0;
    } else {
      loop.schedule(STEP_NS, stepTask);
    }
  }
}
