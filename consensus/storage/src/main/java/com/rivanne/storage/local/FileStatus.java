package com.rivanne.storage.local;

import com.rivanne.storage.StorageException;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Questions about paths. Where {@link Files} returns false after an I/O error, and thus makes a
 * file look absent, these methods throw {@link StorageException}.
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

  /** Returns the entries of {@code directory}, except the file system's {@code lost+found}. */
  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> !entry.endsWith("lost+found")).toList();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /**
   * Returns whether {@code path} is missing, or a directory with nothing but directories at any
   * depth, as new mounts are. Ignores {@code lost+found}.
   */
  public static boolean isMissingOrEmpty(Path path) throws IOException {
    if (!isDirectory(path)) {
      return !exists(path);
    }
    for (Path entry : listEntries(path)) {
      if (Files.isSymbolicLink(entry) || !isMissingOrEmpty(entry)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the free space of the file system of {@code path}: {@link Long#MAX_VALUE} if that has
   * no size, as ramfs, and 0 if {@code path} is inaccessible.
   */
  public static long getUsableBytes(Path path) {
    File file = path.toFile();
    long usableBytes = file.getUsableSpace();
    return usableBytes == 0 && file.getTotalSpace() == 0 && file.exists()
        ? Long.MAX_VALUE
        : usableBytes;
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
