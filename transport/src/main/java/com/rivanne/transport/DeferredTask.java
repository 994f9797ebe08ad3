package com.rivanne.transport;

/** Runs an action once at the end of each loop iteration in which it was requested. */
public final class DeferredTask {
  private final EventLoop loop;
  private final Runnable runner;
  private boolean requested;

  public DeferredTask(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.runner =
        () -> {
          requested = false;
          action.run();
        };
  }

  public void requestRun() {
    if (!requested) {
      requested = true;
      loop.defer(runner);
    }
  }
}
