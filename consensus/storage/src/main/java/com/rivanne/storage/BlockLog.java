package com.rivanne.storage;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.BlockSegment.IndexEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An append-only sequence of checksummed blocks with strictly rising, non-negative keys.
 *
 * <p>The names and bytes of its files depend only on the appended blocks and {@code maxFileBytes},
 * so they qualify as {@linkplain RetainedFile retained files}. Memory is one small record per file.
 *
 * <p>{@link #appendBlock}, {@link #syncFiles} and {@link #close} belong to one serial worker. Any
 * worker may read, and sees a block once {@link #appendBlock} has returned.
 *
 * <p>A lookup is a binary search in the index file, so memory does not grow with the number of
 * blocks. An entry that the disk wrote to the wrong position is detected as corrupt: its key must
 * lie within its file's bounds, the block that a search finds must hold the key, and consecutive
 * entries must describe adjacent payloads. Scrubbing, downloads and backups check the last
 * condition too.
 */
public final class BlockLog implements AutoCloseable {
  public static final long NO_KEY = -1;
  public static final int DEFAULT_MAX_FILE_BYTES = 64 << 20;

  private static final int MAX_READ_SURPLUS = 256;
  private static final int MAX_WRITE_BYTES = PacedAppender.WRITE_BACK_BYTES;
  private static final ThreadLocal<ByteWriter> JOINED_PAYLOADS =
      ThreadLocal.withInitial(ByteWriter::new);

  private final Directory directory;
  private final String name;
  private final int maxFileBytes;
  private final NavigableMap<Long, BlockSegment> segmentsByFirstKey = new ConcurrentSkipListMap<>();
  private final IdleReaders idleReaders = new IdleReaders();
  // The number of further appends that evict nothing.
  private final AtomicInteger readSurplus = new AtomicInteger();
  private volatile boolean readerPoolEnabled;
  private volatile long lastKey = NO_KEY;
  // Open exactly while the last segment has appends that syncFiles has not covered.
  private @Nullable UnsyncedFiles unsyncedFiles;

  private BlockLog(Directory directory, String name, int maxFileBytes) {
    this.directory = directory;
    this.name = name;
    this.maxFileBytes = maxFileBytes;
  }

  /**
   * Opens the log without reading its blocks. The directory, which may hold other files too, must
   * have been restored to a manifest by {@link SnapshotStore#restoreFiles}.
   *
   * @param name prefix of the log's file names
   * @param maxFileBytes length of a data file at which the next block starts a new one
   */
  public static BlockLog open(Directory directory, String name, int maxFileBytes) {
    return open(directory, name, maxFileBytes, directory.listFiles());
  }

  /** Opens one of many logs in a directory. {@code fileNames} must include all files of the log. */
  public static BlockLog open(
      Directory directory, String name, int maxFileBytes, List<String> fileNames) {
    BlockLog log = new BlockLog(directory, name, maxFileBytes);
    Pattern dataFilePattern =
        Pattern.compile(
            Pattern.quote(name) + "-([0-9a-f]{16})" + Pattern.quote(BlockSegment.DATA_SUFFIX));
    for (String fileName : fileNames) {
      Matcher matcher = dataFilePattern.matcher(fileName);
      if (matcher.matches()) {
        log.loadSegment(HexFormat.fromHexDigitsToLong(matcher.group(1)));
      }
    }
    return log;
  }

  /** Lets a few closed readers keep their files open for later ones, until {@link #close}. */
  public void enableReaderPool() {
    readerPoolEnabled = true;
  }

  /**
   * Keeps the log's pages in the page cache while {@code blockCount} more blocks are appended, up
   * to 256. Each opened reader of a pool does so for one block. Thread-safe.
   */
  public void deferEviction(int blockCount) {
    readSurplus.updateAndGet(surplus -> Math.min(surplus + blockCount, MAX_READ_SURPLUS));
  }

  /** Returns the heap of the buffers and index entries of the pooled readers. Thread-safe. */
  public long estimateHeapBytes() {
    return idleReaders.estimateHeapBytes();
  }

  /** Returns the key of the last block, or {@link #NO_KEY}. Does not block. */
  public long getLastKey() {
    return lastKey;
  }

  public void appendBlock(long key, byte[] payload) {
    appendBlock(key, payload, 0, payload.length);
  }

  /** Appends a block, which is durable after the next {@link #syncFiles}. */
  public void appendBlock(long key, byte[] source, int offset, int length) {
    appendToFile(new long[] {key}, source, offset, new int[] {length});
  }

  /**
   * Appends blocks with consecutive keys as {@link #appendBlock} does, in fewer writes.
   *
   * @param startsFile whether the first is appended as {@link #appendBlockToNewFile} does
   */
  public void appendBlocks(long firstKey, List<byte[]> payloads, boolean startsFile) {
    appendBuffers(firstKey, payloads.stream().map(ByteBuffer::wrap).toList(), startsFile);
  }

  /** As {@link #appendBlocks}, for the remaining bytes of each buffer, which it does not retain. */
  public void appendBuffers(long firstKey, List<ByteBuffer> payloads, boolean startsFile) {
    appendBuffers(
        LongStream.range(firstKey, firstKey + payloads.size()).toArray(), payloads, startsFile);
  }

  /** As {@link #appendBuffers(long, List, boolean)}, with a key for each payload. */
  public void appendBuffers(long[] keys, List<ByteBuffer> payloads, boolean startsFile) {
    int[] lengths = payloads.stream().mapToInt(ByteBuffer::remaining).toArray();
    int start = 0;
    if (startsFile) {
      byte[] payload = new byte[lengths[start]];
      payloads.get(start++).get(payload);
      appendBlockToNewFile(keys[0], payload);
    }
    while (start < lengths.length) {
      long fileRoom = maxFileBytes - getAppendPosition();
      int byteCount = lengths[start];
      int end = start + 1;
      while (end < lengths.length && byteCount < Math.min(fileRoom, MAX_WRITE_BYTES)) {
        byteCount += lengths[end++];
      }
      ByteWriter bytes = JOINED_PAYLOADS.get();
      bytes.clear();
      for (int index = start; index < end; index++) {
        int offset = bytes.reserveBytes(lengths[index]);
        payloads.get(index).get(bytes.getArray(), offset, lengths[index]);
      }
      appendToFile(
          Arrays.copyOfRange(keys, start, end),
          bytes.getArray(),
          0,
          Arrays.copyOfRange(lengths, start, end));
      start = end;
    }
  }

  /**
   * Syncs the contents of all files and returns them for a snapshot's manifest. {@link
   * SnapshotStore#saveSnapshot} syncs their directory.
   */
  public List<RetainedFile> syncFiles() {
    syncLastSegment();
    List<RetainedFile> files = new ArrayList<>();
    for (BlockSegment segment : segmentsByFirstKey.values()) {
      files.add(new RetainedFile(segment.getDataFileName(), segment.dataLength()));
      files.add(new RetainedFile(segment.getIndexFileName(), segment.getIndexLength()));
    }
    return files;
  }

  /** Appends a block as the first of a new file, so that all earlier blocks can be dropped. */
  public void appendBlockToNewFile(long key, byte[] payload) {
    if (key > lastKey) {
      syncLastSegment();
      createSegment(key);
    }
    appendBlock(key, payload);
  }

  /**
   * Removes the files that start before {@code key} from the log. No reader may be using them.
   *
   * @return their names, to delete once a snapshot without them is durable
   */
  public List<String> dropFilesBefore(long key) {
    syncLastSegment();
    idleReaders.closeReaders();
    Map<Long, BlockSegment> dropped = segmentsByFirstKey.headMap(key);
    List<String> fileNames = new ArrayList<>();
    for (BlockSegment segment : dropped.values()) {
      Collections.addAll(fileNames, segment.getDataFileName(), segment.getIndexFileName());
    }
    dropped.clear();
    return fileNames;
  }

  /**
   * Opens a reader at the last block whose key is at most {@code key}, or else at the first block.
   */
  public BlockReader openReader(long key) {
    return openReader(key, ReadMode.BLOCKING);
  }

  /**
   * In {@link ReadMode#CACHED_ONLY}, a reader opens no file. It can read only the files that an
   * earlier reader has left open in the pool.
   */
  public BlockReader openReader(long key, ReadMode mode) {
    BlockReader reader = null;
    if (readerPoolEnabled) {
      deferEviction(1);
      Long firstKey = segmentsByFirstKey.floorKey(key);
      reader = firstKey == null ? null : idleReaders.takeReader(firstKey);
    }
    if (reader == null) {
      boolean isPooled = readerPoolEnabled && mode == ReadMode.BLOCKING;
      reader =
          new BlockReader(
              directory,
              segmentsByFirstKey,
              isPooled ? idleReaders::addReader : BlockReader::closeFiles);
    }
    reader.setReadMode(mode);
    reader.seekToKey(key);
    return reader;
  }

  /** Closes the files without syncing. Pooled readers must have been closed. */
  @Override
  public void close() {
    idleReaders.closeReaders();
    closeUnsyncedFiles();
  }

  /** Appends adjacent payloads of {@code source}, which all belong to one file. */
  private void appendToFile(long[] keys, byte[] source, int offset, int[] lengths) {
    long previousKey = lastKey;
    for (long key : keys) {
      if (key <= previousKey) {
        throw new IllegalArgumentException("key " + key + " must exceed last key " + previousKey);
      }
      previousKey = key;
    }
    UnsyncedFiles files = openFilesForAppend(keys[0]);
    BlockSegment segment = getLastSegment();
    long indexPosition = segment.getIndexLength();
    ByteWriter entries = new ByteWriter(lengths.length * BlockSegment.INDEX_ENTRY_BYTES);
    int byteCount = 0;
    for (int index = 0; index < lengths.length; index++) {
      int checksum = Checksums.computeChecksum(source, offset + byteCount, lengths[index]);
      int position = Math.toIntExact(segment.dataLength());
      var entry = new IndexEntry(keys[index], position, lengths[index], checksum);
      entry.writeTo(entries);
      segment = segment.withLastEntry(segment.blockCount(), entry);
      byteCount += lengths[index];
    }
    files.data().appendBytes(source, offset, byteCount);
    // A log that is read more often than written would only fetch its evicted pages again.
    if (readSurplus.updateAndGet(surplus -> Math.max(surplus - lengths.length, 0)) == 0) {
      files.data().evictOldBytes(byteCount);
    }
    files.index().write(indexPosition, entries.getArray(), 0, entries.getLength());
    publishSegment(segment);
    lastKey = segment.lastKey();
  }

  private boolean needsNewFile() {
    return segmentsByFirstKey.isEmpty() || getLastSegment().dataLength() >= maxFileBytes;
  }

  /** Returns the position of the next block in its data file. */
  private long getAppendPosition() {
    return needsNewFile() ? FileFormat.HEADER_BYTES : getLastSegment().dataLength();
  }

  private void closeUnsyncedFiles() {
    if (unsyncedFiles != null) {
      unsyncedFiles.data().close();
      unsyncedFiles.index().close();
      unsyncedFiles = null;
    }
  }

  private void loadSegment(long firstKey) {
    BlockSegment segment = BlockSegment.createEmpty(name, firstKey);
    try (StorageFile dataFile = directory.openFile(segment.getDataFileName());
        StorageFile indexFile = directory.openFile(segment.getIndexFileName())) {
      BlockSegment.FORMAT.verifyHeader(dataFile);
      // Rounding up makes the read below report an empty index or a partial entry.
      int blockCount =
          (int) Math.max(1, Math.ceilDiv(indexFile.getLength(), BlockSegment.INDEX_ENTRY_BYTES));
      IndexEntry lastEntry = IndexEntry.readFrom(indexFile, blockCount - 1);
      long dataLength = lastEntry.getEndPosition();
      if (dataFile.getLength() != dataLength) {
        throw new CorruptDataException(
            dataFile.getName(), "length is " + dataFile.getLength() + ", expected " + dataLength);
      }
      publishSegment(segment.withLastEntry(blockCount - 1, lastEntry));
      lastKey = lastEntry.key();
    }
  }

  private UnsyncedFiles openFilesForAppend(long key) {
    if (needsNewFile()) {
      syncLastSegment();
      createSegment(key);
    }
    if (unsyncedFiles == null) {
      BlockSegment segment = getLastSegment();
      unsyncedFiles =
          new UnsyncedFiles(
              new PacedAppender(directory.openFile(segment.getDataFileName())),
              directory.openFile(segment.getIndexFileName()));
    }
    return unsyncedFiles;
  }

  private void createSegment(long firstKey) {
    BlockSegment segment = BlockSegment.createEmpty(name, firstKey);
    try (StorageFile dataFile = directory.createFile(segment.getDataFileName())) {
      BlockSegment.FORMAT.writeHeader(dataFile);
    }
    directory.createFile(segment.getIndexFileName()).close();
    publishSegment(segment);
  }

  private void syncLastSegment() {
    if (unsyncedFiles != null) {
      unsyncedFiles.data().sync();
      unsyncedFiles.index().sync();
      closeUnsyncedFiles();
    }
  }

  private BlockSegment getLastSegment() {
    return segmentsByFirstKey.lastEntry().getValue();
  }

  private void publishSegment(BlockSegment segment) {
    segmentsByFirstKey.put(segment.firstKey(), segment);
  }

  private record UnsyncedFiles(PacedAppender data, StorageFile index) {}
}
