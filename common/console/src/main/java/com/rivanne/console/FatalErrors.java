package com.rivanne.console;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends the process after a failure that leaves a thread's state undefined. */
public final class FatalErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

  private FatalErrors() {}

  /** Logs {@code failure} and halts, so that the calling thread sends and writes nothing more. */
  public static void haltProcess(Throwable failure) {
    try {
      LOGGER.error("Stopping the process", failure);
      AsyncOutputStream.drainStandardError();
    } finally {
      Runtime.getRuntime().halt(ExitCode.FAILURE);
    }
  }
}
