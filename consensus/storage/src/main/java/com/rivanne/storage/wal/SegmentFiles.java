package com.rivanne.storage.wal;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names, creates and deletes the files of the log's directory. Thread-safe.
 *
 * <p>Segments are named {@code <8 hex digits>.wal}. The number says nothing about their order,
 * because files are reused without being renamed.
 */
final class SegmentFiles {
  private static final Pattern NAME_PATTERN = Pattern.compile("([0-7][0-9a-f]{7})\\.wal");
  private static final String TEMPORARY_SUFFIX = ".tmp";
  private static final String DAMAGED_SUFFIX = ".damaged";
  private static final String FAILED_SYNC_MARKER = "sync-failed";
  // Small enough that a batch does not wait long behind one write of zeros.
  private static final int PREWRITE_CHUNK_BYTES = 512 << 10;

  private final Directory directory;
  private final AtomicInteger lastNumber = new AtomicInteger();

  SegmentFiles(Directory directory) {
    this.directory = directory;
  }

  static String getFileName(Segment segment) {
    return HexFormat.of().toHexDigits(segment.number()) + ".wal";
  }

  /** Deletes unfinished segments, and syncs names that a killed process may have left unsynced. */
  void prepareForRecovery() {
    for (String name : directory.listFiles()) {
      if (name.endsWith(".wal" + TEMPORARY_SUFFIX)) {
        directory.deleteFile(name);
      }
    }
    directory.sync();
    lastNumber.set(
        listSegments().stream()
            .mapToInt(Segment::number)
            .reduce(Segment.LAST_LEGACY_NUMBER, Math::max));
  }

  List<Segment> listSegments() {
    List<Segment> segments = new ArrayList<>();
    for (String name : directory.listFiles()) {
      Matcher matcher = NAME_PATTERN.matcher(name);
      if (matcher.matches()) {
        try (StorageFile file = directory.openFile(name)) {
          segments.add(new Segment(HexFormat.fromHexDigits(matcher.group(1)), file.getLength()));
        }
      }
    }
    return segments;
  }

  /** Renames all segments out of the log. They stay on disk for the operator. */
  void quarantineSegments() {
    for (Segment segment : listSegments()) {
      // Segment numbers are reused, so the name may belong to a log that was set aside earlier.
      String targetName = getFileName(segment) + DAMAGED_SUFFIX;
      for (int copyNumber = 2; directory.hasFile(targetName); copyNumber++) {
        targetName = getFileName(segment) + "." + copyNumber + DAMAGED_SUFFIX;
      }
      directory.renameFile(getFileName(segment), targetName);
    }
    directory.sync();
  }

  /**
   * Notes that the page cache may hold a batch that no later sync stores. The marker needs no sync,
   * because a power loss also ends that condition.
   */
  void createFailedSyncMarker() {
    directory.createFile(FAILED_SYNC_MARKER).close();
  }

  boolean hasFailedSyncMarker() {
    return directory.hasFile(FAILED_SYNC_MARKER);
  }

  void deleteFailedSyncMarker() {
    directory.deleteFile(FAILED_SYNC_MARKER);
  }

  int getBlockBytes() {
    return directory.getBlockBytes();
  }

  long alignToBlock(long length) {
    return Math.ceilDiv(length, getBlockBytes()) * getBlockBytes();
  }

  StorageFile openForReading(Segment segment) {
    return directory.openFile(getFileName(segment));
  }

  StorageFile openForWriting(Segment segment) {
    return directory.openWriteThroughFile(getFileName(segment));
  }

  boolean isReadable(Segment segment) {
    byte[] chunk = new byte[(int) Math.min(PREWRITE_CHUNK_BYTES, segment.length())];
    try (StorageFile file = openForReading(segment)) {
      for (long position = 0; position < segment.length(); position += chunk.length) {
        file.read(position, chunk, 0, (int) Math.min(chunk.length, segment.length() - position));
      }
      file.evictPrefix(Math.max(1, segment.length()));
      return true;
    } catch (CorruptDataException e) {
      return false;
    }
  }

  /**
   * Creates a segment with all blocks allocated, so that overwrites change no metadata.
   *
   * @throws StorageException if that would leave less than {@code length} free. A write that waited
   *     for space would keep the disk full, and take the space that is freed next.
   */
  Segment createPrewrittenSegment(int length) {
    return createSegment(
        alignToBlock(length), 0, missingBytes -> checkSpace(missingBytes + length));
  }

  /** Creates a segment quickly. Each later write to it has to allocate blocks. */
  Segment createSparseSegment(int length) {
    return createSegment(alignToBlock(length), alignToBlock(length) - getBlockBytes(), _ -> {});
  }

  void deleteSegment(Segment segment) {
    directory.deleteFile(getFileName(segment));
  }

  void deleteSegmentDurably(Segment segment) {
    deleteSegment(segment);
    directory.sync();
  }

  private void checkSpace(long requiredBytes) {
    long usableBytes = directory.getUsableBytes();
    if (usableBytes < requiredBytes) {
      throw new StorageException(usableBytes + " bytes are free, " + requiredBytes + " required");
    }
  }

  /** Passes the number of bytes that remain to be written to {@code beforeWrite}. */
  private Segment createSegment(long length, long firstWrittenPosition, LongConsumer beforeWrite) {
    Segment segment = new Segment(lastNumber.incrementAndGet(), length);
    String temporaryName = getFileName(segment) + TEMPORARY_SUFFIX;
    byte[] zeros = new byte[(int) Math.min(PREWRITE_CHUNK_BYTES, length - firstWrittenPosition)];
    directory.createFile(temporaryName).close();
    try (StorageFile file = directory.openWriteThroughFile(temporaryName)) {
      for (long position = firstWrittenPosition; position < length; position += zeros.length) {
        beforeWrite.accept(length - position);
        file.write(position, zeros, 0, (int) Math.min(zeros.length, length - position));
      }
    } catch (StorageException e) {
      directory.deleteFile(temporaryName);
      throw e;
    }
    directory.renameFile(temporaryName, getFileName(segment));
    directory.sync();
    return segment;
  }
}
