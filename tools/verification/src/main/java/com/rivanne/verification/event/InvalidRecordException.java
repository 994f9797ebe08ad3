package com.rivanne.verification.event;

/** A record is malformed, so it says nothing about the cluster. */
public final class InvalidRecordException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InvalidRecordException(String message) {
    super(message);
  }

  InvalidRecordException(String message, Throwable cause) {
    super(message, cause);
  }
}
