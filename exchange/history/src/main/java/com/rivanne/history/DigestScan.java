package com.rivanne.history;

import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

/**
 * Sums a hash of each block of the event log, so that replicas can be compared without sending
 * their events. The last block counts up to the requested sequence. A block holds its own position,
 * so the sum depends on the order of blocks but not on where pages end. Used by one thread at a
 * time.
 */
final class DigestScan {
  private final DigestRequest request;
  private long throughSequence;
  private long digest;
  // A block ends before the next, so only the first and last block of a page have to be decoded.
  private byte @Nullable [] lastBlock;
  private boolean isFirstBlockAdded;

  DigestScan(DigestRequest request) {
    this.request = request;
    throughSequence = request.afterSequence();
  }

  /** Returns false once the requested sequence is reached. */
  boolean visitBlock(byte[] payload) {
    long previousSequence = new EventDecoder(payload).getNextSequence() - 1;
    if (previousSequence >= request.throughSequence()) {
      return false;
    }
    if (lastBlock != null && isFirstBlockAdded) {
      addBlock(lastBlock, previousSequence);
    } else if (lastBlock != null) {
      // The previous page may have counted it, and a restore gap may follow it.
      addLastBlock(lastBlock);
      isFirstBlockAdded = true;
    }
    lastBlock = payload;
    return true;
  }

  DigestPage createPage() {
    if (lastBlock != null) {
      addLastBlock(lastBlock);
    }
    return new DigestPage(throughSequence, digest);
  }

  private void addLastBlock(byte[] payload) {
    EventDecoder decoder = new EventDecoder(payload);
    boolean hasEvents = true;
    while (hasEvents && decoder.getNextSequence() <= request.throughSequence()) {
      hasEvents = decoder.readNextEvent();
    }
    long lastSequence = decoder.getNextSequence() - 1;
    // A replica that is further on has more events in this block.
    addBlock(
        hasEvents && decoder.readNextEvent()
            ? BlockEncoder.resumeBlock(payload, request.throughSequence()).copyBlock()
            : payload,
        lastSequence);
  }

  private void addBlock(byte[] payload, long lastSequence) {
    if (lastSequence > throughSequence) {
      throughSequence = lastSequence;
      digest += hashBytes(payload);
    }
  }

  private static long hashBytes(byte[] bytes) {
    int length = bytes.length;
    long hash = length;
    int offset = 0;
    for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
      hash = BitMixer.mixBits(hash + LittleEndian.getLong(bytes, offset));
    }
    for (; offset < length; offset++) {
      hash = BitMixer.mixBits(hash + bytes[offset]);
    }
    return hash;
  }
}
