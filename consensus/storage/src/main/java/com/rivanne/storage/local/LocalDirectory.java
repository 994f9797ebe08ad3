package com.rivanne.storage.local;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.SyncRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A directory of the operating system's file system. */
public final class LocalDirectory implements Directory {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDirectory.class);
  static final int BLOCK_BYTES = 4096;

  private final Path path;

  private final boolean isReadOnly;
  private final @Nullable String syncRecordName;

  private LocalDirectory(Path path) {
    this(path, /* isReadOnly= */ false, null);
  }

  private LocalDirectory(Path path, boolean isReadOnly, @Nullable String syncRecordName) {
    this.syncRecordName = syncRecordName;
    this.path = path;
    this.isReadOnly = isReadOnly;
  }

  /**
   * Opens an existing directory whose files are only read, and so may be write-protected. Its
   * {@link #openSubdirectory} neither creates nor syncs a directory.
   */
  public static Directory openForReading(Path path) {
    return new LocalDirectory(path.toAbsolutePath().normalize(), /* isReadOnly= */ true, null);
  }

  /** Opens {@code path}, durably creating it and its missing ancestors. */
  public static Directory open(Path path) {
    Path absolutePath = path.toAbsolutePath().normalize();
    Path parent = absolutePath.getParent();
    if (parent == null || Files.isDirectory(absolutePath)) {
      return new LocalDirectory(absolutePath);
    }
    return open(parent).openSubdirectory(absolutePath.getFileName().toString());
  }

  /** As {@link #open}, with the machine's {@link SyncRecord} of {@code syncRecordName}. */
  public static Directory openForNode(Path path, String syncRecordName) {
    open(path);
    return new LocalDirectory(
        path.toAbsolutePath().normalize(), /* isReadOnly= */ false, syncRecordName);
  }

  @Override
  public SyncRecord openSyncRecord() {
    return syncRecordName == null
        ? SyncRecord.createTransient(new SecureRandom())
        : SyncRecordSegments.openRecord(syncRecordName, path);
  }

  @Override
  public Directory openSubdirectory(String name) {
    Path subdirectory = resolveName(name);
    if (isReadOnly) {
      return openForReading(subdirectory);
    }
    try {
      SpaceRetry.runOperation(subdirectory, () -> FileCreation.createDirectory(subdirectory));
    } catch (IOException e) {
      throw new StorageException("cannot create directory " + subdirectory, e);
    }
    sync();
    return new LocalDirectory(subdirectory);
  }

  @Override
  public StorageFile createFile(String name) {
    Path file = resolveName(name);
    try {
      SpaceRetry.runOperation(file, () -> FileCreation.createFile(file));
    } catch (IOException e) {
      throw new StorageException("cannot create " + file, e);
    }
    return openWithOptions(name, TRUNCATE_EXISTING, READ, WRITE);
  }

  @Override
  public StorageFile openFile(String name) {
    return isReadOnly ? openWithOptions(name, READ) : openWithOptions(name, READ, WRITE);
  }

  @Override
  public StorageFile openWriteThroughFile(String name) {
    try {
      // FileChannel aligns direct I/O to the file store's block size.
      if (BLOCK_BYTES % Files.getFileStore(path).getBlockSize() == 0) {
        return openWithOptions(name, WRITE, DSYNC, getDirectOption());
      }
    } catch (IOException
        | ReflectiveOperationException
        | StorageException
        | UnsupportedOperationException e) {
      LOGGER.debug("Direct I/O is unavailable in {}", path, e);
    }
    return openWithOptions(name, WRITE, DSYNC);
  }

  @Override
  public int getBlockBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public boolean hasSubdirectory(String name) {
    return FileStatus.isDirectory(resolveName(name));
  }

  @Override
  public boolean hasFile(String name) {
    return FileStatus.exists(resolveName(name));
  }

  @Override
  public List<String> listFiles() {
    try (Stream<Path> entries = Files.list(path)) {
      return entries
          .filter(FileStatus::isRegularFile)
          .map(entry -> entry.getFileName().toString())
          .sorted()
          .toList();
    } catch (IOException | UncheckedIOException e) {
      throw new StorageException("cannot list " + path, e);
    }
  }

  @Override
  public void renameFile(String sourceName, String targetName) {
    Path source = resolveName(sourceName);
    try {
      SpaceRetry.runOperation(
          source,
          () -> Files.move(source, resolveName(targetName), StandardCopyOption.ATOMIC_MOVE));
    } catch (IOException e) {
      throw new StorageException("cannot rename " + source, e);
    }
  }

  @Override
  public void deleteFile(String name) {
    try {
      Files.deleteIfExists(resolveName(name));
    } catch (IOException e) {
      throw new StorageException("cannot delete " + resolveName(name), e);
    }
  }

  @Override
  public void sync() {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    } catch (IOException e) {
      throw new StorageException("cannot sync " + path, e);
    }
  }

  @Override
  public long getUsableBytes() {
    return FileStatus.getUsableBytes(path);
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private StorageFile openWithOptions(String name, OpenOption... options) {
    Path file = resolveName(name);
    try {
      FileChannel channel = SpaceRetry.runOperation(file, () -> FileChannel.open(file, options));
      return new LocalFile(file, channel, List.of(options).contains(DSYNC));
    } catch (NoSuchFileException e) {
      throw new CorruptDataException(name, e.getFile() + " does not exist");
    } catch (IOException e) {
      throw new StorageException("cannot open " + file, e);
    }
  }

  /** A direct reference to this exported constant draws a javac warning that cannot be muted. */
  private static OpenOption getDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  /** Names also arrive in peers' manifests, so they must not escape this directory. */
  private Path resolveName(String name) {
    Path resolved = path.resolve(name);
    if (name.equals("..") || !path.equals(resolved.getParent())) {
      throw new IllegalArgumentException("name '" + name + "' is not a single path element");
    }
    return resolved;
  }
}
