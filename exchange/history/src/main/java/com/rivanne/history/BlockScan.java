package com.rivanne.history;

import com.rivanne.cluster.history.BlocksPage;
import com.rivanne.cluster.history.BlocksRequest;
import java.util.ArrayList;
import java.util.List;

/** Collects one page of stored blocks for an archive. Used by one thread at a time. */
final class BlockScan {
  private static final int PAGE_BYTES = 1 << 20;

  private final BlocksRequest request;
  private final List<byte[]> blocks = new ArrayList<>();
  private long throughSequence;
  private int byteCount;

  BlockScan(BlocksRequest request) {
    this.request = request;
    throughSequence = request.afterSequence();
  }

  /** Returns false once the page is complete. */
  boolean visitBlock(byte[] payload) {
    long firstSequence = new EventDecoder(payload).getNextSequence();
    if (firstSequence > request.throughSequence()) {
      return false;
    }
    if (firstSequence <= request.afterSequence()
        && findLastSequence(payload) <= request.afterSequence()) {
      // The scan started one block early.
      return true;
    }
    blocks.add(payload);
    byteCount += payload.length;
    return byteCount < PAGE_BYTES;
  }

  /** Decodes the last block, so call it on the worker. */
  BlocksPage createPage() {
    if (!blocks.isEmpty()) {
      throughSequence = findLastSequence(blocks.getLast());
    }
    return new BlocksPage(throughSequence, blocks);
  }

  private static long findLastSequence(byte[] payload) {
    EventDecoder decoder = new EventDecoder(payload);
    long lastSequence = decoder.getNextSequence() - 1;
    while (decoder.readNextEvent()) {
      lastSequence = decoder.getNextSequence() - 1;
    }
    return lastSequence;
  }
}
