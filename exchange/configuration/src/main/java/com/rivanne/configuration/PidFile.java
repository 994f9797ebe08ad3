package com.rivanne.configuration;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.rivanne.console.CommandException;
import com.rivanne.storage.local.FileCreation;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * Names a node's running process. The process holds locks on the file, which the kernel releases
 * when it ends, so a stale or reused process ID is never taken for the node.
 */
public final class PidFile {
  // Excludes a second process. Readers never test it, so they cannot make a start fail.
  private static final long OWNER_LOCK_OFFSET = 0;
  // Taken once the file holds the owner's process ID.
  private static final long RUNNING_LOCK_OFFSET = 1;

  private PidFile() {}

  /** Makes this process the only one of the node, until the result is closed. */
  public static Closeable acquireOwnership(ClusterDirectory directory, String nodeName)
      throws IOException {
    DurableFiles.createDirectories(directory.getNodeDirectory(nodeName));
    FileChannel channel =
        FileChannel.open(FileCreation.createFile(directory.getPidFile(nodeName)), WRITE);
    if (channel.tryLock(OWNER_LOCK_OFFSET, 1, false) == null) {
      channel.close();
      throw new CommandException(nodeName + " is already running");
    }
    // Overwriting, unlike truncating first, needs no new block on a full disk.
    channel.truncate(
        channel.write(StandardCharsets.US_ASCII.encode(ProcessHandle.current().pid() + "\n")));
    channel.lock(RUNNING_LOCK_OFFSET, 1, false);
    return channel;
  }

  /** Returns the node's process ID, if it is running. A JVM may hold only one lock on a region. */
  public static synchronized OptionalLong findProcessId(
      ClusterDirectory directory, String nodeName) {
    Path file = directory.getPidFile(nodeName);
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(RUNNING_LOCK_OFFSET, 1, true) == null
          ? OptionalLong.of(Long.parseLong(Files.readString(file).strip()))
          : OptionalLong.empty();
    } catch (NoSuchFileException exception) {
      return OptionalLong.empty();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
