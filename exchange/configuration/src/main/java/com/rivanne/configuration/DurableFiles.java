package com.rivanne.configuration;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_READ;
import static java.nio.file.attribute.PosixFilePermission.OWNER_WRITE;

import com.rivanne.storage.local.FileCreation;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.storage.local.LocalDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.apache.commons.io.function.IOConsumer;

/** Atomic file changes that survive a power loss. All paths are absolute. */
public final class DurableFiles {
  public static final FileAttribute<?> PRIVATE_DIRECTORY = parsePermissions("rwx------");

  // A file lock belongs to the process, and a second thread that requests it gets an exception.
  private static final ReentrantLock THREAD_LOCK = new ReentrantLock();

  private DurableFiles() {}

  public static void writeFile(Path file, String content, FileAttribute<?>... attributes)
      throws IOException {
    writeFile(file, content.getBytes(StandardCharsets.UTF_8), attributes);
  }

  private static void writeFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    writeFile(file, output -> output.write(content), attributes);
  }

  /**
   * Replaces the contents of {@code file}, or of the file that it links to. An existing file keeps
   * its owner, group and permissions, so {@code attributes} apply only to a new one.
   */
  public static void writeFile(
      Path file, IOConsumer<OutputStream> content, FileAttribute<?>... attributes)
      throws IOException {
    Path target = FileCreation.resolveLinks(file);
    // Several cluster directories, each with its own lock, can link to one file.
    String suffix = target.equals(file) ? ".tmp" : "." + UUID.randomUUID() + ".tmp";
    Path temporary = target.resolveSibling(target.getFileName() + suffix);
    Files.deleteIfExists(temporary);
    try {
      try (FileChannel channel = createReplacement(target, temporary, attributes)) {
        content.accept(Channels.newOutputStream(channel));
        channel.force(true);
      }
      Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncPath(getParent(target));
  }

  private static FileChannel createReplacement(
      Path target, Path temporary, FileAttribute<?>... attributes) throws IOException {
    if (!FileStatus.exists(target)) {
      return FileChannel.open(
          FileCreation.createFile(temporary, attributes), WRITE, NOFOLLOW_LINKS);
    }
    // Copies the access control list too. Without the right to set the owner, it sets no group.
    Files.copy(target, temporary, StandardCopyOption.COPY_ATTRIBUTES, NOFOLLOW_LINKS);
    PosixFileAttributes original = Files.readAttributes(target, PosixFileAttributes.class);
    var view = Files.getFileAttributeView(temporary, PosixFileAttributeView.class, NOFOLLOW_LINKS);
    restoreGroupAndCheckReaders(target, original, view);
    if (!original.permissions().contains(OWNER_WRITE)) {
      view.setPermissions(Set.of(OWNER_READ, OWNER_WRITE));
    }
    FileChannel channel = FileChannel.open(temporary, WRITE, TRUNCATE_EXISTING, NOFOLLOW_LINKS);
    try {
      if (!view.readAttributes().permissions().equals(original.permissions())) {
        view.setPermissions(original.permissions());
      }
      return channel;
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
  }

  /** Only root can give a file away. Throws if a user could then no longer read {@code target}. */
  private static void restoreGroupAndCheckReaders(
      Path target, PosixFileAttributes original, PosixFileAttributeView replacement)
      throws IOException {
    boolean keepsReaders =
        replacement.getOwner().equals(original.owner()) || FileCreation.isOwnedByRoot(target);
    try {
      replacement.setGroup(original.group());
    } catch (FileSystemException _) {
      keepsReaders &= !original.permissions().contains(GROUP_READ);
    }
    if (!keepsReaders && !original.permissions().contains(OTHERS_READ)) {
      throw new IOException(
          "cannot keep owner %s and group %s of %s; repeat the command as root"
              .formatted(original.owner(), original.group(), target));
    }
  }

  /** Writes a file that only its owner can read, and creates its directory likewise. */
  public static void writePrivateFile(Path file, String content) throws IOException {
    writePrivateFile(file, content.getBytes(StandardCharsets.UTF_8));
  }

  public static void writePrivateFile(Path file, byte[] content) throws IOException {
    createDirectories(getParent(file), PRIVATE_DIRECTORY);
    writeFile(file, content, parsePermissions("rw-------"));
  }

  /** Creates {@code directory} and its missing ancestors, and returns it. */
  public static Path createDirectories(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!FileStatus.isDirectory(directory)) {
      Path parent = createDirectories(getParent(directory), attributes);
      FileCreation.createDirectory(directory, attributes);
      LocalDirectory.open(parent).sync();
    }
    return directory;
  }

  /**
   * As {@link #createDirectories}, for the top of a cluster or backup. It belongs to this process's
   * user, so that root's keys do not go to the owner of the parent.
   */
  public static Path createTopDirectory(Path directory, FileAttribute<?>... attributes)
      throws IOException {
    if (!FileStatus.isDirectory(directory)) {
      Path parent = createTopDirectory(getParent(directory), attributes);
      Files.createDirectories(directory, attributes);
      syncPath(parent);
    }
    return directory;
  }

  /**
   * Syncs {@code directory}, everything in it, and its entry in its parent. Skips what this user
   * cannot read, such as {@code lost+found}.
   */
  public static void syncTree(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      for (Path entry : entries.filter(Files::isReadable).toList()) {
        if (FileStatus.isDirectory(entry, NOFOLLOW_LINKS)) {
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
              FileCreation.createFile(directory.resolve(".lock"), parsePermissions("rw-------")),
              WRITE);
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
