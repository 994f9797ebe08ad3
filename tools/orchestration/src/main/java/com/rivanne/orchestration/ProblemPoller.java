package com.rivanne.orchestration;

import com.rivanne.console.CommandException;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** Waits for a cluster to reach some state, and tells the operator what it is waiting for. */
public final class ProblemPoller {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Lists what keeps the cluster from the expected state. */
  @FunctionalInterface
  public interface ProblemFinder {
    List<String> findProblems() throws IOException;
  }

  private ProblemPoller() {}

  /** {@code timeoutConsequence} completes the message of the exception after {@code timeout}. */
  public static void waitUntilResolved(
      ProblemFinder finder, Duration timeout, String timeoutConsequence, PrintWriter progress)
      throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    long nextProgressNs = PROGRESS_INTERVAL.toNanos();
    for (List<String> problems = finder.findProblems();
        !problems.isEmpty();
        problems = finder.findProblems()) {
      long elapsedNs = System.nanoTime() - startNs;
      if (elapsedNs > timeout.toNanos()) {
        throw new CommandException(
            "not ready after %d s; %s:\n  %s"
                .formatted(timeout.toSeconds(), timeoutConsequence, String.join("\n  ", problems)));
      }
      if (elapsedNs > nextProgressNs) {
        nextProgressNs = elapsedNs + PROGRESS_INTERVAL.toNanos();
        progress.println("Waiting: " + problems.getFirst());
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
