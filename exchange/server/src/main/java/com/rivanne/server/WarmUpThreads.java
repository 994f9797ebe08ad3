package com.rivanne.server;

import java.io.FilterOutputStream;
import java.io.PrintStream;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a {@link WarmUp}. A thread inherits its group, so these are the threads whose
 * events are not the node's, and whose failures must not end the process.
 */
final class WarmUpThreads extends ThreadGroup {
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  WarmUpThreads() {
    super("warm-up");
  }

  static boolean containsCurrentThread() {
    return Thread.currentThread().getThreadGroup() instanceof WarmUpThreads;
  }

  /** Returns a stream that drops what the threads of a warm-up write, such as their log. */
  static PrintStream filterOutput(PrintStream target) {
    var filter =
        new FilterOutputStream(target) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (!containsCurrentThread()) {
              target.write(bytes, offset, length);
            }
          }
        };
    return new PrintStream(filter, /* autoFlush= */ true, target.charset());
  }

  @Override
  public void uncaughtException(Thread thread, Throwable failure) {
    firstFailure.compareAndSet(null, failure);
  }

  Optional<Throwable> findFailure() {
    return Optional.ofNullable(firstFailure.get());
  }
}
