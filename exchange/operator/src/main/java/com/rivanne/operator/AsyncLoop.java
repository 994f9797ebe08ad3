package com.rivanne.operator;

import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A loop whose body is asynchronous. */
public final class AsyncLoop {
  private AsyncLoop() {}

  /** Starts {@code step} on {@code executor} repeatedly, until it yields false or fails. */
  public static CompletableFuture<Void> repeatStep(
      Executor executor, Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    startStep(executor, step, result);
    return result;
  }

  /** Completes after {@code delay}, on {@code loop}. */
  public static CompletableFuture<Void> waitFor(EventLoop loop, Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    loop.execute(() -> loop.schedule(delay.toNanos(), () -> elapsed.complete(null)));
    return elapsed;
  }

  /** Completes when all of {@code futures} have, with their values in order. */
  public static <T> CompletableFuture<List<T>> collectAll(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  // Composing the steps instead would keep a future for each of them until the loop ends.
  private static void startStep(
      Executor executor,
      Supplier<CompletableFuture<Boolean>> step,
      CompletableFuture<Void> result) {
    var _ =
        CompletableFuture.completedFuture(step)
            .thenComposeAsync(Supplier::get, executor)
            .whenComplete(
                (repeats, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else if (repeats) {
                    startStep(executor, step, result);
                  } else {
                    result.complete(null);
                  }
                });
  }
}
