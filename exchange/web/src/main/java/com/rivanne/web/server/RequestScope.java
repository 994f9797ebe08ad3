package com.rivanne.web.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntConsumer;

/**
 * One request's access to its credential's share of the server. A request counts as a connection,
 * and holds its request buffers, until its route has completed, even if its connection closes
 * first. Thread-safe, except for {@link #reserveBytes}.
 */
public final class RequestScope {
  private final Executor executor;
  private final IntConsumer bufferReserver;
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  public RequestScope(Executor executor, IntConsumer bufferReserver) {
    this.executor = executor;
    this.bufferReserver = bufferReserver;
  }

  /** Returns the executor that runs tasks on the connection's thread, round-robin by credential. */
  public Executor getExecutor() {
    return executor;
  }

  /** Returns a future that completes if the connection closes before the route has completed. */
  public CompletableFuture<Void> getCancellation() {
    return cancellation;
  }

  /**
   * Counts {@code byteCount} more request buffers until the route completes, or throws {@link
   * WebException}. Call on the connection's thread.
   */
  public void reserveBytes(int byteCount) {
    bufferReserver.accept(byteCount);
  }

  /**
   * Returns the outcome of {@code work} on {@link #getExecutor}, once {@code work} has completed.
   * The result fails if the connection has closed by then.
   */
  public <T> CompletableFuture<T> resumeAfter(CompletableFuture<T> work) {
    return resumeAfter(work, work);
  }

  /** As {@link #resumeAfter}, but {@code shared} keeps no reference to a cancelled request. */
  <T> CompletableFuture<T> resumeAfterShared(CompletableFuture<T> shared) {
    return resumeAfter(CompletableFuture.anyOf(shared, cancellation), shared);
  }

  private <T> CompletableFuture<T> resumeAfter(
      CompletableFuture<?> trigger, CompletableFuture<T> source) {
    return trigger.handleAsync(
        (_, _) -> {
          requireOpenConnection();
          return source.join();
        },
        executor);
  }

  /** Throws {@link WebException} if nobody can read the response any more. */
  public void requireOpenConnection() {
    if (cancellation.isDone()) {
      throw new WebException(HttpResponseStatus.SERVICE_UNAVAILABLE, "the connection has closed");
    }
  }
}
