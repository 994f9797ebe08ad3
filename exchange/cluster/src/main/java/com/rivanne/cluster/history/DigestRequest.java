package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/**
 * Asks a replica for the next {@link DigestPage} of its events through {@code throughSequence}.
 *
 * @param afterSequence 0, or the end of the previous page
 */
public record DigestRequest(int shard, long afterSequence, long throughSequence)
    implements HistoryRequest {
  static final int TYPE = 3;

  public DigestRequest {
    HistoryRequest.checkAfterSequence(afterSequence);
  }

  @Override
  public void writeBody(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(afterSequence);
    frame.writeVarLong(throughSequence);
  }
}
