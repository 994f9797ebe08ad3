package com.rivanne.replication;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.MovableExecutor;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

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

  /** As above, for a callback with one argument. Allocates one object unless the replica moves. */
  Runnable bindCallback(LongConsumer callback, long argument) {
    EventLoop loop = context.loop();
    return () -> {
      if (executor.isOwner(loop)) {
        callback.accept(argument);
      } else {
        executor.execute(() -> callback.accept(argument));
      }
    };
  }

  void detach() {
    executor.detach();
  }

  void attach(LoopContext newContext) {
    context = newContext;
    executor.attach(newContext.loop());
  }
}
