package com.rivanne.operator;

import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Separates unreadable nodes, which a caller can report and work around, from other failures. */
public final class ReadFailures {
  private ReadFailures() {}

  /**
   * Returns a function for {@link CompletableFuture#exceptionally} that passes the message of an
   * {@link OperatorException} to {@code handler}, and rethrows anything else.
   */
  public static Function<Throwable, Void> handleWith(Consumer<String> handler) {
    return failure -> {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (!(cause instanceof OperatorException)) {
        throw new CompletionException(cause);
      }
      handler.accept(String.valueOf(cause.getMessage()));
      return null;
    };
  }
}
