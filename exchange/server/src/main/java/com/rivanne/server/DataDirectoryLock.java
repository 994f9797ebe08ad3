package com.rivanne.server;

import com.rivanne.console.CommandException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.local.LocalDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Keeps a second process out of a data directory. {@link PidFile} cannot, when two cluster
 * directories link to one data directory. The kernel releases the lock when the process ends.
 */
final class DataDirectoryLock {
  private static final String FILE_NAME = "lock";

  private DataDirectoryLock() {}

  /** Locks {@code dataDirectory}, which is created if necessary, until the result is closed. */
  static Closeable acquireLock(Path dataDirectory) throws IOException {
    Directory directory = LocalDirectory.open(dataDirectory);
    if (!directory.hasFile(FILE_NAME)) {
      try (StorageFile file = directory.createFile(FILE_NAME)) {
        new FileFormat("RVLK", 1).writeHeader(file);
      }
    }
    FileChannel channel =
        FileChannel.open(dataDirectory.resolve(FILE_NAME), StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new CommandException("another process is using the data directory " + dataDirectory);
    }
    return channel;
  }
}
