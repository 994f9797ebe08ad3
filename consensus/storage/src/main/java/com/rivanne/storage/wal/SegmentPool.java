package com.rivanne.storage.wal;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spare segments, recycled or pre-written in the background. Called by the log's writer, which
 * never waits for the background worker, and by its scrubber.
 *
 * <p>Once three segments are live, further spares are pre-written until the directory has one
 * segment for every two groups, up to the budget. So an idle node stays small, and a burst
 * overwrites allocated blocks. {@link WalConfig#initialBytes} are pre-written at once.
 *
 * <p>The oldest segment is recycled once every group has released its entries in it. It is deleted
 * instead if the directory holds more than 1.5 times the budget plus the spares. When no spare is
 * ready, the writer continues in a sparse segment of a quarter of the length, which is slower. No
 * spare is pre-written that would leave less than its own length free.
 */
final class SegmentPool {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentPool.class);
  private static final int MIN_SPARE_COUNT = 2;
  // A sparse segment is slower to write, so it only bridges the time until a spare is ready.
  private static final int SPARSE_LENGTH_DIVISOR = 4;

  private final SegmentFiles files;
  private final int segmentBytes;
  private final long maxTotalBytes;
  private final Executor background;
  private final Queue<Segment> spares = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isReplenishing = new AtomicBoolean();
  private final Set<Integer> damagedNumbers = new HashSet<>();
  private volatile long targetSpareCount;

  SegmentPool(
      SegmentFiles files, WalConfig config, Executor background, List<Segment> recoveredSpares) {
    this.files = files;
    this.segmentBytes = config.segmentBytes();
    // The log overshoots its budget while snapshots are written. Keeping that many files avoids
    // deleting and pre-writing segments in every cycle.
    this.maxTotalBytes = config.budgetBytes() / 2 * 3 + (long) MIN_SPARE_COUNT * segmentBytes;
    this.background = background;
    recoveredSpares.forEach(spare -> background.execute(() -> admitRecoveredSpare(spare)));
  }

  /** Returns a segment whose name and length are durable. */
  Segment takeSegment() {
    for (Segment spare = spares.poll(); spare != null; spare = spares.poll()) {
      if (hasCompleteFile(spare)) {
        return spare;
      }
      deleteDamagedSegment(spare);
    }
    return files.createSparseSegment(Math.ceilDiv(segmentBytes, SPARSE_LENGTH_DIVISOR));
  }

  /** Makes {@link #recycleSegment} delete {@code segment}, which may have unreadable blocks. */
  void markDamaged(Segment segment) {
    damagedNumbers.add(segment.number());
  }

  List<Segment> listSpares() {
    return List.copyOf(spares);
  }

  /** Deletes {@code segment}, unless it is no spare any more. */
  boolean tryDeleteSpare(Segment segment) {
    boolean isSpare = spares.remove(segment);
    if (isSpare) {
      deleteDamagedSegment(segment);
    }
    return isSpare;
  }

  /** Keeps a released segment as a spare, unless it is damaged, legacy, short, or one too many. */
  void recycleSegment(Segment segment, long liveBytes) {
    long totalBytes = liveBytes + (long) spares.size() * segmentBytes + segment.length();
    if (damagedNumbers.remove(segment.number())) {
      deleteDamagedSegment(segment);
    } else if (!segment.isLegacy()
        && segment.length() >= segmentBytes
        && totalBytes <= maxTotalBytes) {
      spares.add(segment);
    } else {
      background.execute(() -> files.deleteSegment(segment));
    }
  }

  /** Pre-writes the minimum of spares, and further ones for {@code growthBytes}. */
  void replenishSpares(long growthBytes) {
    targetSpareCount = MIN_SPARE_COUNT + growthBytes / segmentBytes;
    if (spares.size() < targetSpareCount && isReplenishing.compareAndSet(false, true)) {
      background.execute(this::prewriteSpares);
    }
  }

  /** Returns false if the file is missing or too short. */
  private boolean hasCompleteFile(Segment segment) {
    try (var _ = new SegmentReader(files, segment)) {
      return true;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  private void deleteDamagedSegment(Segment segment) {
    background.execute(() -> files.deleteSegmentDurably(segment));
  }

  /** A log that ended just before an unreadable block would count as damaged. */
  private void admitRecoveredSpare(Segment spare) {
    if (!spare.isLegacy() && files.isReadable(spare)) {
      spares.add(spare);
    } else {
      files.deleteSegment(spare);
    }
  }

  private void prewriteSpares() {
    try {
      while (spares.size() < targetSpareCount) {
        spares.add(files.createPrewrittenSegment(segmentBytes));
      }
    } catch (StorageException e) {
      // No record is affected, and on a full disk the log can continue in recycled segments.
      LOGGER.warn("Cannot pre-write a WAL segment; retrying at the next roll: {}", e.getMessage());
    }
    isReplenishing.set(false);
  }
}
