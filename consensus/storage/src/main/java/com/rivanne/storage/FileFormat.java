package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import java.nio.charset.StandardCharsets;

/**
 * The header that starts a file: four ASCII characters, a version and their checksum. The checksum
 * tells a file of another release, which must be left alone, from a corrupt one.
 */
public record FileFormat(String magic, int version) {
  public static final int HEADER_BYTES = 12;
  private static final int MAGIC_BYTES = 4;

  public FileFormat {
    if (magic.length() != MAGIC_BYTES) {
      throw new IllegalArgumentException("magic '" + magic + "' must have 4 characters");
    }
  }

  /** Writes and syncs a small file: the header, {@code content}, and a checksum appended to it. */
  public void writeFile(Directory directory, String fileName, ByteWriter content) {
    Checksums.appendChecksum(content);
    try (StorageFile file = directory.createFile(fileName)) {
      writeHeader(file);
      file.write(HEADER_BYTES, content.getArray(), 0, content.getLength());
      file.sync();
    }
  }

  /** As {@link #writeFile}, but replaces an existing file atomically and durably. */
  public void replaceFile(Directory directory, String fileName, ByteWriter content) {
    String temporaryName = fileName + ".tmp";
    writeFile(directory, temporaryName, content);
    directory.renameFile(temporaryName, fileName);
    directory.sync();
  }

  /** Returns the content that {@link #writeFile} stored, or throws {@link CorruptDataException}. */
  public ByteReader readFile(Directory directory, String fileName) {
    try (StorageFile file = directory.openFile(fileName)) {
      verifyHeader(file);
      byte[] content =
          file.readBytes(HEADER_BYTES, Math.toIntExact(file.getLength() - HEADER_BYTES));
      if (!Checksums.endsWithChecksum(content, 0, content.length)) {
        throw new CorruptDataException(fileName, "checksum mismatch");
      }
      return new ByteReader(content, 0, content.length - Checksums.BYTES);
    }
  }

  public void writeHeader(StorageFile file) {
    ByteWriter header = new ByteWriter(HEADER_BYTES);
    header.writeBytes(magic.getBytes(StandardCharsets.US_ASCII));
    header.writeInt(version);
    Checksums.appendChecksum(header);
    file.write(0, header.getArray(), 0, HEADER_BYTES);
  }

  /**
   * Checks that {@code file} has this format.
   *
   * @throws CorruptDataException if the header is damaged
   * @throws StorageException if the file has another version
   */
  public void verifyHeader(StorageFile file) {
    verifyVersion(file.getName(), readVersion(file), version);
  }

  /** Returns the version in the header of {@code file}, or throws {@link CorruptDataException}. */
  public int readVersion(StorageFile file) {
    byte[] header = file.readBytes(0, HEADER_BYTES);
    if (!Checksums.endsWithChecksum(header, 0, HEADER_BYTES)
        || !magic.equals(new String(header, 0, MAGIC_BYTES, StandardCharsets.US_ASCII))) {
      throw new CorruptDataException(file.getName(), "no valid " + magic + " header");
    }
    return LittleEndian.getInt(header, MAGIC_BYTES);
  }

  /** Throws {@link StorageException} unless {@code actualVersion} is {@code supportedVersion}. */
  public static void verifyVersion(String fileName, int actualVersion, int supportedVersion) {
    if (actualVersion != supportedVersion) {
      throw new StorageException(
          "file %s has format version %d, but this release supports version %d"
              .formatted(fileName, actualVersion, supportedVersion));
    }
  }
}
