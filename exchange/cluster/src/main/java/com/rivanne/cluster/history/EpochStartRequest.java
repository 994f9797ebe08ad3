package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/**
 * Asks any replica for the {@link ShardHead} that the shard had before its first event of {@code
 * epoch} or later. The replica must have opened that epoch.
 */
public record EpochStartRequest(int shard, long epoch) implements HistoryRequest {
  static final int TYPE = 10;

  @Override
  public void writeBody(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(epoch);
  }
}
