package com.rivanne.operator;

/** A node did not answer, or its answer does not allow the operation to continue. */
public class OperatorException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OperatorException(String message) {
    super(message);
  }

  public OperatorException(String message, Throwable cause) {
    super(message, cause);
  }
}
