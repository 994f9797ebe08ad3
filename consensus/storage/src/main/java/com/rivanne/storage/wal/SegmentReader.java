package com.rivanne.storage.wal;

import com.rivanne.storage.Checksums;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the batches of one segment during recovery. */
final class SegmentReader implements AutoCloseable {
  private final SegmentFiles files;
  private final Segment segment;
  private final StorageFile file;

  /** Throws {@link CorruptDataException} if the file is missing or shorter than {@code segment}. */
  SegmentReader(SegmentFiles files, Segment segment) {
    this.files = files;
    this.segment = segment;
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
    BatchHeader header = BatchHeader.readFrom(file, position);
    return header == null ? null : readBody(position, header);
  }

  private @Nullable Batch readBody(long position, BatchHeader header) {
    long bodyPosition = position + BatchHeader.BYTES;
    if (bodyPosition + header.bodyLength() > file.getLength()) {
      return null;
    }
    // Includes the padding, so that no block of a live segment is reused without having been read.
    long endPosition = files.alignToBlock(bodyPosition + header.bodyLength());
    int paddedLength = Math.toIntExact(Math.min(endPosition, file.getLength()) - bodyPosition);
    byte[] body = Arrays.copyOf(file.readBytes(bodyPosition, paddedLength), header.bodyLength());
    if (Checksums.computeChecksum(body, 0, body.length) != header.bodyChecksum()) {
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
    BatchHeader header = next.position() == 0 ? null : BatchHeader.readFrom(file, next.position());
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
              ? BatchHeader.readFrom(file, position)
              : findHeader(position, unreadablePositions);
      if (header != null && header.sequence() > sequence) {
        throw new CorruptDataException(
            file.getName(),
            "batch " + sequence + " is unreadable, but batch " + header.sequence() + " exists");
      }
    }
    unreadablePositions.forEach(position -> writeBlocks(position, new byte[files.getBlockBytes()]));
  }

  private @Nullable BatchHeader findHeader(long position, List<Long> unreadablePositions) {
    try {
      return BatchHeader.readFrom(file, position);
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
    int length =
        Math.toIntExact(files.alignToBlock((long) BatchHeader.BYTES + batch.body().length));
    byte[] blocks = new byte[length];
    file.read(batch.position(), blocks, 0, BatchHeader.BYTES + batch.body().length);
    writeBlocks(batch.position(), blocks);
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
