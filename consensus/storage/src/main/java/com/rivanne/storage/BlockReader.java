package com.rivanne.storage;

import com.rivanne.storage.BlockSegment.IndexEntry;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads blocks of a {@link BlockLog} through its own file handles. Not thread-safe. */
public final class BlockReader implements AutoCloseable {
  private static final int ENTRIES_PER_INDEX_READ = 64;

  private final Directory directory;
  private final NavigableMap<Long, BlockSegment> segmentsByFirstKey;
  private @Nullable OpenSegment openSegment;
  private int nextBlockIndex;
  private long seekKey;
  private boolean seekPending;

  BlockReader(
      Directory directory, NavigableMap<Long, BlockSegment> segmentsByFirstKey, long startKey) {
    this.directory = directory;
    this.segmentsByFirstKey = segmentsByFirstKey;
    seekToKey(startKey);
  }

  /** Moves to the last block whose key is at most {@code key}, or else to the first block. */
  public void seekToKey(long key) {
    seekKey = key;
    seekPending = true;
  }

  /**
   * Returns the next block, or null at the current end of the log.
   *
   * @throws CorruptDataException if the block or its index entry fails its checksum
   */
  public @Nullable Block readNextBlock() {
    OpenSegment segment = seekPending ? finishSeek() : openSegment;
    while (segment != null) {
      // A segment with a successor is complete, so the successor must be looked up first.
      Map.Entry<Long, BlockSegment> successor = segmentsByFirstKey.higherEntry(segment.firstKey);
      BlockSegment extent = Objects.requireNonNull(segmentsByFirstKey.get(segment.firstKey));
      if (nextBlockIndex < extent.blockCount()) {
        Block block = segment.readBlock(extent, nextBlockIndex);
        nextBlockIndex++;
        return block;
      }
      segment = successor == null ? null : switchToSegment(successor.getValue());
    }
    return null;
  }

  @Override
  public void close() {
    if (openSegment != null) {
      openSegment.dataFile.close();
      openSegment.indexFile.close();
      openSegment = null;
    }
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
    return segment;
  }

  private OpenSegment switchToSegment(BlockSegment segment) {
    nextBlockIndex = 0;
    if (openSegment != null && openSegment.firstKey == segment.firstKey()) {
      return openSegment;
    }
    close();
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
  private static final class OpenSegment {
    final long firstKey;
    final StorageFile dataFile;
    final StorageFile indexFile;
    int firstBufferedIndex;
    private byte[] bufferedEntries = {};

    OpenSegment(long firstKey, StorageFile dataFile, StorageFile indexFile) {
      this.firstKey = firstKey;
      this.dataFile = dataFile;
      this.indexFile = indexFile;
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
        bufferedEntries =
            indexFile.readBytes(
                (long) firstIndex * BlockSegment.INDEX_ENTRY_BYTES,
                entryCount * BlockSegment.INDEX_ENTRY_BYTES);
        firstBufferedIndex = firstIndex;
      }
      return decodeEntry(blockIndex);
    }

    Block readBlock(BlockSegment extent, int blockIndex) {
      IndexEntry entry = readEntry(extent, blockIndex);
      byte[] payload = dataFile.readBytes(entry.position(), entry.length());
      if (Checksums.computeChecksum(payload, 0, payload.length) != entry.checksum()) {
        throw new CorruptDataException(
            dataFile.getName(), "checksum mismatch in the block with key " + entry.key());
      }
      return new Block(entry.key(), payload);
    }

    private IndexEntry decodeEntry(int blockIndex) {
      int offset = (blockIndex - firstBufferedIndex) * BlockSegment.INDEX_ENTRY_BYTES;
      return IndexEntry.decode(indexFile, blockIndex, bufferedEntries, offset);
    }
  }
}
