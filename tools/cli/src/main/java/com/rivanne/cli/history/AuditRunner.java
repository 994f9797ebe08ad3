package com.rivanne.cli.history;

import com.rivanne.audit.Audit;
import com.rivanne.audit.AuditReport;
import com.rivanne.operator.OperatorSession;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs an {@link Audit} on threads of its own. */
public final class AuditRunner {
  // Each thread holds one batch of fills with its sums, and more threads would wait for the
  // network.
  private static final int MAX_THREAD_COUNT = 12;

  private AuditRunner() {}

  /** Blocks until the audit ends. {@code timeout} applies to each read. */
  public static AuditReport runAudit(OperatorSession session, Duration timeout) {
    try (ExecutorService pool = createPool()) {
      return new Audit(session, timeout, pool, getThreadCount()).runChecks().join();
    }
  }

  public static int getThreadCount() {
    return Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
  }

  public static ExecutorService createPool() {
    return Executors.newFixedThreadPool(getThreadCount());
  }
}
