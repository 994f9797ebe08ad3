package com.rivanne.storage.local;

import com.rivanne.storage.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;

/**
 * Replaces the methods of {@link Files} that return false after an I/O error, and thus make a file
 * look absent. These throw {@link StorageException} instead.
 */
public final class FileStatus {
  private FileStatus() {}

  public static boolean exists(Path path) {
    return readAttributes(path).isPresent();
  }

  public static boolean isRegularFile(Path path) {
    return readAttributes(path).filter(BasicFileAttributes::isRegularFile).isPresent();
  }

  public static boolean isDirectory(Path path, LinkOption... options) {
    return readAttributes(path, options).filter(BasicFileAttributes::isDirectory).isPresent();
  }

  private static Optional<BasicFileAttributes> readAttributes(Path path, LinkOption... options) {
    try {
      return Optional.of(Files.readAttributes(path, BasicFileAttributes.class, options));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      // ENOTDIR has no exception class of its own.
      Path parent = path.getParent();
      if (parent != null && !isDirectory(parent)) {
        return Optional.empty();
      }
      throw new StorageException("cannot read the attributes of " + path, e);
    }
  }
}
