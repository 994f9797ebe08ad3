package com.rivanne.fix.orders;

import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Runs the tasks of each shard in the order in which their entries were added, although the tasks
 * become known in any order. Owned by the event loop.
 */
final class ShardQueues {
  private final List<LinkedHashSet<Entry>> queuesByShard;
  private final BitSet drainingShards = new BitSet();
  private long nextIndex;

  ShardQueues(int shardCount) {
    queuesByShard = Stream.generate(LinkedHashSet<Entry>::new).limit(shardCount).toList();
  }

  /** Adds an entry that blocks the later ones of {@code shard} until its task has run. */
  Entry addEntry(int shard) {
    Entry entry = new Entry(shard, nextIndex++);
    queuesByShard.get(shard).add(entry);
    return entry;
  }

  int countEntries(int shard) {
    return queuesByShard.get(shard).size();
  }

  boolean isEmpty() {
    return queuesByShard.stream().allMatch(LinkedHashSet::isEmpty);
  }

  void drainQueue(int shard) {
    if (drainingShards.get(shard)) {
      return;
    }
    drainingShards.set(shard);
    try {
      LinkedHashSet<Entry> queue = queuesByShard.get(shard);
      while (!queue.isEmpty() && queue.getFirst().task.getAsBoolean()) {
        queue.removeFirst();
      }
    } finally {
      drainingShards.clear(shard);
    }
  }

  /** A position in a shard's queue. */
  final class Entry {
    private final int shard;
    private final long index;
    private BooleanSupplier task = () -> false;

    private Entry(int shard, long index) {
      this.shard = shard;
      this.index = index;
    }

    int getShard() {
      return shard;
    }

    boolean isBefore(Entry other) {
      return shard == other.shard && index < other.index;
    }

    boolean hasPredecessor() {
      LinkedHashSet<Entry> queue = queuesByShard.get(shard);
      return !queue.isEmpty() && queue.getFirst().isBefore(this);
    }

    /** Removes an entry that has no task, without waiting for the earlier ones. */
    void removeEntry() {
      queuesByShard.get(shard).remove(this);
      drainQueue(shard);
    }

    /** Runs {@code action} once, after the tasks of all earlier entries. */
    void runInOrder(Runnable action) {
      attemptInOrder(
          () -> {
            action.run();
            return true;
          });
    }

    /** As {@link #runInOrder}, but each drain repeats {@code attempt} until it returns true. */
    void attemptInOrder(BooleanSupplier attempt) {
      task = attempt;
      drainQueue(shard);
    }
  }
}
