package com.rivanne.verification.recorder;

/** An instrument of a recording has orders from before its start. */
public final class BookNotEmptyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BookNotEmptyException(String symbol) {
    super(symbol + " has resting orders, but a recording needs empty books");
  }
}
