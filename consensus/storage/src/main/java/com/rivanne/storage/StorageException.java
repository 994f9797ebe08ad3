package com.rivanne.storage;

/** An I/O operation other than a read failed, or a file has an unsupported format version. */
public final class StorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StorageException(String message) {
    super(message);
  }

  public StorageException(String message, Throwable cause) {
    super(message + ": " + cause, cause);
  }
}
