package com.rivanne.testkit.disk;

/** The process died at the operation chosen with {@link MemoryDisk#crashAfterOperations}. */
public final class SimulatedCrashException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SimulatedCrashException() {
    super("simulated crash during a disk operation");
  }
}
