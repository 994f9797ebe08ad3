package com.rivanne.replication;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.MovableExecutor;
import java.util.concurrent.Executor;

/**
 * The event loop that currently owns one replica. Any thread may submit tasks, which follow the
 * replica when it moves. Only the owner may use the context.
 */
final class LoopBinding implements Executor {
  private final MovableExecutor executor;
  private LoopContext context;

  LoopBinding(LoopContext context) {
    this.context = context;
    executor = new MovableExecutor(context.loop());
  }

  LoopContext getContext() {
    return context;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  /** Wraps {@code callback}, which the current loop will run, in case the replica moves first. */
  Runnable bindCallback(Runnable callback) {
    EventLoop loop = context.loop();
    return () -> executor.executeFrom(loop, callback);
  }

  void detach() {
    executor.detach();
  }

  void attach(LoopContext newContext) {
    context = newContext;
    executor.attach(newContext.loop());
  }
}
