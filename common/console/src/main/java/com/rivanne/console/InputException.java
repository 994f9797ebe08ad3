package com.rivanne.console;

/** A bad argument or input file. The command prints the message and exits with code 2. */
public final class InputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public InputException(String message) {
    super(message);
  }

  public InputException(String message, Throwable cause) {
    super(message, cause);
  }

  /**
   * Throws unless {@code value} of the argument {@code name} is from {@code min} to {@code max}.
   */
  public static void checkRange(String name, int value, int min, int max) {
    if (value < min || value > max) {
      throw new InputException(name + " must be from " + min + " to " + max + ", found " + value);
    }
  }

  public static void checkMinimum(String name, int value, int min) {
    if (value < min) {
      throw new InputException(name + " must be at least " + min + ", found " + value);
    }
  }
}
