package com.rivanne.codec;

/** Checks the version byte that starts a message, an entry or a snapshot section. */
public final class FormatVersions {
  private FormatVersions() {}

  /** Reads one byte, and throws {@link MalformedDataException} unless it is the expected one. */
  public static void checkVersion(ByteReader reader, int expectedVersion, String formatName) {
    readVersion(reader, expectedVersion, expectedVersion, formatName);
  }

  /** Reads one byte, and throws {@link MalformedDataException} unless it is in the given range. */
  public static int readVersion(
      ByteReader reader, int minVersion, int maxVersion, String formatName) {
    int version = reader.readByte();
    if (version < minVersion || version > maxVersion) {
      String expected = minVersion + (minVersion == maxVersion ? "" : " to " + maxVersion);
      throw new MalformedDataException(
          formatName + " version is " + version + ", expected " + expected);
    }
    return version;
  }
}
