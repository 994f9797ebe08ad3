package com.rivanne.load.workload;

/** A workload file cannot be read or has an invalid setting. The message is for the user. */
public final class InvalidWorkloadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidWorkloadException(String message, Throwable cause) {
    super(message, cause);
  }
}
