package com.rivanne.client;

/** A connection, a query or a report stream failed. A refused order is a result, not this. */
public final class ClientException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ClientException(String message) {
    super(message);
  }

  ClientException(String message, Throwable cause) {
    super(message, cause);
  }
}
