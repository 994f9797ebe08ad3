package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/** The answer to a request for events of the epochs through {@code archivedEpoch}. */
public record HistoryArchived(long archivedEpoch) implements HistoryResponse {
  static final int TYPE = 10;

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(archivedEpoch);
  }
}
