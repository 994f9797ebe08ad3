package com.rivanne.transport;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One thread with its clock, timers and connections. Code that takes time, randomness and the
 * network only from here runs unchanged in the simulator.
 *
 * <p>An iteration delivers received frames, runs tasks and due timers, runs deferred tasks, and
 * then writes each connection's new frames at once. If many connections have frames, some wait for
 * a later iteration.
 *
 * <p>Only {@link #execute} and {@link #getTimeNs} may be called from another thread.
 */
public interface EventLoop extends Executor {
  /** Returns monotonic time from an arbitrary origin. */
  long getTimeNs();

  /**
   * Returns the time at which the running task or read began, which spares a reading of the clock.
   */
  default long getStepTimeNs() {
    return getTimeNs();
  }

  /** Returns the microseconds since 1970 UTC by the host's clock, which may be set back. */
  long getWallTimeUs();

  RandomGenerator getRandom();

  /** Returns the generator for secrets. The loop of a real node must override it. */
  default RandomGenerator getSecureRandom() {
    return getRandom();
  }

  /** Queues {@code task} to run on this loop. Tasks from one thread run in order. */
  @Override
  void execute(Runnable task);

  /**
   * Runs {@code task} once at the end of this iteration, before frames are written. A task deferred
   * by a deferred task also runs in this iteration. Does not allocate.
   */
  void defer(Runnable task);

  /**
   * Runs {@code task} once just before {@code connection} is next written, even if that has closed,
   * so that the task can send all that has accumulated. Without a connection, equals {@link
   * #defer}.
   */
  default void deferUntilWrite(@Nullable Connection connection, Runnable task) {
    defer(task);
  }

  /**
   * Runs {@code task} once after this iteration's frames are written, so that it delays none of
   * them. If called from such a task, it applies to the next iteration.
   */
  default void deferUntilAfterWrites(Runnable task) {
    execute(task);
  }

  Timer schedule(long delayNs, Runnable task);

  /** Runs {@code task} repeatedly, {@code delayNs} after each run. Missed runs are not made up. */
  Timer scheduleRepeating(long delayNs, Runnable task);

  /**
   * Starts to connect. Later, never during this call, {@code handler} gets {@code onOpen}, or
   * {@code onClose} if the attempt fails or times out.
   */
  Connection connect(Endpoint endpoint, ConnectionHandler handler);

  /** States that this loop has a CPU to itself, on which it may poll instead of sleeping. */
  default void reserveCpu() {}

  default LoopStatistics getStatistics() {
    return LoopStatistics.NONE;
  }

  /** A scheduled task. */
  interface Timer {
    void cancel();
  }
}
