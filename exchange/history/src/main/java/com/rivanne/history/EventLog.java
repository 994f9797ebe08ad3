package com.rivanne.history;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A shard's events in blocks: old ones in a {@link BlockLog}, recent ones in memory too, and one
 * open block. An event belongs to the block of its first sequence, so a sequence locates its block
 * without an index. Owned by the shard's event loop.
 */
final class EventLog {
  static final String NAME = "events";

  private static final int RATE_WINDOW_BLOCK_COUNT = 32;
  // An unpacked block is ten times as large.
  private static final int MAX_UNPACKED_BLOCK_COUNT = 128;
  private static final int SAMPLED_BLOCK_INTERVAL = 16;
  // Filling this many blocks of new pages costs about as much as a search on the device.
  private static final int KEPT_BLOCKS_PER_OLD_RETRY = 8;

  private final HistoryConfig config;
  private final Workers workers;
  private final BlockLog blockLog;
  // The complete blocks just before the open one, including every block that is not written yet.
  private final List<CompleteBlock> cachedBlocks = new ArrayList<>();
  private final BlockBufferPool buffers;
  private BlockEncoder encoder = new LegacyBlockEncoder();

  // writtenBlockCount <= submittedBlockCount <= openBlockNumber
  private long writtenBlockCount;
  private long submittedBlockCount;
  private long openBlockNumber;
  // Earlier blocks are archived.
  private long firstBlockNumber;
  private long fileStartBlockNumber;
  private int blockVersion = EventFormat.VARINT_VERSION;
  private long windowStartTimeUs;
  // Earlier blocks are left for the writer to pack.
  private long hotEndBlockNumber;

  EventLog(HistoryConfig config, Workers workers, Directory directory) {
    this.config = config;
    this.workers = workers;
    buffers = new BlockBufferPool(config.blocksPerWrite());
    blockLog = BlockLog.open(directory, NAME, config.layout().maxLogFileBytes());
    blockLog.enableReaderPool();
    openBlockNumber = blockLog.getLastKey() + 1;
    submittedBlockCount = openBlockNumber;
    writtenBlockCount = openBlockNumber;
    encoder.startBlock(1, 0);
  }

  long getOpenBlockNumber() {
    return openBlockNumber;
  }

  long getFirstBlockNumber() {
    return firstBlockNumber;
  }

  /** Declares that no read starts before {@code blockNumber} any more. */
  void setFirstBlockNumber(long blockNumber) {
    firstBlockNumber = blockNumber;
    if (openBlockNumber < blockNumber) {
      // The log was restored after all its files had been dropped.
      openBlockNumber = blockNumber;
      submittedBlockCount = blockNumber;
      writtenBlockCount = blockNumber;
    }
  }

  /** Makes a block the first of a file. Every earlier block must have been submitted. */
  void startFileAt(long blockNumber) {
    fileStartBlockNumber = blockNumber;
  }

  /** Drops the files before the one that starts at {@code blockNumber}, and reports their names. */
  void dropFilesBefore(long blockNumber, Consumer<List<String>> callback) {
    List<String> fileNames = new ArrayList<>();
    workers.runTask(
        workers.writer,
        () -> fileNames.addAll(blockLog.dropFilesBefore(blockNumber)),
        () -> callback.accept(fileNames));
  }

  boolean isBacklogged() {
    return openBlockNumber - writtenBlockCount >= config.maxUnwrittenBlockCount();
  }

  /** Returns the heap of the idle readers, and of the blocks in memory from a sample of them. */
  long estimateHeapBytes() {
    long byteCount = buffers.estimateHeapBytes() + blockLog.estimateHeapBytes();
    for (int index = 0; index < cachedBlocks.size(); index += SAMPLED_BLOCK_INTERVAL) {
      int blockCount = Math.min(SAMPLED_BLOCK_INTERVAL, cachedBlocks.size() - index);
      byteCount += blockCount * cachedBlocks.get(index).estimateHeapBytes();
    }
    return byteCount + (encoder instanceof EventRows rows ? rows.estimateHeapBytes() : 0);
  }

  boolean isCached(long blockNumber) {
    return blockNumber >= getFirstCachedBlockNumber();
  }

  /**
   * Notes that the shard has answered a retry of the request at {@code sequence}. If its leader
   * needed a file for that, every replica keeps its files in the page cache. A new leader would
   * otherwise hold a stream for a read from the device at each such retry.
   */
  void onRetry(long sequence) {
    if (!isCached(config.layout().getBlockNumber(sequence))) {
      blockLog.deferEviction(KEPT_BLOCKS_PER_OLD_RETRY);
    }
  }

  /** Writes every block that has no event yet in at least {@code version}. */
  void raiseBlockVersion(int version) {
    if (version <= blockVersion) {
      return;
    }
    blockVersion = version;
    EventDecoder openBlock = new EventDecoder(encoder.copyBlock());
    if (!openBlock.readNextEvent()) {
      startBlock(openBlock.getNextSequence(), openBlock.getEvent().fillCount);
    }
  }

  /** Returns false only if no request of the open block has {@code id}. */
  boolean mightHaveOpenRequest(int firm, ClientOrderId id) {
    return encoder.mightHaveRequest(firm, id);
  }

  /** Returns the encoder of the open block, which is valid until the next block starts. */
  BlockEncoder getEncoder() {
    return encoder;
  }

  /** Completes the open block and opens the next, which follows {@code fillCount} fills. */
  void startNextBlock(long firstSequence, long fillCount, long timeUs) {
    if (!(encoder instanceof EventRows rows)) {
      cachedBlocks.add(new CompleteBlock(encoder.copyBlock()));
    } else if (isHot() && openBlockNumber - writtenBlockCount < MAX_UNPACKED_BLOCK_COUNT) {
      cachedBlocks.add(new CompleteBlock(rows));
      encoder = rows.createSuccessor();
    } else {
      cachedBlocks.add(buffers.createBlock(BlockPacker.packIntoThreadBuffer(rows)));
    }
    if (++openBlockNumber % RATE_WINDOW_BLOCK_COUNT == 0) {
      if (timeUs - windowStartTimeUs < RATE_WINDOW_BLOCK_COUNT * config.hotBlockDurationUs()) {
        markHot();
      }
      windowStartTimeUs = timeUs;
    }
    startBlock(firstSequence, fillCount);
    if (openBlockNumber - submittedBlockCount >= config.blocksPerWrite()) {
      submitCompleteBlocks();
    }
  }

  /** See {@link HistoryConfig#hotBlockDurationUs}. */
  boolean isHot() {
    return openBlockNumber < hotEndBlockNumber;
  }

  /** Leaves the packing of the next blocks to the writer, whatever their rate. */
  void markHot() {
    hotEndBlockNumber = openBlockNumber + RATE_WINDOW_BLOCK_COUNT;
  }

  /** Hands every complete block to the writer, so that its later tasks find them in the files. */
  void submitCompleteBlocks() {
    long firstBlock = submittedBlockCount;
    long endBlock = openBlockNumber;
    if (firstBlock == endBlock) {
      return;
    }
    List<CompleteBlock> blocks = getCachedBlocks(firstBlock, endBlock);
    submittedBlockCount = endBlock;
    boolean startsFile = firstBlock == fileStartBlockNumber;
    workers.runTask(
        workers.writer,
        () -> {
          List<ByteBuffer> payloads = blocks.stream().map(CompleteBlock::borrowPayload).toList();
          blockLog.appendBuffers(firstBlock, payloads, startsFile);
        },
        () -> onBlocksWritten(endBlock));
  }

  /** Captures up to {@code maxBlockCount} blocks from {@code firstBlock}, which must exist. */
  BlockRange captureRange(long firstBlock, long maxBlockCount) {
    Objects.checkIndex(firstBlock, openBlockNumber + 1);
    long endBlock = Math.min(firstBlock + maxBlockCount, openBlockNumber + 1);
    long storedEndBlock = Math.clamp(getFirstCachedBlockNumber(), firstBlock, endBlock);
    List<byte[]> payloads = CompleteBlock.viewPayloads(getCachedBlocks(storedEndBlock, endBlock));
    return new BlockRange(blockLog, firstBlock, storedEndBlock, payloads);
  }

  /** Returns a block that the writer has appended. Thread-safe. */
  BlockRange getStoredBlock(long blockNumber) {
    return new BlockRange(blockLog, blockNumber, blockNumber + 1, List.of());
  }

  byte[] copyOpenBlock() {
    return encoder.copyBlock();
  }

  void restoreOpenBlock(byte[] payload) {
    encoder = BlockEncoder.resumeBlock(payload, Long.MAX_VALUE);
    if (!Arrays.equals(encoder.copyBlock(), payload)) {
      throw new IllegalStateException(
          "open block " + openBlockNumber + " changed when encoded again");
    }
  }

  /** Runs on the writer. */
  List<RetainedFile> syncFiles() {
    return blockLog.syncFiles();
  }

  /** Runs once all workers are idle. */
  void closeFiles() {
    blockLog.close();
  }

  private void startBlock(long firstSequence, long fillCount) {
    if (encoder.getVersion() < blockVersion) {
      encoder = BlockEncoder.createEncoder(blockVersion);
    }
    encoder.startBlock(firstSequence, fillCount);
  }

  private long getFirstCachedBlockNumber() {
    return openBlockNumber - cachedBlocks.size();
  }

  private List<CompleteBlock> getCachedBlocks(long firstBlock, long endBlock) {
    List<CompleteBlock> blocks = new ArrayList<>();
    for (long block = firstBlock; block < endBlock; block++) {
      blocks.add(
          block == openBlockNumber
              ? new CompleteBlock(encoder.copyBlock())
              : cachedBlocks.get((int) (block - getFirstCachedBlockNumber())));
    }
    return blocks;
  }

  private void onBlocksWritten(long endBlock) {
    writtenBlockCount = endBlock;
    int retainedCount = Math.max(config.cachedBlockCount(), (int) (openBlockNumber - endBlock));
    List<CompleteBlock> evictedBlocks =
        cachedBlocks.subList(0, Math.max(0, cachedBlocks.size() - retainedCount));
    evictedBlocks.forEach(buffers::releaseBlock);
    evictedBlocks.clear();
    workers.resumeApply();
  }
}
