package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The keys of consecutive blocks, on their way to {@link RisingIds} and the {@link KeyIndex}. It is
 * filled, sorted out by {@link #updateRisingIds} on any thread, read and cleared. Not thread-safe.
 */
final class KeyBatch {
  // The rows and texts of a group stay in the L1 cache.
  private static final int GROUP_WORDS = 128 * KeyRecords.RECORD_WORDS;

  final KeyRecords records;

  // For each block, the offset after its last record. The update replaces it by the number of
  // hashes through that block, and the records' words by those hashes.
  private final int[] blockEnds = new int[Span.MAX_BLOCK_COUNT + 1];
  private int blockStartCount;
  private long firstBlock;
  private final Queue<Span> completedSpans = new ArrayDeque<>(1);
  // The records of one group that need an index entry.
  private final int[] indexedOffsets = new int[GROUP_WORDS / KeyRecords.RECORD_WORDS];

  KeyBatch(int capacity) {
    records = new KeyRecords(capacity);
  }

  int getCapacity() {
    return records.words.length / KeyRecords.RECORD_WORDS;
  }

  boolean isEmpty() {
    return records.getEndOffset() + blockStartCount == 0;
  }

  /** Makes later records those of the next block. Returns false if no further block fits. */
  boolean startBlock() {
    blockEnds[blockStartCount++] = records.getEndOffset();
    return blockStartCount < Span.MAX_BLOCK_COUNT;
  }

  /** Ends the batch, whose last records are of {@code lastBlock}. */
  void finishBatch(long lastBlock) {
    blockEnds[blockStartCount] = records.getEndOffset();
    firstBlock = lastBlock - blockStartCount;
  }

  /** Adds the IDs to {@code risingIds}, and hashes the keys that need an index entry. */
  void updateRisingIds(RisingIds risingIds, KeyHasher hasher) {
    int offset = 0;
    int hashCount = 0;
    for (int index = 0; index <= blockStartCount; index++) {
      long block = firstBlock + index;
      if (index > 0 && risingIds.startsSpan(block)) {
        completedSpans.add(risingIds.completeSpan(block));
      }
      while (offset < blockEnds[index]) {
        int endOffset = Math.min(blockEnds[index], offset + GROUP_WORDS);
        risingIds.getHighestIds().preloadRecords(records, offset, endOffset);
        int indexedCount = risingIds.addOwnIds(records, offset, endOffset, block, indexedOffsets);
        for (int position = 0; position < indexedCount; position++) {
          long hash = hashRecord(indexedOffsets[position], hasher);
          records.words[hashCount++] = hash;
        }
        offset = endOffset;
      }
      blockEnds[index] = hashCount;
    }
  }

  long getFirstBlock() {
    return firstBlock;
  }

  long getLastBlock() {
    return firstBlock + blockStartCount;
  }

  /** Returns the oldest span that the update has completed. */
  Span removeSpan() {
    return completedSpans.remove();
  }

  /** Lists {@code block} under the hashes that the update has found in it. */
  void addIndexEntries(long block, KeyIndex index) {
    int blockIndex = (int) (block - firstBlock);
    int firstPosition = blockIndex == 0 ? 0 : blockEnds[blockIndex - 1];
    for (int position = firstPosition; position < blockEnds[blockIndex]; position++) {
      index.addEntry(records.words[position], block);
    }
  }

  void clear() {
    records.clear();
    blockStartCount = 0;
  }

  private long hashRecord(int offset, KeyHasher hasher) {
    long scope = records.words[offset];
    long value = records.words[offset + 1];
    return value > 0
        ? hasher.hashNumericKey(scope, value)
        : hasher.hashTextKey(
            scope,
            records.texts,
            KeyRecords.getTextOffset(value),
            KeyRecords.getTextWordCount(value));
  }
}
