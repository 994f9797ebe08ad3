package com.rivanne.codec;

/** Bytes from a peer or a file do not follow the expected encoding. */
public final class MalformedDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedDataException(String message) {
    super(message);
  }
}
