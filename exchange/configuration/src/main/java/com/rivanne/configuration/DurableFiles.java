package com.rivanne.configuration;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.rivanne.storage.local.FileStatus;
import com.rivanne.storage.local.LocalDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;

/** Atomic file changes that survive a power loss. All paths are absolute. */
public final class DurableFiles {
  // A file lock belongs to the process, and a second thread that requests it gets an exception.
  private static final ReentrantLock THREAD_LOCK = new ReentrantLock();

  private DurableFiles() {}

  public static void writeFile(Path file, String content, FileAttribute<?>... attributes)
      throws IOException {
    writeFile(file, content.getBytes(StandardCharsets.UTF_8), attributes);
  }

  private static void writeFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    Files.deleteIfExists(temporary);
    try (OutputStream output =
        Channels.newOutputStream(
            Files.newByteChannel(temporary, Set.of(CREATE_NEW, WRITE, SYNC), attributes))) {
      output.write(content);
    }
    moveFile(temporary, file);
  }

  /** Writes a file that only its owner can read, and creates its directory likewise. */
  public static void writePrivateFile(Path file, String content) throws IOException {
    writePrivateFile(file, content.getBytes(StandardCharsets.UTF_8));
  }

  public static void writePrivateFile(Path file, byte[] content) throws IOException {
    createPrivateDirectories(getParent(file));
    writeFile(file, content, parsePermissions("rw-------"));
  }

  /** Creates {@code directory} and its missing ancestors, and returns it. */
  public static Path createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!FileStatus.isDirectory(directory)) {
      Path parent = createDirectories(getParent(directory), attributes);
      Files.createDirectories(directory, attributes);
      LocalDirectory.open(parent).sync();
    }
    return directory;
  }

  /** As {@link #createDirectories}, with access only for the owner. */
  public static void createPrivateDirectories(Path directory) throws IOException {
    createDirectories(directory, parsePermissions("rwx------"));
  }

  /**
   * Syncs {@code directory}, everything in it, and its entry in its parent. Skips what this user
   * cannot read, such as {@code lost+found}.
   */
  public static void syncTree(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.filter(Files::isReadable).toList()) {
        if (FileStatus.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          syncTree(entry);
        } else if (FileStatus.isRegularFile(entry)) {
          syncPath(entry);
        }
      }
    }
    syncPath(directory);
    if (Files.isReadable(getParent(directory))) {
      syncPath(getParent(directory));
    }
  }

  public static void moveFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    LocalDirectory.open(getParent(target)).sync();
  }

  public static void deleteFile(Path file) throws IOException {
    if (Files.deleteIfExists(file)) {
      LocalDirectory.open(getParent(file)).sync();
    }
  }

  /** Waits for a lock that excludes other threads and processes until this thread closes it. */
  public static Closeable lockDirectory(Path directory) throws IOException {
    THREAD_LOCK.lock();
    try {
      FileChannel channel =
          FileChannel.open(
              directory.resolve(".lock"), Set.of(CREATE, WRITE), parsePermissions("rw-------"));
      channel.lock();
      return () -> {
        try {
          channel.close();
        } finally {
          THREAD_LOCK.unlock();
        }
      };
    } catch (IOException | RuntimeException exception) {
      THREAD_LOCK.unlock();
      throw exception;
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static Path getParent(Path file) {
    return Objects.requireNonNull(file.getParent());
  }

  private static FileAttribute<?> parsePermissions(String permissions) {
    return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
  }
}
