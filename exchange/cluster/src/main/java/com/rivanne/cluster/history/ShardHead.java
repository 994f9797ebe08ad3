package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/**
 * A position in a shard's history that includes everything acknowledged before it was requested.
 */
public record ShardHead(long lastSequence, long fillCount, long openEpoch)
    implements HistoryResponse {
  static final int TYPE = 1;

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(lastSequence);
    frame.writeVarLong(fillCount);
    frame.writeVarLong(openEpoch);
  }
}
