package com.rivanne.testkit.disk;

import com.rivanne.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** The contents of a file: what reads return, what is durable, and the changes between the two. */
final class Inode {
  private final ByteWriter visible = new ByteWriter();
  private final ByteWriter durable = new ByteWriter();
  private final List<Change> unsyncedChanges = new ArrayList<>();
  private final NavigableSet<Integer> unreadablePositions = new TreeSet<>();
  private boolean hasAbandonedChanges;

  int getLength() {
    return visible.getLength();
  }

  byte[] copyBytes() {
    return visible.toByteArray();
  }

  void read(int position, byte[] target, int offset, int length) {
    System.arraycopy(visible.getArray(), position, target, offset, length);
  }

  void write(int position, byte[] bytes) {
    applyChange(new Write(position, bytes));
    unreadablePositions.subSet(position, position + bytes.length).clear();
  }

  void truncate(int length) {
    if (length < getLength()) {
      applyChange(new Truncation(length));
      unreadablePositions.tailSet(length).clear();
    }
  }

  void markUnreadable(int position) {
    unreadablePositions.add(position);
  }

  boolean isReadable(int position, int length) {
    return unreadablePositions.subSet(position, position + length).isEmpty();
  }

  /**
   * Returns whether a change that starts or ends at {@code position} splits an unreadable block.
   */
  boolean splitsUnreadableBlock(int position) {
    int offset = position % MemoryDisk.BLOCK_BYTES;
    return offset > 0 && !isReadable(position - offset, MemoryDisk.BLOCK_BYTES);
  }

  void sync() {
    unsyncedChanges.forEach(change -> change.applyTo(durable));
    unsyncedChanges.clear();
  }

  /** As on Linux after a failed fsync: the changes stay readable, but no later sync writes them. */
  void abandonUnsyncedChanges() {
    unsyncedChanges.clear();
    hasAbandonedChanges = true;
  }

  /** Makes reads before {@code endPosition} forget abandoned changes. The length stays. */
  void evictPrefix(long endPosition) {
    if (hasAbandonedChanges && unsyncedChanges.isEmpty()) {
      int length = (int) Math.min(endPosition, getLength());
      new Write(0, Arrays.copyOf(durable.toByteArray(), length)).applyTo(visible);
    }
  }

  /** Keeps, tears or drops each unsynced change. */
  void losePower(RandomGenerator random) {
    for (Change change : unsyncedChanges) {
      if (random.nextInt(3) == 0) {
        change.applyTo(durable);
      } else if (change instanceof Write write && random.nextBoolean()) {
        write.applyTornTo(durable, random);
      }
    }
    unsyncedChanges.clear();
    visible.clear();
    visible.writeBytes(durable);
    // As in truncate: no read can find a position beyond the end, so it must not fail a change.
    unreadablePositions.tailSet(getLength()).clear();
  }

  void flipBit(int position, int bitIndex) {
    for (ByteWriter contents : List.of(visible, durable)) {
      if (position < contents.getLength()) {
        contents.getArray()[position] ^= (byte) (1 << bitIndex);
      }
    }
  }

  private void applyChange(Change change) {
    change.applyTo(visible);
    unsyncedChanges.add(change);
  }

  private sealed interface Change {
    void applyTo(ByteWriter contents);
  }

  private record Truncation(int length) implements Change {
    @Override
    public void applyTo(ByteWriter contents) {
      contents.truncate(Math.min(length, contents.getLength()));
    }
  }

  private record Write(int position, byte[] bytes) implements Change {
    @Override
    public void applyTo(ByteWriter contents) {
      int endPosition = position + bytes.length;
      if (endPosition > contents.getLength()) {
        int oldLength = contents.reserveBytes(endPosition - contents.getLength());
        Arrays.fill(contents.getArray(), oldLength, endPosition, (byte) 0);
      }
      System.arraycopy(bytes, 0, contents.getArray(), position, bytes.length);
    }

    /** Each block of the written range ends up old, new or garbage. */
    void applyTornTo(ByteWriter contents, RandomGenerator random) {
      for (int offset = 0; offset < bytes.length; offset += MemoryDisk.BLOCK_BYTES) {
        if (random.nextInt(3) > 0) {
          int endOffset = Math.min(offset + MemoryDisk.BLOCK_BYTES, bytes.length);
          byte[] block = Arrays.copyOfRange(bytes, offset, endOffset);
          if (random.nextInt(4) == 0) {
            random.nextBytes(block);
          }
          new Write(position + offset, block).applyTo(contents);
        }
      }
    }
  }
}
