package com.rivanne.cluster.history;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;

/** The answer to a {@link HistoryRequest}, in the version of that request. */
public sealed interface HistoryResponse
    permits ShardHead, BlocksPage, HistoryArchived, FillsPage, DigestPage, Refusal {
  void writeTo(ByteWriter frame);

  static HistoryResponse readFrom(ByteReader frame) {
    int type = frame.readByte();
    return switch (type) {
      case ShardHead.TYPE ->
          new ShardHead(frame.readVarLong(), frame.readVarLong(), frame.readVarLong());
      case FillsPage.TYPE ->
          new FillsPage(frame.readVarLong(), frame.readVarLong(), frame.readByteArray());
      case DigestPage.TYPE -> new DigestPage(frame.readVarLong(), frame.readLong());
      case Refusal.TYPE -> new Refusal(frame.readString());
      case BlocksPage.TYPE ->
          new BlocksPage(frame.readVarLong(), ListCodec.readList(frame, ByteReader::readByteArray));
      case HistoryArchived.TYPE -> new HistoryArchived(frame.readVarLong());
      default -> throw new MalformedDataException("unknown history response type " + type);
    };
  }
}
