package com.rivanne.storage.local;

import java.io.File;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The slow disk of {@code fault-test}, which has no privileges to slow a device. If {@link
 * #FILE_PROPERTY} names a file, each write-through write takes a millisecond for each of its bytes.
 * In that name, {@code %p} stands for the process ID. It tests the reaction to a slow disk, and is
 * off by default because it only adds latency. Set it only for a node under test; see
 * journal/decisions/consensus/slow-nodes.md.
 */
public final class InjectedSyncDelay {
  public static final String FILE_PROPERTY = "rivanne.syncDelayFile";

  private static final @Nullable String PATH = findPath();

  private InjectedSyncDelay() {}

  static void delaySync() {
    if (PATH != null) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(new File(PATH).length()));
    }
  }

  private static @Nullable String findPath() {
    String pattern = System.getProperty(FILE_PROPERTY);
    return pattern == null
        ? null
        : pattern.replace("%p", Long.toString(ProcessHandle.current().pid()));
  }
}
