package com.rivanne.storage.local;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a full file system look like a stalled one, so that a node continues by itself once space
 * is freed. Only for operations that repeat their whole effect. A sync does not: the kernel may
 * have dropped the pages that it failed to write.
 */
public final class SpaceRetry {
  private static final Logger LOGGER = LoggerFactory.getLogger(SpaceRetry.class);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;
  // More than the largest single write and its metadata.
  private static final long MIN_USABLE_BYTES = 8 << 20;

  private static final ScopedValue<AtomicLong> TIMEOUT_NS = ScopedValue.newInstance();

  /** An idempotent operation that may allocate disk blocks. */
  @FunctionalInterface
  interface Operation<T> {
    T run() throws IOException;
  }

  private SpaceRetry() {}

  /**
   * Runs {@code task}, in which each file operation fails once it has lacked space for {@code
   * timeout}.
   */
  public static void runWithTimeout(Duration timeout, Runnable task) {
    applyTimeout(timeout, Runnable::run).execute(task);
  }

  /**
   * Returns an executor that runs each task on {@code executor} as {@link #runWithTimeout} does.
   * Once one task has timed out, no other waits.
   */
  public static Executor applyTimeout(Duration timeout, Executor executor) {
    var limit = new AtomicLong(timeout.toNanos());
    return task -> executor.execute(() -> ScopedValue.where(TIMEOUT_NS, limit).run(task));
  }

  /** Runs {@code operation} on {@code file}, and blocks for as long as it lacks space. */
  static <T> T runOperation(Path file, Operation<T> operation) throws IOException {
    return runOperation(file, file.resolveSibling(".").toFile(), operation);
  }

  /** As above, and measures the space of {@code directory}. */
  static <T> T runOperation(Path file, File directory, Operation<T> operation) throws IOException {
    for (long waitedNs = 0; ; waitedNs += RETRY_DELAY_NS) {
      try {
        return operation.run();
      } catch (IOException e) {
        if (!isOutOfSpace(e, directory)
            || checkTimeout(waitedNs)
            || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        if (waitedNs == 0) {
          LOGGER.warn("Waiting for disk space to write {}", file);
        }
        LockSupport.parkNanos(RETRY_DELAY_NS);
      }
    }
  }

  /** Returns whether {@code waitedNs} has reached the timeout, which then becomes 0. */
  private static boolean checkTimeout(long waitedNs) {
    if (!TIMEOUT_NS.isBound() || waitedNs < TIMEOUT_NS.get().get()) {
      return false;
    }
    TIMEOUT_NS.get().set(0);
    return true;
  }

  /**
   * Java exposes ENOSPC and EDQUOT only as the C library's translated text. A file system can also
   * report its lack of space as another error, which the measured space then shows.
   */
  static boolean isOutOfSpace(IOException failure, File directory) {
    String reason =
        failure instanceof FileSystemException named ? named.getReason() : failure.getMessage();
    if (Libc.describeError(ENOSPC).equals(reason) || Libc.describeError(EDQUOT).equals(reason)) {
      return true;
    }
    // Subclasses, such as NoSuchFileException, name other causes.
    boolean isUnclassified =
        failure.getClass() == IOException.class || failure.getClass() == FileSystemException.class;
    // Both sizes are 0 if the file system cannot be queried.
    return isUnclassified
        && directory.getTotalSpace() > 0
        && directory.getUsableSpace() < MIN_USABLE_BYTES;
  }
}
