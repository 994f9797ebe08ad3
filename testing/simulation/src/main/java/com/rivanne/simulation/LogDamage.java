package com.rivanne.simulation;

import com.rivanne.node.NodeSettings;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.storage.wal.WriteAheadLog;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.List;
import java.util.Objects;

/** A flipped bit in the write-ahead log of a running node, until the node has replaced the log. */
final class LogDamage {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private final MemoryDisk disk;
  private boolean present;

  LogDamage(MemoryDisk disk) {
    this.disk = disk;
  }

  /** Flips a bit that a start would report, and returns false if a few attempts find none. */
  boolean tryFlipBit(Choices choices) {
    List<String> paths = disk.listPaths().stream().filter(path -> path.endsWith(".wal")).toList();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !isPresent(); attempt++) {
      MemoryDisk copy = copyDisk();
      String path = choices.pickOne(paths);
      int length = Objects.requireNonNull(copy.captureImage().contentsByPath().get(path)).length;
      if (length > 0) {
        int position = choices.drawInt(0, length - 1);
        copy.flipBit(path, position);
        if (reportsDamageAtStart(copy)) {
          disk.flipBit(path, position);
          present = true;
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether the damage would still cost the node its log at a start. */
  boolean isPresent() {
    present = present && reportsDamageAtStart(copyDisk());
    return present;
  }

  private MemoryDisk copyDisk() {
    MemoryDisk copy = new MemoryDisk(0);
    copy.restoreImage(disk.captureImage());
    return copy;
  }

  private static boolean reportsDamageAtStart(MemoryDisk copy) {
    WalConfig config = NodeSettings.SMALL.replication().wal();
    return WriteAheadLog.open(copy.getRoot().openSubdirectory("wal"), config, _ -> {}, _ -> {})
            .damage()
        != null;
  }
}
