package com.rivanne.storage;

import java.io.IOException;

/** A file is missing, too short or unreadable, or fails a checksum. A peer's copy can repair it. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String fileName;

  public CorruptDataException(String fileName, String problem) {
    super("file " + fileName + " is corrupt: " + problem);
    this.fileName = fileName;
  }

  /** Reports that the device failed a read of {@code length} bytes at {@code position}. */
  public CorruptDataException(String fileName, long position, int length, IOException cause) {
    this(fileName, "cannot read " + length + " bytes at position " + position + ": " + cause);
    initCause(cause);
  }

  /** Returns the name of the file within its directory. */
  public String getFileName() {
    return fileName;
  }
}
