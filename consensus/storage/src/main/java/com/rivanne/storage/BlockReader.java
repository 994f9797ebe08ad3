package com.rivanne.storage;

import com.rivanne.codec.ByteReader;
import com.rivanne.storage.BlockSegment.IndexEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks of a {@link BlockLog} through its own file handles. Not thread-safe.
 *
 * <p>An index entry that the disk wrote to the wrong position has a valid checksum. So a seek
 * verifies that its block holds the key, and each further block must start where the last ended.
 */
public final class BlockReader implements AutoCloseable {
  private static final int ENTRIES_PER_INDEX_READ = 64;
  private static final int INDEX_READ_BYTES =
      ENTRIES_PER_INDEX_READ * BlockSegment.INDEX_ENTRY_BYTES;
  // 384 KiB, the entries of a file of 64 MiB with blocks of 4 KiB.
  private static final int MAX_CACHED_READ_COUNT = 256;

  private final Directory directory;
  private final NavigableMap<Long, BlockSegment> segmentsByFirstKey;
  private final Consumer<BlockReader> closeAction;
  private @Nullable OpenSegment openSegment;
  private byte[] payloadBuffer = {};
  private ReadMode mode = ReadMode.BLOCKING;
  private int nextBlockIndex;
  // The position of that block in the data file.
  private long nextBlockPosition;
  private long seekKey;
  private boolean seekPending;

  BlockReader(
      Directory directory,
      NavigableMap<Long, BlockSegment> segmentsByFirstKey,
      Consumer<BlockReader> closeAction) {
    this.closeAction = closeAction;
    this.directory = directory;
    this.segmentsByFirstKey = segmentsByFirstKey;
  }

  void setReadMode(ReadMode value) {
    mode = value;
  }

  /** Moves to the last block whose key is at most {@code key}, or else to the first block. */
  public void seekToKey(long key) {
    seekKey = key;
    seekPending = true;
  }

  /**
   * Returns the next block, or null at the current end of the log.
   *
   * @throws CorruptDataException if the block or its index entry is corrupt or misplaced
   */
  public @Nullable Block readNextBlock() {
    OpenSegment segment = findNextBlock();
    if (segment == null) {
      return null;
    }
    IndexEntry entry =
        segment.readEntryOfBlockAt(getExtent(segment), nextBlockIndex, nextBlockPosition);
    byte[] payload = new byte[entry.length()];
    segment.readPayload(entry, payload);
    nextBlockIndex++;
    nextBlockPosition = entry.getEndPosition();
    return new Block(entry.key(), payload);
  }

  /**
   * Returns the payload of the block with exactly {@code key} in a buffer that the next call
   * overwrites, or null if there is none. Fails as {@link #readNextBlock} does. The reader keeps
   * the index entries that it has read for this, which spares later lookups one of their two reads.
   */
  public @Nullable ByteReader readPayload(long key) {
    seekToKey(key);
    OpenSegment segment = findNextBlock();
    if (segment == null) {
      return null;
    }
    segment.cacheBufferedEntries();
    IndexEntry entry =
        segment.readEntryOfBlockAt(getExtent(segment), nextBlockIndex, nextBlockPosition);
    if (payloadBuffer.length < entry.length()) {
      payloadBuffer = new byte[entry.length()];
    }
    segment.readPayload(entry, payloadBuffer);
    return entry.key() == key ? new ByteReader(payloadBuffer, 0, entry.length()) : null;
  }

  @Override
  public void close() {
    closeAction.accept(this);
  }

  long estimateHeapBytes() {
    int cachedReadCount = openSegment == null ? 0 : openSegment.cachedReads.size();
    return payloadBuffer.length + (long) cachedReadCount * INDEX_READ_BYTES;
  }

  boolean hasSegmentOpen(long firstKey) {
    return openSegment != null && openSegment.firstKey == firstKey;
  }

  void closeFiles() {
    if (openSegment != null) {
      openSegment.dataFile.close();
      openSegment.indexFile.close();
      openSegment = null;
    }
  }

  /** Returns the segment that has the block at {@link #nextBlockIndex}, or null at the end. */
  private @Nullable OpenSegment findNextBlock() {
    OpenSegment segment = seekPending ? finishSeek() : openSegment;
    while (segment != null) {
      // A segment with a successor is complete, so the successor must be looked up first.
      Map.Entry<Long, BlockSegment> successor = segmentsByFirstKey.higherEntry(segment.firstKey);
      if (nextBlockIndex < getExtent(segment).blockCount()) {
        return segment;
      }
      segment = successor == null ? null : switchToSegment(successor.getValue());
    }
    return null;
  }

  private BlockSegment getExtent(OpenSegment segment) {
    return Objects.requireNonNull(segmentsByFirstKey.get(segment.firstKey));
  }

  private @Nullable OpenSegment finishSeek() {
    Map.Entry<Long, BlockSegment> floor = segmentsByFirstKey.floorEntry(seekKey);
    Map.Entry<Long, BlockSegment> found = floor == null ? segmentsByFirstKey.firstEntry() : floor;
    if (found == null) {
      return null;
    }
    seekPending = false;
    BlockSegment extent = found.getValue();
    long key = Math.max(seekKey, extent.firstKey());
    OpenSegment segment = switchToSegment(extent);
    // Keys rise strictly, which bounds the index. With consecutive keys, the bound is the answer.
    int highIndex = (int) Math.min(extent.blockCount() - 1, key - extent.firstKey());
    int probeIndex = highIndex;
    if (segment.isKeyBuffered(key)) {
      nextBlockIndex = segment.firstBufferedIndex;
      highIndex = segment.getLastBufferedIndex();
      probeIndex = highIndex;
    }
    while (nextBlockIndex < highIndex) {
      if (segment.readEntry(extent, probeIndex).key() <= key) {
        nextBlockIndex = probeIndex;
      } else {
        highIndex = probeIndex - 1;
      }
      probeIndex = (nextBlockIndex + highIndex + 1) >>> 1;
    }
    if (extent.blockCount() > 0) {
      nextBlockPosition = segment.readEntryOfKey(extent, nextBlockIndex, key).position();
    }
    return segment;
  }

  private OpenSegment switchToSegment(BlockSegment segment) {
    nextBlockIndex = 0;
    nextBlockPosition = FileFormat.HEADER_BYTES;
    if (openSegment != null && openSegment.firstKey == segment.firstKey()) {
      return openSegment;
    }
    if (mode == ReadMode.CACHED_ONLY) {
      throw UncachedDataException.INSTANCE;
    }
    closeFiles();
    StorageFile dataFile = directory.openFile(segment.getDataFileName());
    try {
      StorageFile indexFile = directory.openFile(segment.getIndexFileName());
      openSegment = new OpenSegment(segment.firstKey(), dataFile, indexFile);
    } catch (RuntimeException e) {
      dataFile.close();
      throw e;
    }
    return openSegment;
  }

  /** The files of one segment, and a buffer of consecutive index entries. */
  private final class OpenSegment {
    final long firstKey;
    final StorageFile dataFile;
    final StorageFile indexFile;
    // Earlier values of bufferedEntries, by their first index. Each is complete, so it cannot
    // change.
    final Map<Integer, byte[]> cachedReads = new HashMap<>();
    int firstBufferedIndex;
    private byte[] bufferedEntries = {};

    OpenSegment(long firstKey, StorageFile dataFile, StorageFile indexFile) {
      this.firstKey = firstKey;
      this.dataFile = dataFile;
      this.indexFile = indexFile;
    }

    void cacheBufferedEntries() {
      if (bufferedEntries.length == INDEX_READ_BYTES
          && cachedReads.size() < MAX_CACHED_READ_COUNT) {
        cachedReads.put(firstBufferedIndex, bufferedEntries);
      }
    }

    int getLastBufferedIndex() {
      return firstBufferedIndex + bufferedEntries.length / BlockSegment.INDEX_ENTRY_BYTES - 1;
    }

    /** Returns whether the buffer has the entry of the block that holds {@code key}. */
    boolean isKeyBuffered(long key) {
      return bufferedEntries.length > 0
          && decodeEntry(firstBufferedIndex).key() <= key
          && decodeEntry(getLastBufferedIndex()).key() >= key;
    }

    IndexEntry readEntry(BlockSegment extent, int blockIndex) {
      if (blockIndex < firstBufferedIndex || blockIndex > getLastBufferedIndex()) {
        int firstIndex = blockIndex - blockIndex % ENTRIES_PER_INDEX_READ;
        int entryCount = Math.min(ENTRIES_PER_INDEX_READ, extent.blockCount() - firstIndex);
        byte[] cached = cachedReads.get(firstIndex);
        bufferedEntries =
            cached != null
                ? cached
                : mode.readBytes(
                    indexFile,
                    (long) firstIndex * BlockSegment.INDEX_ENTRY_BYTES,
                    entryCount * BlockSegment.INDEX_ENTRY_BYTES);
        firstBufferedIndex = firstIndex;
      }
      IndexEntry entry = decodeEntry(blockIndex);
      verifyPlacement(extent.allowsEntry(blockIndex, entry), blockIndex);
      return entry;
    }

    /** Reads an entry whose block must start at {@code position} of the data file. */
    IndexEntry readEntryOfBlockAt(BlockSegment extent, int blockIndex, long position) {
      IndexEntry entry = readEntry(extent, blockIndex);
      verifyPlacement(entry.position() == position, blockIndex);
      return entry;
    }

    /** Reads an entry whose block must be the last with a key of at most {@code key}. */
    IndexEntry readEntryOfKey(BlockSegment extent, int blockIndex, long key) {
      IndexEntry entry = readEntry(extent, blockIndex);
      verifyPlacement(entry.key() <= key, blockIndex);
      if (entry.key() < key && blockIndex + 1 < extent.blockCount()) {
        IndexEntry successor = readEntryOfBlockAt(extent, blockIndex + 1, entry.getEndPosition());
        verifyPlacement(successor.key() > key, blockIndex + 1);
      }
      return entry;
    }

    void readPayload(IndexEntry entry, byte[] target) {
      mode.read(dataFile, entry.position(), target, 0, entry.length());
      if (Checksums.computeChecksum(target, 0, entry.length()) != entry.checksum()) {
        throw new CorruptDataException(
            dataFile.getName(), "checksum mismatch in the block with key " + entry.key());
      }
    }

    private void verifyPlacement(boolean isConsistent, int blockIndex) {
      if (!isConsistent) {
        throw new CorruptDataException(
            indexFile.getName(), "entry " + blockIndex + " or its predecessor is misplaced");
      }
    }

    private IndexEntry decodeEntry(int blockIndex) {
      int offset = (blockIndex - firstBufferedIndex) * BlockSegment.INDEX_ENTRY_BYTES;
      return IndexEntry.decode(indexFile, blockIndex, bufferedEntries, offset);
    }
  }
}
