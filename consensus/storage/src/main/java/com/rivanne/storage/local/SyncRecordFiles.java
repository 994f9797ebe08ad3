package com.rivanne.storage.local;

import com.rivanne.storage.SyncRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps each node's {@link SyncRecord} from a file on tmpfs. The path of the node's data directory
 * follows the record, so that the files of deleted clusters can be recognized.
 */
final class SyncRecordFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SyncRecordFiles.class);
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");
  // An unreachable channel would be closed, which releases its lock.
  private static final List<FileChannel> LOCKED_FILES = new CopyOnWriteArrayList<>();

  private SyncRecordFiles() {}

  /** Returns the runtime directory of a systemd unit, or else that of POSIX shared memory. */
  static Path getDefaultParent() {
    return Path.of(System.getenv().getOrDefault("RUNTIME_DIRECTORY", "/dev/shm"));
  }

  /**
   * Locks the record {@code name} until this process ends. If that fails, returns a transient one,
   * with which the node restarts as it does after a reboot. Call it once in a process.
   */
  static SyncRecord openRecord(Path parent, String name, Path dataDirectory) {
    try {
      Path directory = openPrivateDirectory(parent);
      deleteOrphanedFiles(directory);
      return new SyncRecord(mapFile(directory.resolve(name), dataDirectory), new SecureRandom());
    } catch (IOException e) {
      LOGGER.warn("After a restart, this node votes only once it has caught up: {}", e.toString());
      return SyncRecord.createTransient(new SecureRandom());
    }
  }

  private static Path openPrivateDirectory(Path parent) throws IOException {
    // A backup of any other file system could restore the record together with the disk.
    if (!Files.getFileStore(parent).type().equals("tmpfs")) {
      throw new IOException(parent + " is not on tmpfs");
    }
    int userId = (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = parent.resolve("rivanne-sync-" + userId);
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (FileAlreadyExistsException e) {
      if (!Files.getPosixFilePermissions(directory, LinkOption.NOFOLLOW_LINKS).equals(OWNER_ONLY)
          || (int) Files.getAttribute(directory, "unix:uid") != userId) {
        throw new IOException(directory + " must be a directory of this user with mode 700", e);
      }
    }
    return directory;
  }

  private static void deleteOrphanedFiles(Path directory) throws IOException {
    for (Path file : FileStatus.listEntries(directory)) {
      try {
        byte[] content = Files.readAllBytes(file);
        int pathBytes = content.length - SyncRecord.BYTES;
        if (pathBytes > 0
            && Files.notExists(
                Path.of(
                    new String(content, SyncRecord.BYTES, pathBytes, StandardCharsets.UTF_8)))) {
          Files.delete(file);
        }
      } catch (NoSuchFileException e) {
        LOGGER.debug("Another node has deleted {}", file, e);
      }
    }
  }

  private static ByteBuffer mapFile(Path path, Path dataDirectory) throws IOException {
    FileChannel file =
        FileChannel.open(
            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    // Two processes that shared a record could both continue one boot.
    if (file.tryLock() == null) {
      file.close();
      throw new IOException("another process holds " + path);
    }
    LOCKED_FILES.add(file);
    ByteBuffer owner = StandardCharsets.UTF_8.encode(dataDirectory.toString());
    // The write allocates the page, so a full tmpfs fails here and not in a store to the mapping.
    file.truncate(SyncRecord.BYTES + file.write(owner, SyncRecord.BYTES));
    return file.map(FileChannel.MapMode.READ_WRITE, 0, SyncRecord.BYTES);
  }
}
