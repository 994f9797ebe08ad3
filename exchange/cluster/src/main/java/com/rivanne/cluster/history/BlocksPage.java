package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * Consecutive blocks of the event log as they are stored, which end at {@code throughSequence}.
 * There are none if the replica has not applied the whole requested range.
 */
public record BlocksPage(long throughSequence, List<byte[]> blocks) implements HistoryResponse {
  static final int TYPE = 11;

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(throughSequence);
    ListCodec.writeList(frame, blocks, (block, target) -> target.writeByteArray(block));
  }
}
