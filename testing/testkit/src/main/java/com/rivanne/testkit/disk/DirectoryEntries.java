package com.rivanne.testkit.disk;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** The names in a directory: the visible ones, the durable ones, and the changes between them. */
final class DirectoryEntries {
  private final SortedMap<String, Inode> visible = new TreeMap<>();
  private final SortedMap<String, Inode> durable = new TreeMap<>();
  private final List<Consumer<Map<String, Inode>>> unsyncedChanges = new ArrayList<>();

  SortedMap<String, Inode> getFiles() {
    return Collections.unmodifiableSortedMap(visible);
  }

  /** Applies a change that a power loss keeps or drops as a whole. */
  void applyChange(Consumer<Map<String, Inode>> change) {
    change.accept(visible);
    unsyncedChanges.add(change);
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.accept(durable));
    unsyncedChanges.clear();
  }

  void losePower(RandomGenerator random) {
    unsyncedChanges.removeIf(_ -> random.nextBoolean());
    sync();
    visible.clear();
    visible.putAll(durable);
    visible.values().forEach(inode -> inode.losePower(random));
  }
}
