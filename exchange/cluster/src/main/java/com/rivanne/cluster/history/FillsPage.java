package com.rivanne.cluster.history;

import com.rivanne.codec.ByteWriter;

/**
 * The selected fills through {@code throughSequence}, which equals the request's {@code
 * afterSequence} if the replica has nothing later.
 *
 * @param throughEpoch a lower bound on the epoch of every later fill
 * @param rows fills in the encoding of {@link FillCodec}
 */
public record FillsPage(long throughSequence, long throughEpoch, byte[] rows)
    implements HistoryResponse {
  static final int TYPE = 2;

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(throughSequence);
    frame.writeVarLong(throughEpoch);
    frame.writeByteArray(rows);
  }
}
