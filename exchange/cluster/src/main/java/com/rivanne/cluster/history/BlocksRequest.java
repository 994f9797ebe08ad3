package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/** Asks any replica for the first {@link BlocksPage} of a range of report sequences. */
public record BlocksRequest(int shard, long afterSequence, long throughSequence)
    implements HistoryRequest {
  static final int TYPE = 11;

  public BlocksRequest {
    HistoryRequest.checkAfterSequence(afterSequence);
  }

  @Override
  public void writeBody(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(afterSequence);
    frame.writeVarLong(throughSequence);
  }
}
