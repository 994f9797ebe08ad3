package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/**
 * The digest of the stored events through {@code throughSequence}, which equals the request's
 * {@code afterSequence} if the replica has not applied the whole requested range. The sum of all
 * pages' digests is the same on replicas with the same events.
 */
public record DigestPage(long throughSequence, long digest) implements HistoryResponse {
  static final int TYPE = 3;

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(throughSequence);
    frame.writeLong(digest);
  }
}
