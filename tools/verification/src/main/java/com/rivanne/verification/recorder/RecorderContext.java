package com.rivanne.verification.recorder;

import com.rivanne.transport.EventLoop;
import com.rivanne.verification.event.Event;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** The clock, randomness and output of one recording. Owned by its event loop. */
final class RecorderContext {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  final EventLoop loop;
  final SplittableRandom random;
  private final Consumer<Event> output;
  private final long startNs;
  private long lastEventNs;
  private int clientCount;
  private boolean closed;

  RecorderContext(EventLoop loop, long seed, Consumer<Event> output) {
    this.loop = loop;
    this.output = output;
    random = new SplittableRandom(seed);
    startNs = loop.getTimeNs();
  }

  /** Records the event that {@code factory} creates for the current time, and returns that time. */
  long recordEvent(LongFunction<Event> factory) {
    long timeNs = takeTimestampNs();
    if (!closed) {
      output.accept(factory.apply(timeNs));
    }
    return timeNs;
  }

  long takeTimestampNs() {
    lastEventNs = Math.max(lastEventNs + 1, loop.getTimeNs() - startNs);
    return lastEventNs;
  }

  int allocateClientId() {
    return ++clientCount;
  }

  boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void scheduleTask(Duration delay, Runnable task) {
    if (!closed) {
      loop.schedule(delay.toNanos(), task);
    }
  }

  void runWhen(BooleanSupplier condition, Runnable task) {
    if (condition.getAsBoolean()) {
      task.run();
    } else {
      scheduleTask(POLL_INTERVAL, () -> runWhen(condition, task));
    }
  }

  /** Runs a handler as a task of the loop, where an exception is fatal instead of being lost. */
  <T> void handleCompletion(
      CompletableFuture<T> future, Consumer<T> valueHandler, Consumer<Throwable> failureHandler) {
    var _ =
        future.whenComplete(
            (value, failure) ->
                loop.execute(
                    failure == null
                        ? () -> valueHandler.accept(value)
                        : () -> failureHandler.accept(failure)));
  }

  /** Discards all further events and timers. */
  void close() {
    closed = true;
  }
}
