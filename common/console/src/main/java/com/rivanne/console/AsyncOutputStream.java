package com.rivanne.console;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a stream on a thread of its own, and drops what exceeds a bounded queue. So a blocked
 * standard error blocks no thread that logs. Thread-safe.
 */
public final class AsyncOutputStream extends OutputStream {
  static final int MAX_QUEUED_BYTES = 4 << 20;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private static volatile @Nullable AsyncOutputStream standardError;

  private final PrintStream target;
  private final ByteArrayOutputStream queue = new ByteArrayOutputStream();
  private long droppedByteCount;
  private boolean writing;

  private AsyncOutputStream(PrintStream target) {
    this.target = target;
  }

  static AsyncOutputStream startWriter(PrintStream target) {
    var stream = new AsyncOutputStream(target);
    Thread.ofPlatform().daemon().name("standard-error").start(stream::writeUntilInterrupted);
    return stream;
  }

  /** Puts a stream of this kind in front of {@link System#err}, to which the loggers write. */
  public static void installAsStandardError() {
    AsyncOutputStream stream = startWriter(System.err);
    standardError = stream;
    System.setErr(new PrintStream(stream, /* autoFlush= */ true, System.err.charset()));
    Runtime.getRuntime()
        .addShutdownHook(new Thread(AsyncOutputStream::drainStandardError, "standard-error-exit"));
  }

  /**
   * Runs {@code task} at exit, and then drains its output, because shutdown hooks have no order.
   */
  public static void addShutdownHook(String threadName, Runnable task) {
    Runnable hook =
        () -> {
          task.run();
          drainStandardError();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, threadName));
  }

  /** Call before the process ends. Gives up on a standard error that stays blocked. */
  static void drainStandardError() {
    AsyncOutputStream stream = standardError;
    if (stream != null) {
      stream.awaitDrain(DRAIN_TIMEOUT);
    }
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (droppedByteCount > 0 || length > MAX_QUEUED_BYTES - queue.size()) {
      droppedByteCount += length;
    } else {
      queue.write(bytes, offset, length);
    }
    notifyAll();
  }

  /**
   * Returns whether everything was written within {@code timeout}. An interrupt does not end the
   * wait.
   */
  synchronized boolean awaitDrain(Duration timeout) {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    boolean interrupted = false;
    while ((writing || hasOutput()) && deadlineNs - System.nanoTime() > 0) {
      try {
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
      } catch (InterruptedException _) {
        interrupted = true;
      }
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
    return !writing && !hasOutput();
  }

  private boolean hasOutput() {
    return queue.size() > 0 || droppedByteCount > 0;
  }

  private void writeUntilInterrupted() {
    try {
      while (true) {
        target.writeBytes(takeOutput());
        target.flush();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] takeOutput() throws InterruptedException {
    writing = false;
    notifyAll();
    while (!hasOutput()) {
      wait();
    }
    if (droppedByteCount > 0) {
      String notice =
          "%nDropped %d bytes of diagnostics while standard error was blocked%n"
              .formatted(droppedByteCount);
      queue.writeBytes(notice.getBytes(target.charset()));
      droppedByteCount = 0;
    }
    byte[] bytes = queue.toByteArray();
    queue.reset();
    writing = true;
    return bytes;
  }
}
