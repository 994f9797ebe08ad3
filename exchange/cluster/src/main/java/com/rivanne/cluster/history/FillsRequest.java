package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * Asks any replica for the first {@link FillsPage} of the report sequences from {@code
 * afterSequence}, exclusive, through {@code throughSequence}.
 *
 * @param maxRowBytes length at which the page ends, after the current row
 */
public record FillsRequest(
    int shard, long afterSequence, long throughSequence, FillSelection selection, int maxRowBytes)
    implements HistoryRequest {
  public static final int MAX_ROW_BYTES = 1 << 20;
  static final int TYPE = 2;

  public FillsRequest {
    HistoryRequest.checkAfterSequence(afterSequence);
    if (maxRowBytes < 1 || maxRowBytes > MAX_ROW_BYTES) {
      throw new IllegalArgumentException(
          "maxRowBytes " + maxRowBytes + " is outside 1.." + MAX_ROW_BYTES);
    }
  }

  static FillsRequest readFields(int shard, ByteReader frame) {
    return new FillsRequest(
        shard,
        frame.readVarLong(),
        frame.readVarLong(),
        new FillSelection(
            frame.readInt(), frame.readInt(), frame.readBoolean(), frame.readBoolean()),
        frame.readVarInt());
  }

  @Override
  public void writeBody(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarLong(afterSequence);
    frame.writeVarLong(throughSequence);
    frame.writeInt(selection.instrumentId());
    frame.writeInt(selection.firm());
    frame.writeBoolean(selection.includeClientOrderIds());
    frame.writeBoolean(selection.bustsOnly());
    frame.writeVarInt(maxRowBytes);
  }
}
