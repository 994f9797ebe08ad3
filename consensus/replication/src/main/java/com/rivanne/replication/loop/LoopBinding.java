package com.rivanne.replication.loop;

import com.rivanne.transport.EventLoop;
import com.rivanne.transport.MovableExecutor;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/**
 * The event loop that currently owns one replica. Any thread may submit tasks, which follow the
 * replica when it moves. Only the owner may use the context.
 */
public final class LoopBinding implements Executor {
  private final MovableExecutor executor;
  private LoopContext context;

  public LoopBinding(LoopContext context) {
    this.context = context;
    executor = new MovableExecutor(context.loop());
  }

  public LoopContext getContext() {
    return context;
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  /** Wraps {@code callback}, which the current loop will run, in case the replica moves first. */
  public Runnable bindCallback(Runnable callback) {
    EventLoop loop = context.loop();
    return () -> executor.executeFrom(loop, callback);
  }

  /** As above, for a callback with one argument. Allocates one object unless the replica moves. */
  public Runnable bindCallback(LongConsumer callback, long argument) {
    EventLoop loop = context.loop();
    return () -> {
      if (executor.isOwner(loop)) {
        callback.accept(argument);
      } else {
        executor.execute(() -> callback.accept(argument));
      }
    };
  }

  public void detach() {
    executor.detach();
  }

  public void attach(LoopContext newContext) {
    context = newContext;
    executor.attach(newContext.loop());
  }
}
