package com.rivanne.history;

import com.rivanne.cluster.history.DigestPage;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.codec.LittleEndian;
import com.rivanne.protocol.ClientOrderId;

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

  DigestScan(DigestRequest request) {
    this.request = request;
    throughSequence = request.afterSequence();
  }

  /** Returns false once the requested sequence is reached. */
  boolean visitBlock(byte[] payload) {
    EventDecoder decoder = new EventDecoder(payload);
    boolean hasEvents = true;
    while (hasEvents && decoder.getNextSequence() <= request.throughSequence()) {
      hasEvents = decoder.readNextEvent();
    }
    if (decoder.getNextSequence() - 1 > throughSequence) {
      throughSequence = decoder.getNextSequence() - 1;
      digest += hashBytes(payload, decoder.getPosition());
    }
    return throughSequence < request.throughSequence();
  }

  DigestPage createPage() {
    return new DigestPage(throughSequence, digest);
  }

  private static long hashBytes(byte[] bytes, int length) {
    long hash = length;
    int offset = 0;
    for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
      hash = ClientOrderId.hashNumber(hash + LittleEndian.getLong(bytes, offset));
    }
    for (; offset < length; offset++) {
      hash = ClientOrderId.hashNumber(hash + bytes[offset]);
    }
    return hash;
  }
}
