package com.rivanne.storage.wal;

import com.rivanne.codec.ByteReader;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.SyncRecord;
import com.rivanne.storage.wal.SegmentReader.Batch;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log at start-up: finds the last batch, checks that only a torn write can follow it, and
 * replays the unbroken sequence of batches from the first live one that it names.
 *
 * <p>It frees entries at their release, so it needs no more memory for them than the running node
 * did.
 *
 * <table>
 *   <caption>Torn writes and damage</caption>
 *   <tr><th>Finding<th>Verdict
 *   <tr><td>The next batch is invalid, and no later header exists<td>Torn write. It is
 *       overwritten.
 *   <tr><td>A later header exists<td>Damage
 *   <tr><td>A live batch is missing or invalid<td>Damage
 *   <tr><td>A read fails in a live batch, in the first batch of any segment, or where the next
 *       batch would start<td>Damage
 *   <tr><td>A read fails after that position<td>The block is overwritten with zeros at once.
 *   <tr><td>A read fails in the rest of a spare segment, which is read in the background before
 *       its reuse<td>The segment is deleted.
 *   <tr><td>The segment for the next batch is missing or too short<td>Damage
 * </table>
 *
 * <p>If a sync fails meanwhile, it leaves the file {@code wal/sync-failed}, and the next start
 * writes the last batch again.
 *
 * <p>A batch whose sync failed may have extended the segment for the next batch, to a length that
 * no later sync stores. Recovery makes that length durable, because a header names it when the
 * segment is reused, and a shorter file is damage.
 */
final class WalRecovery {
  private final SegmentFiles files;
  private final LiveSegments liveSegments;
  private final List<Segment> spareSegments;
  private final NavigableMap<Long, Segment> segmentsByFirstSequence = new TreeMap<>();
  private final SortedMap<Integer, RecoveredGroup> groups = new TreeMap<>();
  private @Nullable LogTail tail;
  private @Nullable String owner;
  private long lineageId = SyncRecord.NO_LINEAGE;

  private WalRecovery(SegmentFiles files, WalConfig config) {
    this.files = files;
    this.liveSegments = new LiveSegments(config);
    this.spareSegments = files.listSegments();
  }

  /** Throws {@link CorruptDataException} if a batch that was provably durable is unreadable. */
  static WalRecovery recoverLog(SegmentFiles files, WalConfig config) {
    WalRecovery recovery = new WalRecovery(files, config);
    recovery.readFirstSequences();
    if (recovery.segmentsByFirstSequence.isEmpty()) {
      for (Segment segment : recovery.spareSegments) {
        recovery.verifyEndOfLog(new LogTail(segment, 0, LogTail.FIRST_SEQUENCE));
      }
    } else {
      recovery.replayLog();
    }
    if (files.hasFailedSyncMarker()) {
      files.deleteFailedSyncMarker();
    }
    return recovery;
  }

  LiveSegments getLiveSegments() {
    return liveSegments;
  }

  List<Segment> getSpareSegments() {
    return spareSegments;
  }

  SortedMap<Integer, RecoveredGroup> getGroups() {
    return groups;
  }

  @Nullable String getOwner() {
    return owner;
  }

  long getLineageId() {
    return lineageId;
  }

  /** Returns the location of the next batch, or null if the log has none yet. */
  @Nullable LogTail getTail() {
    return tail;
  }

  private void readFirstSequences() {
    for (Segment segment : spareSegments) {
      try (SegmentReader reader = new SegmentReader(files, segment)) {
        // The last write of a killed process can be readable without being durable.
        reader.syncFile();
        // Its scrubber may have cached a block that a direct write was replacing. After a failed
        // sync, the cache instead holds the batch that replayLog writes again.
        if (!files.hasFailedSyncMarker()) {
          reader.evictFile();
        }
        Batch firstBatch = reader.readBatch(0);
        if (firstBatch != null) {
          segmentsByFirstSequence.put(firstBatch.header().sequence(), segment);
        }
      }
    }
  }

  private void replayLog() {
    Segment newestSegment = segmentsByFirstSequence.lastEntry().getValue();
    Batch lastBatch = visitBatches(newestSegment, _ -> {});
    verifyEndOfLog(lastBatch.next());
    if (files.hasFailedSyncMarker()) {
      try (SegmentReader reader = new SegmentReader(files, newestSegment)) {
        reader.rewriteBatch(lastBatch);
      }
    }
    long sequence = lastBatch.header().firstLiveSequence();
    Segment referringSegment = newestSegment;
    while (sequence <= lastBatch.header().sequence()) {
      Segment segment = segmentsByFirstSequence.get(sequence);
      if (segment == null) {
        throw new CorruptDataException(
            SegmentFiles.getFileName(referringSegment),
            "it refers to batch " + sequence + ", which is missing or unreadable");
      }
      removeSpare(segment);
      liveSegments.addSegment(segment, sequence);
      sequence = visitBatches(segment, this::replayBatch).next().sequence();
      referringSegment = segment;
    }
    tail = lastBatch.next();
    removeSpare(tail.segment());
    try (SegmentReader reader = new SegmentReader(files, tail.segment())) {
      reader.persistExtension(tail.position());
    }
  }

  /** Visits the consecutive batches at the start of {@code segment} and returns the last. */
  private Batch visitBatches(Segment segment, Consumer<Batch> visitor) {
    try (SegmentReader reader = new SegmentReader(files, segment)) {
      Batch lastBatch = null;
      for (Batch batch = reader.readBatch(0); batch != null; batch = reader.readSuccessor(batch)) {
        visitor.accept(batch);
        lastBatch = batch;
      }
      if (lastBatch == null) {
        throw new CorruptDataException(
            SegmentFiles.getFileName(segment), "the first batch became unreadable");
      }
      return lastBatch;
    }
  }

  private void replayBatch(Batch batch) {
    ByteReader reader = new ByteReader(batch.body());
    while (reader.hasRemaining()) {
      WalRecord record = WalRecord.readFrom(reader);
      liveSegments.applyRecord(record);
      if (record.type() == WalRecord.Type.OWNER) {
        owner = new String(record.payload(), StandardCharsets.UTF_8);
      } else if (record.type() == WalRecord.Type.LINEAGE) {
        lineageId = record.index();
      } else {
        groups.computeIfAbsent(record.groupId(), _ -> new RecoveredGroup()).applyRecord(record);
      }
    }
  }

  private void verifyEndOfLog(LogTail end) {
    try (SegmentReader reader = new SegmentReader(files, end.segment())) {
      reader.verifyNoBatchAfter(end.sequence(), end.position());
    }
  }

  private void removeSpare(Segment segment) {
    spareSegments.removeIf(spare -> spare.number() == segment.number());
  }
}
