package com.rivanne.cluster.ledger;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.codec.ByteWriter;

/** Asks for a swap of a checkpoint in the ledger. Only the leader answers. */
public record SwapRequest(CheckpointRequest request) implements LedgerMessage {
  static final int TYPE = 14;

  @Override
  public long requestId() {
    return request.swapId();
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    request.writeTo(writer);
  }
}
