package com.rivanne.simulation;

import com.rivanne.operator.OperatorException;
import com.rivanne.simulation.history.History;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the parts of one run share. A run is confined to one thread. */
record RunContext(Simulator simulator, History history, Coverage coverage, Consumer<String> trace) {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  long getTimeNs() {
    return simulator.getTimeNs();
  }

  Choices createChoices() {
    return new Choices(simulator.createRandom());
  }

  void schedule(Duration delay, Runnable action) {
    simulator.schedule(delay, action);
  }

  /**
   * Repeats an operator's {@code command} until it succeeds, and then runs {@code continuation}.
   */
  void repeatCommand(Supplier<CompletableFuture<?>> command, Runnable continuation) {
    CompletableFuture<?> attempt = command.get();
    // A scheduled task, unlike a future, fails the run if it throws.
    Runnable next =
        () -> {
          if (!attempt.isCompletedExceptionally()) {
            continuation.run();
          } else if (attempt.exceptionNow() instanceof OperatorException) {
            coverage.countEvent("operator command repeated");
            schedule(RETRY_DELAY, () -> repeatCommand(command, continuation));
          } else {
            throw new AssertionError("an operator's command failed", attempt.exceptionNow());
          }
        };
    var _ = attempt.whenComplete((_, _) -> schedule(Duration.ZERO, next));
  }

  void traceEvent(String description) {
    trace.accept("%10.6f s  %s".formatted(getTimeNs() / 1e9, description));
  }
}
