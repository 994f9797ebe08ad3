package com.rivanne.operator;

/** A replica answered, but it refused the request or lags behind what was asked for. */
public final class UnusableResponseException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnusableResponseException(String message) {
    super(message);
  }

  /** Returns {@code response} as {@code expectedType}, or throws. */
  public static <T> T requireType(Object response, Class<T> expectedType) {
    if (!expectedType.isInstance(response)) {
      throw new UnusableResponseException(
          "received "
              + response.getClass().getSimpleName()
              + ", expected "
              + expectedType.getSimpleName());
    }
    return expectedType.cast(response);
  }
}
