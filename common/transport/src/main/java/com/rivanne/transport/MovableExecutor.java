package com.rivanne.transport;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The task queue of an object that moves between event loops. Tasks run in submission order on the
 * loop that owns the object at that time, and wait while it has no owner. Thread-safe.
 */
public final class MovableExecutor implements Executor {
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private volatile @Nullable EventLoop owner;

  public MovableExecutor(EventLoop owner) {
    this.owner = owner;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    EventLoop loop = owner;
    if (loop != null) {
      scheduleTask(loop);
    }
  }

  /** Runs {@code task} at once, ahead of queued tasks, if {@code callingLoop} is the owner. */
  public void executeFrom(EventLoop callingLoop, Runnable task) {
    if (isOwner(callingLoop)) {
      task.run();
    } else {
      execute(task);
    }
  }

  public boolean isOwner(EventLoop loop) {
    return loop.equals(owner);
  }

  /** Gives up ownership. Call on the owner. */
  public void detach() {
    owner = null;
  }

  /** Takes ownership after {@link #detach}. Call on {@code loop}. */
  public void attach(EventLoop loop) {
    owner = loop;
    for (int remaining = tasks.size(); remaining > 0; remaining--) {
      scheduleTask(loop);
    }
  }

  private void scheduleTask(EventLoop loop) {
    loop.execute(
        () -> {
          Runnable task = loop.equals(owner) ? tasks.poll() : null;
          if (task != null) {
            task.run();
          }
        });
  }
}
