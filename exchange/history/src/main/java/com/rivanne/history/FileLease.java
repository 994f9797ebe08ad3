package com.rivanne.history;

/**
 * Lets a thread that is not one of a history's {@link Workers} read the files that were open when
 * the lease was created. Thread-safe.
 */
final class FileLease {
  private boolean revoked;

  /** Runs {@code task}, which must be short and must not block, unless the lease is revoked. */
  synchronized void runUnlessRevoked(Runnable task) {
    if (!revoked) {
      task.run();
    }
  }

  /** Returns once no task is running. */
  synchronized void revoke() {
    revoked = true;
  }
}
