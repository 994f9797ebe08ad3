package com.rivanne.server;

import com.rivanne.cluster.Role;
import java.io.IOException;
import java.nio.file.Path;

/** Runs a role's code on private state, so that the JIT compiler has seen its rare branches. */
@FunctionalInterface
public interface WarmUp {
  /**
   * Blocks until the code is compiled or the thread is interrupted, and stops the threads that it
   * started.
   *
   * @param directory an empty directory, which the caller deletes
   */
  void runWarmUp(Role role, Path directory) throws IOException, InterruptedException;
}
