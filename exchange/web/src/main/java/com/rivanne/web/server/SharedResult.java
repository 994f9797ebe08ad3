package com.rivanne.web.server;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares one asynchronous read between all callers for a short time, so that the number of HTTP
 * clients does not change the load on the nodes. Thread-safe.
 */
public final class SharedResult<T> {
  private static final long MAX_AGE_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Supplier<CompletableFuture<T>> reader;
  private final boolean allowsOverlap;
  private @Nullable CompletableFuture<T> result;
  private long startTimeNs;

  /** A caller gets a read that began at most 200 ms earlier. {@code reader} must have a timeout. */
  public SharedResult(Supplier<CompletableFuture<T>> reader) {
    this(reader, true);
  }

  private SharedResult(Supplier<CompletableFuture<T>> reader, boolean allowsOverlap) {
    this.reader = reader;
    this.allowsOverlap = allowsOverlap;
  }

  /** Runs one read at a time, so a caller can get an unfinished read of any age. */
  public static <T> SharedResult<T> createSerial(Supplier<CompletableFuture<T>> reader) {
    return new SharedResult<>(reader, false);
  }

  /** Returns the result on the executor of {@code scope}, or fails once that is cancelled. */
  public CompletableFuture<T> awaitResult(RequestScope scope) {
    return scope.resumeAfterShared(getResult());
  }

  /** For another shared read. Its dependents run on the reader's thread, unlike a request's. */
  public synchronized CompletableFuture<T> getResult() {
    long nowNs = System.nanoTime();
    if (result == null
        || ((allowsOverlap || result.isDone()) && nowNs - startTimeNs > MAX_AGE_NS)) {
      result = reader.get();
      startTimeNs = nowNs;
    }
    return result;
  }
}
