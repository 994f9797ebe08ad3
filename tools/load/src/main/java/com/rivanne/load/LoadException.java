package com.rivanne.load;

/** A run could not start, because the cluster was unreachable, stalled or refused the session. */
public final class LoadException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LoadException(String message) {
    super(message);
  }
}
