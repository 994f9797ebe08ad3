package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * The phases and prices of one shard.
 *
 * @param scheduleStep of the latest {@link AuctionCommand.RunScheduleStep}, or 0
 * @param instruments each one that the shard has opened
 */
public record AuctionOverview(long scheduleStep, List<InstrumentStatus> instruments) {
  public static final AuctionOverview EMPTY = new AuctionOverview(0, List.of());

  static AuctionOverview readFrom(ByteReader reader) {
    return new AuctionOverview(
        reader.readVarLong(), ListCodec.readList(reader, InstrumentStatus::readFrom));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(scheduleStep);
    ListCodec.writeList(writer, instruments, InstrumentStatus::writeTo);
  }
}
