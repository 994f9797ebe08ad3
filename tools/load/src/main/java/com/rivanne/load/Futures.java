package com.rivanne.load;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Combines futures. */
final class Futures {
  private Futures() {}

  /** Starts {@code query} on all targets, and returns the answers in their order. */
  static <S, T> CompletableFuture<List<T>> queryAll(
      List<S> targets, Function<S, CompletableFuture<T>> query) {
    List<CompletableFuture<T>> answers = targets.stream().map(query).toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers.stream().map(CompletableFuture::join).toList());
  }
}
