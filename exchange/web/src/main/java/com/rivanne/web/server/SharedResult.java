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
  private @Nullable CompletableFuture<T> result;
  private long startTimeNs;

  public SharedResult(Supplier<CompletableFuture<T>> reader) {
    this.reader = reader;
  }

  public synchronized CompletableFuture<T> getResult() {
    long nowNs = System.nanoTime();
    if (result == null || (result.isDone() && nowNs - startTimeNs > MAX_AGE_NS)) {
      result = reader.get();
      startTimeNs = nowNs;
    }
    return result;
  }
}
