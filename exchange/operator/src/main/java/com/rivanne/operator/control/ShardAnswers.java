package com.rivanne.operator.control;

import com.rivanne.operator.OperatorException;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The answers of several shards to one request.
 *
 * @param failures why each other shard has no answer
 */
public record ShardAnswers<T>(
    NavigableMap<Integer, T> values, NavigableMap<Integer, String> failures) {
  /** Calls every one of {@code shards} at once, so that one without a leader delays no other. */
  static <T> CompletableFuture<ShardAnswers<T>> collectAnswers(
      IntStream shards, IntFunction<CompletableFuture<T>> call) {
    var answers = new ShardAnswers<T>(new ConcurrentSkipListMap<>(), new ConcurrentSkipListMap<>());
    return CompletableFuture.allOf(
            shards
                .mapToObj(
                    shard ->
                        call.apply(shard)
                            .thenAccept(value -> answers.values.put(shard, value))
                            .exceptionally(failure -> answers.addFailure(shard, failure)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> answers);
  }

  /** Returns all answers, or throws an {@link OperatorException} that ends with {@code advice}. */
  public Collection<T> requireAll(String advice) {
    if (!failures.isEmpty()) {
      throw new OperatorException(
          "no answer from shards %s: %s; %s"
              .formatted(failures.keySet(), failures.firstEntry().getValue(), advice));
    }
    return values.values();
  }

  private @Nullable Void addFailure(int shard, Throwable failure) {
    if (!(failure.getCause() instanceof OperatorException cause)
        || cause instanceof CommandRejectedException) {
      throw new CompletionException(failure.getCause());
    }
    failures.put(shard, String.valueOf(cause.getMessage()));
    return null;
  }
}
