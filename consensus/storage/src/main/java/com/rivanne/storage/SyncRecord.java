package com.rivanne.storage;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/**
 * The last batch that a node's write-ahead log has synced, in memory that outlives the process but
 * not a reboot. No backup of the disk contains it, so it tells a current disk from an old copy.
 * Used by one thread at a time, and by one process.
 *
 * <p>A <em>lineage</em> is a series of processes of which each found the log as complete as its
 * predecessor had left it. Its ID is random, and is also stored in the log.
 *
 * <p>A node keeps its <em>sync record</em> in shared memory ({@code SyncRecordSegments}). It holds
 * a random <em>lineage</em> ID, which the log also has, and the number of the last synced batch,
 * which the log's writer stores before it reports the sync. A start keeps the lineage if the log
 * has that ID and reaches that batch. Otherwise it draws a new one before any write. A process's
 * first batch holds only the lineage, because another copy of the log may end in an unrecorded
 * batch of that number.
 *
 * <p>A trusted replica stores its lineage in its hard state. If that is still the node's lineage at
 * a start, the replica resumes its boot, trusted and without a handshake, which is a restart as in
 * plain Raft. If the node has meanwhile run on another machine, a higher boot fences the resumed
 * boot, and it repeats its handshake. No quorum could fence a sole voter, so that never resumes. A
 * reboot, or a record that is missing, unreadable or in use by another process, only makes the
 * replicas suspect.
 */
public final class SyncRecord {
  public static final int BYTES = 2 * Long.BYTES;
  public static final long NO_LINEAGE = 0;

  private static final int LINEAGE_OFFSET = 0;
  private static final int SEQUENCE_OFFSET = Long.BYTES;

  private final ByteBuffer memory;
  private final RandomGenerator random;

  /** {@code memory} holds zeros, or the record of an earlier process. */
  public SyncRecord(ByteBuffer memory, RandomGenerator random) {
    this.memory = memory;
    this.random = random;
  }

  /** Returns a record that ends with this process. */
  public static SyncRecord createTransient(RandomGenerator random) {
    return new SyncRecord(ByteBuffer.allocate(BYTES), random);
  }

  /** Returns whether a log of {@code lineageId} through {@code lastSequence} lacks no batch. */
  public boolean isComplete(long lineageId, long lastSequence) {
    return lineageId != NO_LINEAGE
        && lineageId == memory.getLong(LINEAGE_OFFSET)
        && lastSequence >= memory.getLong(SEQUENCE_OFFSET);
  }

  /** Returns a new ID, after which no existing log is complete. */
  public long startLineage() {
    long lineageId = random.nextLong(1, Long.MAX_VALUE);
    memory.putLong(LINEAGE_OFFSET, lineageId);
    return lineageId;
  }

  /** Call after the batch is durable, and before anything relies on that. */
  public void recordBatch(long sequence) {
    memory.putLong(SEQUENCE_OFFSET, sequence);
  }
}
