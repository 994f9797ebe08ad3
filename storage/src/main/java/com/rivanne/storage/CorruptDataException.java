package com.rivanne.storage;

/** A file is missing, is too short or fails a checksum. A peer's copy can repair it. */
public final class CorruptDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String fileName;

  public CorruptDataException(String fileName, String problem) {
    super("file " + fileName + " is corrupt: " + problem);
    this.fileName = fileName;
  }

  /** Returns the name of the file within its directory. */
  public String getFileName() {
    return fileName;
  }
}
