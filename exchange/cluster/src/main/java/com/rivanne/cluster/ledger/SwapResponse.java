package com.rivanne.cluster.ledger;

import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.codec.ByteWriter;

/** The answer to a {@link SwapRequest}, once that is committed and applied. */
public record SwapResponse(CheckpointResponse response) implements LedgerMessage {
  static final int TYPE = 15;

  @Override
  public long requestId() {
    return response.swapId();
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    response.writeTo(writer);
  }
}
