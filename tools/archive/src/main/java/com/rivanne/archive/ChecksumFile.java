package com.rivanne.archive;

import com.rivanne.codec.Sha256;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageFile;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The file {@code SHA256SUMS}, which lists the other files of a directory as {@code sha256sum}
 * does. It is written last, so it also marks the directory as complete. Every method blocks.
 */
final class ChecksumFile {
  static final String NAME = "SHA256SUMS";
  private static final String SEPARATOR = "  ";
  private static final int READ_BYTES = 1 << 20;

  private ChecksumFile() {}

  /** Lists all files of {@code directory}, whose contents must be synced, and syncs it. */
  static void writeFile(Directory directory) {
    writeLines(directory, directory.listFiles().stream().map(name -> formatLine(directory, name)));
  }

  /** Computes the line of {@code fileName} again, and keeps all others. */
  static void updateLine(Directory directory, String fileName) {
    if (directory.hasFile(NAME + ".tmp")) {
      directory.deleteFile(NAME + ".tmp");
    }
    writeLines(
        directory,
        readLines(directory)
            .map(
                line ->
                    parseFileName(line).equals(fileName) ? formatLine(directory, fileName) : line));
  }

  private static void writeLines(Directory directory, Stream<String> lines) {
    byte[] content =
        lines
            .map(line -> line + "\n")
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);
    try (StorageFile file = directory.createFile(NAME + ".tmp")) {
      file.write(0, content, 0, content.length);
      file.sync();
    }
    directory.sync();
    directory.renameFile(NAME + ".tmp", NAME);
    directory.sync();
  }

  /**
   * Returns one task for each listed file, which throws {@link CorruptDataException} if it differs.
   */
  static List<Runnable> listChecks(Directory directory) {
    return readLines(directory).<Runnable>map(line -> () -> verifyLine(directory, line)).toList();
  }

  /**
   * Throws {@link CorruptDataException} if a file is missing, which a reader could take for no
   * data.
   */
  static void requireListedFiles(Directory directory, List<String> existingNames) {
    Set<String> missingNames =
        readLines(directory)
            .map(ChecksumFile::parseFileName)
            .collect(Collectors.toCollection(TreeSet::new));
    existingNames.forEach(missingNames::remove);
    if (!missingNames.isEmpty()) {
      throw new CorruptDataException(missingNames.iterator().next(), "it is missing");
    }
  }

  /** Throws {@link CorruptDataException} unless each of {@code fileNames} has a line. */
  static void requireLines(Directory directory, List<String> fileNames) {
    Set<String> unlistedNames = new TreeSet<>(fileNames);
    readLines(directory).map(ChecksumFile::parseFileName).forEach(unlistedNames::remove);
    if (!unlistedNames.isEmpty()) {
      throw new CorruptDataException(NAME, "it has no line for " + unlistedNames.iterator().next());
    }
  }

  private static Stream<String> readLines(Directory directory) {
    try (StorageFile file = directory.openFile(NAME)) {
      return new String(
              file.readBytes(0, Math.toIntExact(file.getLength())), StandardCharsets.UTF_8)
          .lines();
    }
  }

  private static String parseFileName(String line) {
    if (!line.matches("[0-9a-f]{64}" + SEPARATOR + "\\w[\\w.-]*")) {
      throw new CorruptDataException(NAME, "malformed line '" + line + "'");
    }
    return line.substring(line.indexOf(SEPARATOR) + SEPARATOR.length());
  }

  private static void verifyLine(Directory directory, String line) {
    String name = parseFileName(line);
    if (!line.equals(formatLine(directory, name))) {
      throw new CorruptDataException(name, "its SHA-256 differs from the one in " + NAME);
    }
  }

  private static String formatLine(Directory directory, String name) {
    MessageDigest digest = Sha256.createDigest();
    try (StorageFile file = directory.openFile(name)) {
      long length = file.getLength();
      for (long position = 0; position < length; position += READ_BYTES) {
        digest.update(file.readBytes(position, (int) Math.min(READ_BYTES, length - position)));
      }
    }
    return HexFormat.of().formatHex(digest.digest()) + SEPARATOR + name;
  }
}
