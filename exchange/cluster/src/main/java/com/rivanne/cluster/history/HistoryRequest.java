package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;

/**
 * An operator's request to {@code ServiceId.HISTORY}. Each gets one {@link HistoryResponse}, and a
 * connection carries one request at a time.
 */
public sealed interface HistoryRequest
    permits HeadRequest, EpochStartRequest, BlocksRequest, FillsRequest, DigestRequest {
  int VERSION = 1;

  int shard();

  /** Writes the type code and the fields. */
  void writeBody(ByteWriter frame);

  default void writeTo(ByteWriter frame) {
    frame.writeByte(VERSION);
    frame.writeVarInt(shard());
    writeBody(frame);
  }

  static HistoryRequest readFrom(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "history protocol");
    int shard = frame.readVarInt();
    int type = frame.readByte();
    try {
      return switch (type) {
        case HeadRequest.TYPE -> new HeadRequest(shard);
        case FillsRequest.TYPE -> FillsRequest.readFields(shard, frame);
        case DigestRequest.TYPE ->
            new DigestRequest(shard, frame.readVarLong(), frame.readVarLong());
        case EpochStartRequest.TYPE -> new EpochStartRequest(shard, frame.readVarLong());
        case BlocksRequest.TYPE ->
            new BlocksRequest(shard, frame.readVarLong(), frame.readVarLong());
        default -> throw new MalformedDataException("unknown history request type " + type);
      };
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid history request: " + e.getMessage());
    }
  }

  static void checkAfterSequence(long afterSequence) {
    if (afterSequence < 0) {
      throw new IllegalArgumentException("afterSequence " + afterSequence + " is negative");
    }
  }
}
