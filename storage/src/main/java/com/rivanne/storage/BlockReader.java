package com.rivanne.storage;

import com.rivanne.storage.BlockSegment.IndexEntry;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads consecutive blocks of a {@link BlockLog} through its own file handles. Not thread-safe. */
public final class BlockReader implements AutoCloseable {
  private final Directory directory;
  private final NavigableMap<Long, BlockSegment> segmentsByFirstKey;
  private final long startKey;
  private @Nullable OpenSegment openSegment;
  private int nextBlockIndex;

  BlockReader(
      Directory directory, NavigableMap<Long, BlockSegment> segmentsByFirstKey, long startKey) {
    this.directory = directory;
    this.segmentsByFirstKey = segmentsByFirstKey;
    this.startKey = startKey;
  }

  /**
   * Returns the next block, or null at the current end of the log.
   *
   * @throws CorruptDataException if the block or its index entry fails its checksum
   */
  public @Nullable Block readNextBlock() {
    OpenSegment segment = openSegment == null ? seekToStartKey() : openSegment;
    while (segment != null) {
      // A segment with a successor is complete, so the successor must be looked up first.
      Map.Entry<Long, BlockSegment> successor = segmentsByFirstKey.higherEntry(segment.firstKey());
      BlockSegment extent = Objects.requireNonNull(segmentsByFirstKey.get(segment.firstKey()));
      if (nextBlockIndex < extent.blockCount()) {
        Block block = segment.readBlock(nextBlockIndex);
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
      openSegment.dataFile().close();
      openSegment.indexFile().close();
    }
  }

  private @Nullable OpenSegment seekToStartKey() {
    if (segmentsByFirstKey.isEmpty()) {
      return null;
    }
    long key = Math.max(startKey, segmentsByFirstKey.firstKey());
    BlockSegment extent = Objects.requireNonNull(segmentsByFirstKey.floorEntry(key)).getValue();
    OpenSegment segment = switchToSegment(extent);
    // Keys rise strictly, which bounds the index. With consecutive keys, the bound is the answer.
    int highIndex = (int) Math.min(extent.blockCount() - 1, key - extent.firstKey());
    int probeIndex = highIndex;
    while (nextBlockIndex < highIndex) {
      if (IndexEntry.readFrom(segment.indexFile(), probeIndex).key() <= key) {
        nextBlockIndex = probeIndex;
      } else {
        highIndex = probeIndex - 1;
      }
      probeIndex = (nextBlockIndex + highIndex + 1) >>> 1;
    }
    return segment;
  }

  private OpenSegment switchToSegment(BlockSegment segment) {
    close();
    StorageFile dataFile = directory.openFile(segment.getDataFileName());
    try {
      StorageFile indexFile = directory.openFile(segment.getIndexFileName());
      openSegment = new OpenSegment(segment.firstKey(), dataFile, indexFile);
    } catch (RuntimeException e) {
      dataFile.close();
      throw e;
    }
    nextBlockIndex = 0;
    return openSegment;
  }

  private record OpenSegment(long firstKey, StorageFile dataFile, StorageFile indexFile) {
    Block readBlock(int blockIndex) {
      IndexEntry entry = IndexEntry.readFrom(indexFile, blockIndex);
      byte[] payload = dataFile.readBytes(entry.position(), entry.length());
      if (Checksums.computeChecksum(payload, 0, payload.length) != entry.checksum()) {
        throw new CorruptDataException(
            dataFile.getName(), "checksum mismatch in the block with key " + entry.key());
      }
      return new Block(entry.key(), payload);
    }
  }
}
