package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/** Asks a shard's leader for its {@link ShardHead}. */
public record HeadRequest(int shard) implements HistoryRequest {
  static final int TYPE = 1;

  @Override
  public void writeBody(ByteWriter frame) {
    frame.writeByte(TYPE);
  }
}
