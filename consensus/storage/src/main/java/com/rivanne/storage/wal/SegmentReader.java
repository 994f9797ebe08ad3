package com.rivanne.storage.wal;

import com.rivanne.storage.Checksums;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the batches of one segment for recovery or scrubbing. */
final class SegmentReader implements AutoCloseable {
  // A million batches per second for 50 days.
  private static final long MAX_LEGACY_SEQUENCE = 1L << 42;

  private final SegmentFiles files;
  private final Segment segment;
  private final BatchLayout layout;
  private final StorageFile file;

  /** Throws {@link CorruptDataException} if the file is missing or shorter than {@code segment}. */
  SegmentReader(SegmentFiles files, Segment segment) {
    this.files = files;
    this.segment = segment;
    this.layout = BatchLayout.forSegment(segment, files.getBlockBytes());
    this.file = files.openForReading(segment);
    long length = file.getLength();
    if (length < segment.length()) {
      file.close();
      throw new CorruptDataException(
          file.getName(), "length is " + length + ", expected at least " + segment.length());
    }
  }

  /** Returns the batch at {@code position}, or null if it fails a checksum. */
  @Nullable Batch readBatch(long position) {
    BatchHeader header = BatchHeader.readFrom(file, segment, position);
    return header == null ? null : readBody(position, header);
  }

  /** Returns the batch at {@code location}, or throws {@link CorruptDataException}. */
  Batch readDurableBatch(LogTail location) {
    Batch batch = readBatch(location.position());
    if (batch == null || batch.header().sequence() != location.sequence()) {
      throw new CorruptDataException(
          file.getName(),
          "no valid batch " + location.sequence() + " at position " + location.position());
    }
    return batch;
  }

  /**
   * Reads up to {@code maxBytes} from the device and returns their number, or throws {@link
   * CorruptDataException}.
   */
  int verifyBytesAreReadable(long position, long maxBytes) {
    int length = Math.clamp(file.getLength() - position, 0, Math.toIntExact(maxBytes));
    if (length > 0) {
      evictFile();
      file.readBytes(position, length);
      evictFile();
    }
    return length;
  }

  /** Loads a range from the device, in place of any cached copy. */
  void reloadRange(long position, long length) {
    evictFile();
    file.prefetchRange(position, length);
  }

  /** Makes the next reads come from the device. */
  void evictFile() {
    file.evictPrefix(Long.MAX_VALUE);
  }

  private @Nullable Batch readBody(long position, BatchHeader header) {
    long endPosition = position + layout.computeBatchBytes(header.bodyLength());
    if (header.bodyLength() < 0 || endPosition > file.getLength()) {
      return null;
    }
    // Includes the padding, so that no block of a live segment is reused without having been read.
    byte[] body =
        layout.readBody(file.readBytes(position, Math.toIntExact(endPosition - position)), header);
    if (body == null || Checksums.computeChecksum(body, 0, body.length) != header.bodyChecksum()) {
      return null;
    }
    boolean endsSegment = header.nextSegment().number() != segment.number();
    long nextPosition = endsSegment ? 0 : endPosition;
    return new Batch(
        position,
        header,
        body,
        new LogTail(header.nextSegment(), nextPosition, header.sequence() + 1));
  }

  /** Returns the successor of {@code batch}, or null if this segment holds no valid one. */
  @Nullable Batch readSuccessor(Batch batch) {
    LogTail next = batch.next();
    BatchHeader header =
        next.position() == 0 ? null : BatchHeader.readFrom(file, segment, next.position());
    return header != null && header.sequence() == next.sequence()
        ? readBody(next.position(), header)
        : null;
  }

  /**
   * Checks that the invalid batch {@code sequence} can be a torn write. A batch is written only
   * after its predecessor is durable, so the header of any later batch proves corruption.
   *
   * <p>A read error at {@code startPosition} may hide an acknowledged batch, so it is damage. After
   * that position it counts as an invalid header, since those blocks are normally unused. Such a
   * block is overwritten, or a later start would fail if the log then ended just before it.
   */
  void verifyNoBatchAfter(long sequence, long startPosition) {
    long length = file.getLength();
    List<Long> unreadablePositions = new ArrayList<>();
    for (long position = startPosition; position < length; position += files.getBlockBytes()) {
      BatchHeader header =
          position == startPosition
              ? BatchHeader.readFrom(file, segment, position)
              : findHeader(position, unreadablePositions);
      // At position 0, the batch that names this segment may be a stale one with a low sequence.
      long maxSequence =
          startPosition == 0
              ? MAX_LEGACY_SEQUENCE
              : sequence + (position - startPosition) / files.getBlockBytes();
      if (header != null && header.sequence() > sequence && !isLegacyPayload(header, maxSequence)) {
        throw new CorruptDataException(
            file.getName(),
            "batch " + sequence + " is unreadable, but batch " + header.sequence() + " exists");
      }
    }
    unreadablePositions.forEach(position -> writeBlocks(position, new byte[files.getBlockBytes()]));
  }

  /** Returns whether {@code header} is in a legacy segment, and no writer could have made it. */
  private boolean isLegacyPayload(BatchHeader header, long maxSequence) {
    return segment.isLegacy()
        && (header.sequence() > maxSequence
            || header.firstLiveSequence() > header.sequence()
            || files.listSegments().stream()
                .noneMatch(existing -> existing.number() == header.nextSegment().number()));
  }

  private @Nullable BatchHeader findHeader(long position, List<Long> unreadablePositions) {
    try {
      return BatchHeader.readFrom(file, segment, position);
    } catch (CorruptDataException e) {
      unreadablePositions.add(position);
      return null;
    }
  }

  void syncFile() {
    try {
      file.sync();
    } catch (StorageException e) {
      files.createFailedSyncMarker();
      throw e;
    }
  }

  /** Makes {@code batch} durable even if the kernel considers its pages clean. */
  void rewriteBatch(Batch batch) {
    int length = Math.toIntExact(layout.computeBatchBytes(batch.body().length));
    writeBlocks(batch.position(), file.readBytes(batch.position(), length));
  }

  /**
   * Makes the length of the file durable if it exceeds that of the segment, by overwriting its last
   * block. No block from {@code endPosition} on may hold live data.
   */
  void persistExtension(long endPosition) {
    long length = file.getLength();
    long position = files.alignToBlock(length) - files.getBlockBytes();
    if (length > segment.length() && position >= endPosition) {
      writeBlocks(position, new byte[files.getBlockBytes()]);
    }
  }

  private void writeBlocks(long position, byte[] blocks) {
    try (StorageFile target = files.openForWriting(segment)) {
      target.write(position, blocks, 0, blocks.length);
    }
  }

  @Override
  public void close() {
    file.close();
  }

  /** A batch with valid checksums, and the location of its successor. */
  record Batch(long position, BatchHeader header, byte[] body, LogTail next) {}
}
