package com.rivanne.server;

import java.io.FilterOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The threads of a {@link WarmUp}. A thread inherits its group, so these are the threads whose
 * events are not the node's, and whose failures must not end the process.
 */
final class WarmUpThreads extends ThreadGroup {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  // Netty's thread for the whole process, which ends a second after its last task.
  private static final String SHARED_THREAD_PREFIX = "globalEventExecutor";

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

  /** Waits for the threads, because a worker may still write files after its node has closed. */
  void joinThreads(Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (hasRunningThreads() && System.nanoTime() - deadlineNs < 0) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  Optional<Throwable> findFailure() {
    return Optional.ofNullable(firstFailure.get());
  }

  private boolean hasRunningThreads() {
    Thread[] threads = new Thread[activeCount() + 1];
    return Arrays.stream(threads, 0, enumerate(threads))
        .anyMatch(thread -> !thread.getName().startsWith(SHARED_THREAD_PREFIX));
  }
}
