package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/** The replica cannot answer now. Another replica or a later attempt may. */
public record Refusal(String reason) implements HistoryResponse {
  static final int TYPE = 4;

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeString(reason);
  }
}
