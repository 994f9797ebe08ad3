package com.rivanne.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.storage.Block;
import com.rivanne.storage.BlockLog;
import com.rivanne.storage.BlockReader;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.ReadMode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * An immutable view of consecutive blocks that any thread may read: those from {@code firstBlock}
 * up to {@code storedEndBlock} in files, followed by {@code cachedBlocks}.
 */
record BlockRange(
    BlockLog blockLog,
    long firstBlock,
    long storedEndBlock,
    List<byte[]> cachedBlocks,
    ReadMode readMode) {
  BlockRange(BlockLog blockLog, long firstBlock, long storedEndBlock, List<byte[]> cachedBlocks) {
    this(blockLog, firstBlock, storedEndBlock, cachedBlocks, ReadMode.BLOCKING);
  }

  BlockRange withReadMode(ReadMode mode) {
    return new BlockRange(blockLog, firstBlock, storedEndBlock, cachedBlocks, mode);
  }

  /** Returns whether reading needs no file access. */
  boolean isCached() {
    return firstBlock == storedEndBlock;
  }

  long getEndBlock() {
    return storedEndBlock + cachedBlocks.size();
  }

  byte[] readBlock(long blockNumber) {
    if (blockNumber >= storedEndBlock) {
      return cachedBlocks.get((int) (blockNumber - storedEndBlock));
    }
    List<byte[]> payloads = new ArrayList<>();
    new BlockRange(blockLog, blockNumber, blockNumber + 1, List.of(), readMode)
        .visitBlocks(payloads::add);
    return payloads.getFirst();
  }

  /** Returns one of the blocks as a range in memory. */
  BlockRange loadBlock(long blockNumber) {
    return new BlockRange(blockLog, blockNumber, blockNumber, List.of(readBlock(blockNumber)));
  }

  /**
   * Returns the last block of the prefix that satisfies {@code condition}, or else the first block.
   */
  long findLastBlock(Predicate<byte[]> condition) {
    long lowBlock = firstBlock;
    long highBlock = getEndBlock() - 1;
    while (lowBlock < highBlock) {
      long middleBlock = (lowBlock + highBlock + 1) >>> 1;
      if (condition.test(readBlock(middleBlock))) {
        lowBlock = middleBlock;
      } else {
        highBlock = middleBlock - 1;
      }
    }
    return lowBlock;
  }

  /** Passes each block's payload to {@code visitor} until it returns false. */
  void visitBlocks(Predicate<byte[]> visitor) {
    if (!isCached() && !visitStoredBlocks(visitor)) {
      return;
    }
    for (byte[] payload : cachedBlocks) {
      if (!visitor.test(payload)) {
        return;
      }
    }
  }

  /** Passes each event to {@code visitor} until it returns false. */
  void visitEvents(Predicate<Event> visitor) {
    visitBlocks(payload -> visitEvents(payload, visitor));
  }

  /** As above, for one block. Returns false if {@code visitor} has. */
  static boolean visitEvents(byte[] payload, Predicate<Event> visitor) {
    EventDecoder decoder = new EventDecoder(payload);
    while (decoder.readNextEvent()) {
      if (!visitor.test(decoder.getEvent())) {
        return false;
      }
    }
    return true;
  }

  /** Runs {@link EventDecoder#visitRequests} on the first block. */
  void visitRequests(int firm, Predicate<ClientOrderId> condition, Predicate<Event> visitor) {
    if (isCached()) {
      EventDecoder.visitRequests(new ByteReader(cachedBlocks.getFirst()), firm, condition, visitor);
      return;
    }
    try (BlockReader reader = blockLog.openReader(firstBlock, readMode)) {
      ByteReader payload = reader.readPayload(firstBlock);
      if (payload == null) {
        throw new CorruptDataException(EventLog.NAME, "block " + firstBlock + " is missing");
      }
      EventDecoder.visitRequests(payload, firm, condition, visitor);
    }
  }

  private boolean visitStoredBlocks(Predicate<byte[]> visitor) {
    try (BlockReader reader = blockLog.openReader(firstBlock, readMode)) {
      for (long blockNumber = firstBlock; blockNumber < storedEndBlock; blockNumber++) {
        Block block = reader.readNextBlock();
        if (block == null || block.key() != blockNumber) {
          throw new CorruptDataException(EventLog.NAME, "block " + blockNumber + " is missing");
        }
        if (!visitor.test(block.payload())) {
          return false;
        }
      }
      return true;
    }
  }
}
