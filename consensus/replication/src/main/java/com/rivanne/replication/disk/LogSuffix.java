package com.rivanne.replication.disk;

import com.rivanne.raft.Entry;
import java.util.List;

/** All of a group's {@code entries} after the snapshot at {@code snapshotIndex}. */
public record LogSuffix(long snapshotIndex, List<Entry> entries) {
  public static final LogSuffix EMPTY = new LogSuffix(0, List.of());
}
