package com.rivanne.transport;

import org.jspecify.annotations.Nullable;

/** Runs an action once at the end of each loop iteration in which it was requested. */
public final class DeferredTask {
  private final EventLoop loop;
  private final Runnable runner;
  private boolean requested;

  public DeferredTask(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.runner = new Runner(action);
  }

  /** Requests a run as {@link EventLoop#deferUntilWrite} does, unless one is requested already. */
  public void requestRunBeforeWrite(@Nullable Connection connection) {
    if (!requested) {
      requested = true;
      loop.deferUntilWrite(connection, runner);
    }
  }

  public void requestRun() {
    if (!requested) {
      requested = true;
      loop.defer(runner);
    }
  }

  /** What the loop runs. */
  public final class Runner implements Runnable {
    private final Runnable action;

    private Runner(Runnable action) {
      this.action = action;
    }

    public Runnable getAction() {
      return action;
    }

    @Override
    public void run() {
      requested = false;
      action.run();
    }
  }
}
